package launch

import (
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// socketsOf returns the inodes of the sockets that a process has open. One that has ended has none.
func socketsOf(pid int) map[uint32]bool {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return nil
	}
	targets, _ := proc.FileDescriptorTargets()
	inodes := map[uint32]bool{}
	for _, target := range targets {
		var inode uint32
		if _, err := fmt.Sscanf(target, "socket:[%d]", &inode); err == nil {
			inodes[inode] = true
		}
	}
	return inodes
}

// The sizes and offsets of sock_diag(7).
const (
	diagRequestSize = unix.NLMSG_HDRLEN + 56
	diagInodeAt     = unix.NLMSG_HDRLEN + 68
)

// socketInode returns the inode of the loopback socket at local that talks to remote, or
// zero if it has closed. It asks for that one socket: listing /proc/net/tcp takes seconds
// on a busy machine.
func socketInode(local, remote net.Addr) (uint32, error) {
	protocol := byte(unix.IPPROTO_TCP)
	if local.Network() == "udp" {
		// For UDP the kernel finds the socket that would receive such a packet.
		protocol, local, remote = unix.IPPROTO_UDP, remote, local
	}
	request := make([]byte, diagRequestSize)
	binary.NativeEndian.PutUint32(request, diagRequestSize)
	binary.NativeEndian.PutUint16(request[4:], unix.SOCK_DIAG_BY_FAMILY)
	binary.NativeEndian.PutUint16(request[6:], unix.NLM_F_REQUEST)
	body := request[unix.NLMSG_HDRLEN:]
	body[0], body[1] = unix.AF_INET, protocol
	for i, addr := range []net.Addr{local, remote} {
		at := netip.MustParseAddrPort(addr.String())
		binary.BigEndian.PutUint16(body[8+2*i:], at.Port())
		copy(body[12+16*i:], at.Addr().AsSlice())
	}
	binary.NativeEndian.PutUint64(body[48:], ^uint64(0)) // No cookie.

	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0, err
	}
	defer unix.Close(fd)
	if _, err := unix.Write(fd, request); err != nil {
		return 0, err
	}
	answer := make([]byte, 1024)
	n, err := unix.Read(fd, answer)
	if err != nil || n < diagInodeAt+4 || binary.NativeEndian.Uint16(answer[4:]) != unix.SOCK_DIAG_BY_FAMILY {
		return 0, err
	}
	return binary.NativeEndian.Uint32(answer[diagInodeAt:]), nil
}
