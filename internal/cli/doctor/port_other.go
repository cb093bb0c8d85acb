//go:build !linux

package doctor

import "net"

// isFree reports whether a service could listen at an address.
func isFree(address string) bool {
	l, err := net.Listen("tcp", address)
	return err == nil && l.Close() == nil
}
