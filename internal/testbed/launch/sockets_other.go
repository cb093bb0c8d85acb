//go:build !linux

package launch

import (
	"errors"
	"net"
)

func socketsOf(int) map[uint32]bool { return nil }

func socketInode(_, _ net.Addr) (uint32, error) {
	return 0, errors.New("cutting a node off needs Linux")
}
