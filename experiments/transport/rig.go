package main

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"net"
	"os"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/net/satlink"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/testbed/link"
)

const hqAddr = link.HQIP + ":7300"

// rig is one connection across a link of its own, between two private namespaces.
type rig struct {
	link     *link.Link
	farm, hq satlink.Conn
	ctx      context.Context

	mu       sync.Mutex
	received int64
	series   []*series
}

// series is groups of messages, each timed from its sending until its last has arrived.
type series struct {
	index  byte
	groups []group
}

type group struct {
	sent    time.Time
	missing int
	took    time.Duration
}

func newRig(ctx context.Context, kind string, loss float64, seed uint64) *rig {
	conditions := link.Standard()
	conditions.Loss = loss
	r := &rig{link: must.Get(link.New(conditions, seed)), ctx: ctx}
	inFarm, inHQ, err := r.link.Tunnel("", "")
	must.Do(err)
	authority := must.Get(trust.NewAuthority())
	edge := must.Get(authority.Issue(trust.Identity{Role: trust.Edge, Farm: 1, Name: "edge"}))
	hq := must.Get(authority.Issue(trust.Identity{Role: trust.HQ, Name: "hq"}))
	if kind == "udp" {
		r.connectUDP(inFarm, inHQ, edge, hq)
	} else {
		r.connectTCP(inFarm, inHQ, edge, hq, kind)
	}
	context.AfterFunc(ctx, func() {
		_, _ = r.farm.Close(), r.hq.Close()
		r.link.Close()
	})
	go r.record()
	return r
}

func (r *rig) connectUDP(inFarm, inHQ link.Namespace, edge, hq *trust.Credentials) {
	var listener satlink.Listener
	must.Do(inHQ(func() (err error) { listener, err = satlink.Listen(hqAddr, hq); return err }))
	must.Do(inFarm(func() (err error) { r.farm, err = satlink.Dial(r.ctx, hqAddr, edge, satlink.Options{}); return err }))
	r.hq = must.Get(listener.Accept(r.ctx))
}

func (r *rig) connectTCP(inFarm, inHQ link.Namespace, edge, hq *trust.Credentials, algorithm string) {
	var listener net.Listener
	must.Do(inHQ(func() (err error) { listener, err = net.Listen("tcp", hqAddr); return err }))
	defer listener.Close()
	// TCP gets its best chance: it keeps its window over a rest. The setting is the namespace's own.
	must.Do(inFarm(func() error { return os.WriteFile("/proc/sys/net/ipv4/tcp_slow_start_after_idle", []byte("0"), 0) }))
	var near, far [classes]*tls.Conn
	var handshakes sync.WaitGroup
	for class := range classes {
		var socket net.Conn
		must.Do(inFarm(func() (err error) { socket, err = net.Dial("tcp", hqAddr); return err }))
		near[class], far[class] = tls.Client(socket, edge.ClientConfig()), tls.Server(must.Get(listener.Accept()), hq.ServerConfig())
		for _, lane := range []*tls.Conn{near[class], far[class]} {
			must.Do(tune(lane, algorithm))
			handshakes.Go(func() { must.Do(lane.Handshake()) })
		}
	}
	handshakes.Wait()
	r.farm, r.hq = newTCPConn(near), newTCPConn(far)
}

// A message starts with its series, from 1 (bulk has none), and its group.
func (r *rig) record() {
	for {
		msg, err := r.hq.Receive(r.ctx)
		if r.ctx.Err() != nil {
			return
		}
		must.Do(err)
		r.mu.Lock()
		r.received += int64(len(msg))
		if msg[0] > 0 {
			g := &r.series[msg[0]-1].groups[binary.BigEndian.Uint32(msg[1:])]
			g.missing--
			g.took = time.Since(g.sent)
		}
		r.mu.Unlock()
	}
}

// every sends count groups, a gap apart, and returns their times in order of sending.
// A group that has not arrived after two more minutes counts with the time so far.
func (r *rig) every(gap time.Duration, count int, class satlink.Class, sizes func() []int) (seconds []float64) {
	r.mu.Lock()
	s := &series{index: byte(len(r.series) + 1)}
	r.series = append(r.series, s)
	r.mu.Unlock()
	for i := range count {
		burst := sizes()
		r.mu.Lock()
		s.groups = append(s.groups, group{sent: time.Now(), missing: len(burst)})
		r.mu.Unlock()
		for _, size := range burst {
			msg := make([]byte, size)
			msg[0] = s.index
			binary.BigEndian.PutUint32(msg[1:], uint32(i))
			must.Do(r.farm.Send(msg, class, 0))
		}
		time.Sleep(gap)
	}
	for giveUp := time.Now().Add(2 * time.Minute); len(seconds) < count; {
		r.mu.Lock()
		g := s.groups[len(seconds)]
		r.mu.Unlock()
		switch {
		case g.missing == 0:
			seconds = append(seconds, g.took.Seconds())
		case time.Now().After(giveUp):
			seconds = append(seconds, time.Since(g.sent).Seconds())
		default:
			time.Sleep(100 * time.Millisecond)
		}
	}
	return seconds
}

// flood keeps bulk waiting until the rig ends.
func (r *rig) flood() {
	for ; r.ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		for r.farm.Queued(satlink.Bulk, 0) < 250_000 {
			if r.farm.Send(make([]byte, 16_000), satlink.Bulk, 0) != nil {
				return
			}
		}
	}
}

// use returns payload as a percentage of the line's rate, during the next span of time.
func (r *rig) use(span time.Duration) float64 {
	read := func() int64 {
		r.mu.Lock()
		defer r.mu.Unlock()
		return r.received
	}
	before, start := read(), time.Now()
	time.Sleep(span)
	return 100 * 8 * float64(read()-before) / time.Since(start).Seconds() / r.link.Conditions().Bits
}

func (r *rig) fade(bits float64) {
	c := r.link.Conditions()
	c.Bits = bits
	must.Do(r.link.Set(c))
}
