//go:build !linux

package link

import "errors"

// Tunnel joins two network namespaces across the link, which only Linux has.
func (l *Link) Tunnel(_, _ string) (farm, hq Namespace, err error) {
	return nil, nil, errors.New("network namespaces need Linux")
}
