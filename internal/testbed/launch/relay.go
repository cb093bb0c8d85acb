package launch

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
	"sync"
)

// switchboard is the relays in front of a cluster's ports. While a node is cut off, no
// flow to or from it moves: datagrams are dropped, and streams stall as they do behind a
// pulled cable. A relay knows whose port it serves, and asks the system who dialled it.
type switchboard struct {
	workers sync.WaitGroup

	mu      sync.Mutex
	changed *sync.Cond
	pids    map[string]int
	cut     map[string]bool
	flows   map[*flow]bool
	open    map[io.Closer]bool
	closed  bool
}

// flow is one connection, or one sender's datagrams.
type flow struct {
	dialler, relay net.Addr
	from, to       string // Nodes. From is looked up only when one is cut off.
}

func newSwitchboard() *switchboard {
	s := &switchboard{pids: map[string]int{}, cut: map[string]bool{}, flows: map[*flow]bool{}, open: map[io.Closer]bool{}}
	s.changed = sync.NewCond(&s.mu)
	return s
}

// add relays TCP and UDP from a port's public address to the node.
func (s *switchboard) add(node string, port Port) error {
	streams, err := net.Listen("tcp", port.Dial)
	if err != nil {
		return fmt.Errorf("relay for %s: %w", node, err)
	}
	s.serve(streams, func() {
		for {
			conn, err := streams.Accept()
			if err != nil {
				return
			}
			s.serve(conn, func() { s.relayStream(conn, node, port.Bind) })
		}
	})
	packets, err := net.ListenPacket("udp", port.Dial)
	if err != nil {
		return fmt.Errorf("relay for %s: %w", node, err)
	}
	s.serve(packets, func() { s.relayPackets(packets, node, port.Bind) })
	return nil
}

// serve runs work in the background, and closes c when work or the switchboard ends.
func (s *switchboard) serve(c io.Closer, work func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		c.Close()
		return
	}
	s.open[c] = true
	s.workers.Go(func() {
		work()
		c.Close()
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.open, c)
	})
}

func (s *switchboard) close() {
	s.mu.Lock()
	s.closed = true
	for c := range s.open {
		c.Close()
	}
	s.changed.Broadcast()
	s.mu.Unlock()
	s.workers.Wait()
}

// follow notes a node's new process.
func (s *switchboard) follow(node string, pid int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pids[node] = pid
}

func (s *switchboard) setCut(node string, cut bool) error {
	s.mu.Lock()
	if delete(s.cut, node); cut {
		s.cut[node] = true
	}
	flows := slices.Collect(maps.Keys(s.flows))
	s.changed.Broadcast()
	s.mu.Unlock()
	return s.trace(flows...)
}

// trace marks those of some flows that a node which is cut off has dialled. It asks the
// system without holding mu, so that other flows go on meanwhile.
func (s *switchboard) trace(flows ...*flow) error {
	s.mu.Lock()
	pids := maps.Clone(s.pids)
	maps.DeleteFunc(pids, func(node string, _ int) bool { return !s.cut[node] })
	s.mu.Unlock()
	for node, pid := range pids {
		own := socketsOf(pid)
		for _, f := range flows {
			inode, err := socketInode(f.dialler, f.relay)
			if err != nil {
				return fmt.Errorf("find out who is at %v: %w", f.dialler, err)
			}
			if own[inode] {
				s.mu.Lock()
				f.from = node
				s.mu.Unlock()
			}
		}
	}
	return nil
}

// begin starts a flow, and returns what ends it.
func (s *switchboard) begin(dialler, relay net.Addr, to string) (*flow, func()) {
	f := &flow{dialler: dialler, relay: relay, to: to}
	s.mu.Lock()
	s.flows[f] = true
	s.mu.Unlock()
	_ = s.trace(f) // On a system that can't tell, setCut has said so.
	return f, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.flows, f)
	}
}

// passes reports whether the flow may move. With wait, it returns only once it may.
func (s *switchboard) passes(f *flow, wait bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for !s.closed && (s.cut[f.from] || s.cut[f.to]) {
		if !wait {
			return false
		}
		s.changed.Wait()
	}
	return true
}

func (s *switchboard) relayStream(near net.Conn, node, target string) {
	f, end := s.begin(near.RemoteAddr(), near.LocalAddr(), node)
	defer end()
	s.passes(f, true)
	far, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	pump := func(dst, src net.Conn) {
		defer dst.Close()
		buffer := make([]byte, 64<<10)
		for {
			n, readErr := src.Read(buffer)
			s.passes(f, true)
			if _, err := dst.Write(buffer[:n]); err != nil || readErr != nil {
				return
			}
		}
	}
	s.serve(far, func() { pump(near, far) })
	pump(far, near)
}

func (s *switchboard) relayPackets(near net.PacketConn, node, target string) {
	type path struct {
		*flow
		far net.Conn
	}
	paths := map[int]path{}
	buffer := make([]byte, 64<<10)
	for {
		n, sender, err := near.ReadFrom(buffer)
		if err != nil {
			return
		}
		port := sender.(*net.UDPAddr).Port
		p, known := paths[port]
		if !known {
			if p.far, err = net.Dial("udp", target); err != nil {
				continue
			}
			p.flow, _ = s.begin(sender, near.LocalAddr(), node)
			paths[port] = p
			s.serve(p.far, func() { s.relayAnswers(p.flow, p.far, near, sender) })
		}
		if s.passes(p.flow, false) {
			_, _ = p.far.Write(buffer[:n]) // A datagram may be lost.
		}
	}
}

func (s *switchboard) relayAnswers(f *flow, far net.Conn, near net.PacketConn, to net.Addr) {
	buffer := make([]byte, 64<<10)
	for {
		n, err := far.Read(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil && s.passes(f, false) {
			_, _ = near.WriteTo(buffer[:n], to)
		}
	}
}
