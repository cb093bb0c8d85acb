package launch

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/prometheus/procfs"
)

// socket is the ports of a TCP connection or, with no remote one, of a UDP socket.
type socket struct{ local, remote int }

// socketsOf returns the sockets that a process has open. It needs Linux.
func socketsOf(pid int) (map[socket]bool, error) {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return nil, err
	}
	targets, err := proc.FileDescriptorTargets()
	if err != nil {
		return nil, err
	}
	inodes := map[uint64]bool{}
	for _, target := range targets {
		var inode uint64
		if _, err := fmt.Sscanf(target, "socket:[%d]", &inode); err == nil {
			inodes[inode] = true
		}
	}
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	tcp, err1 := system.NetTCP() //nolint:staticcheck // Netlink is quicker, but this runs only while a node is cut off.
	udp, err2 := system.NetUDP()
	udp6, err3 := system.NetUDP6() // A socket that is not bound to one address is listed here.
	if errors.Is(err3, fs.ErrNotExist) {
		err3 = nil
	}
	own := map[socket]bool{}
	for _, s := range tcp {
		if inodes[s.Inode] && s.RemPort != 0 {
			own[socket{local: int(s.LocalPort), remote: int(s.RemPort)}] = true
		}
	}
	for _, s := range append(udp, udp6...) {
		if inodes[s.Inode] {
			own[socket{local: int(s.LocalPort)}] = true
		}
	}
	return own, errors.Join(err1, err2, err3)
}
