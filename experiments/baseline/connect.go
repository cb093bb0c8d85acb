package main

import (
	"crypto/tls"
	"io"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/testbed/link"
)

const warmUp = 2 << 20

// connection is TLS over TCP from a farm to headquarters.
type connection struct {
	farm, hq net.Conn
	socket   syscall.RawConn // The farm's.
}

// connect opens warm connections across a new link.
func connect(l *link.Link, count int, algorithm string) (all []*connection) {
	inFarm, inHQ, err := l.Tunnel("", "")
	must.Do(err)
	var listener net.Listener
	must.Do(inHQ(func() (err error) {
		listener, err = net.Listen("tcp", link.HQIP+":0")
		return err
	}))
	defer listener.Close()
	// A connection keeps its window over a rest. The setting is the namespace's own.
	must.Do(inFarm(func() error { return os.WriteFile("/proc/sys/net/ipv4/tcp_slow_start_after_idle", []byte("0"), 0) }))

	authority := must.Get(trust.NewAuthority())
	client := must.Get(authority.Issue(trust.Identity{Role: trust.Edge, Farm: 1, Name: "edge"})).ClientConfig()
	client.DynamicRecordSizingDisabled = true
	server := must.Get(authority.Issue(trust.Identity{Role: trust.HQ, Name: "hq"})).ServerConfig()
	dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) {
			must.Do(unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, algorithm))
		})
	}}
	for range count {
		var plain net.Conn
		must.Do(inFarm(func() (err error) {
			plain, err = dialer.Dial("tcp", listener.Addr().String())
			return err
		}))
		c := &connection{
			farm:   tls.Client(plain, client),
			hq:     tls.Server(must.Get(listener.Accept()), server),
			socket: must.Get(plain.(*net.TCPConn).SyscallConn()),
		}
		// One at a time, so that each learns the whole link's rate.
		go func() { must.Get(c.farm.Write(make([]byte, warmUp))) }()
		must.Get(io.CopyN(io.Discard, c.hq, warmUp))
		all = append(all, c)
	}
	return all
}

// unsent returns how many bytes wait in the kernel for TCP's leave to go.
func (c *connection) unsent() (bytes int) {
	must.Do(c.socket.Control(func(fd uintptr) { bytes = must.Get(unix.IoctlGetInt(int(fd), unix.SIOCOUTQNSD)) }))
	return bytes
}
