package satlink

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/net/trust"
)

const (
	// leastForAnswer is the time that a dial must have left, for another hello to be worth its turn.
	leastForAnswer = 750 * time.Millisecond
	// reopenEvery is how often a path that has no socket, for want of a route say, tries for one.
	reopenEvery = time.Second
)

// Dial connects to a headquarters machine at a UDP host:port, in one round trip. It
// gives up 3 s after its first hello. If headquarters refuses our certificate, the connection ends
// with that error a round trip later.
func Dial(ctx context.Context, addr string, creds *trust.Credentials, opts Options) (Conn, error) {
	return DialThrough(ctx, openUDP, addr, creds, opts)
}

// Opener returns a new socket for a path, and the address that the path leads to.
type Opener func(context.Context, Path) (net.PacketConn, net.Addr, error)

func openUDP(ctx context.Context, p Path) (net.PacketConn, net.Addr, error) {
	var dialer net.Dialer
	if p.From.IsValid() {
		dialer.LocalAddr = net.UDPAddrFromAddrPort(netip.AddrPortFrom(p.From, 0))
	}
	socket, err := dialer.DialContext(ctx, "udp", p.To)
	if err != nil {
		return nil, nil, err
	}
	udp := socket.(*net.UDPConn)
	_ = udp.SetReadBuffer(socketBuffer)
	return connectedSocket{udp}, udp.RemoteAddr(), nil
}

// DialOver is Dial with one path, over a socket of the caller's, which it takes over and closes.
func DialOver(ctx context.Context, socket net.PacketConn, addr net.Addr, creds *trust.Credentials, opts Options) (Conn, error) {
	open := func(context.Context, Path) (net.PacketConn, net.Addr, error) { return socket, addr, nil }
	return DialThrough(ctx, open, addr.String(), creds, opts)
}

// DialThrough is Dial over the sockets that open returns. Every path begins a handshake. The first
// to be answered is finished, and serves them all.
func DialThrough(ctx context.Context, open Opener, addr string, creds *trust.Credentials, opts Options) (Conn, error) {
	paths := opts.Paths
	if len(paths) == 0 {
		paths = []Path{{To: addr, MaxBits: opts.MaxBits, Turns: opts.Turns}}
	} else if len(paths) > MaxPaths {
		return nil, fmt.Errorf("a connection has at most %d paths", MaxPaths)
	}
	d := &dialler{creds: creds, scout: opts.Scout, padding: opts.Padding}
	life, stop := context.WithCancel(context.WithoutCancel(ctx))
	d.stop = stop
	for _, p := range paths {
		d.legs = append(d.legs, newLeg(p))
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var race sync.WaitGroup
	errs := make([]error, len(paths))
	for i, l := range d.legs {
		d.readers.Go(func() { l.read(life, open, &d.conn) })
		race.Go(func() {
			if err := d.connect(ctx, i); err != nil {
				errs[i] = fmt.Errorf("connect to %s: %w", l.To, err)
			} else {
				cancel()
			}
		})
	}
	race.Wait()
	if c := d.conn.Load(); c != nil {
		return c, nil
	}
	d.close()
	return nil, errors.Join(errs...)
}

// dialler owns the sockets of the farm's end.
type dialler struct {
	creds   *trust.Credentials
	scout   bool
	padding *Padding
	legs    []*leg
	stop    func()
	readers sync.WaitGroup
	conn    atomic.Pointer[conn]
}

func (d *dialler) close() {
	d.stop()
	d.readers.Wait()
}

// connect shakes hands on one leg, and starts the connection unless another has.
func (d *dialler) connect(ctx context.Context, index int) error {
	l := d.legs[index]
	var (
		paths   []Path
		outlets []outlet
	)
	for _, each := range slices.Concat(d.legs[index:], d.legs[:index]) {
		paths, outlets = append(paths, each.Path), append(outlets, each)
	}
	h, err := startHandshake(l.id, tls.QUICClient, d.creds.ClientConfig(trust.Identity{Role: trust.HQ}), describePaths(paths))
	if err != nil {
		return err
	}
	defer h.close()
	select {
	case <-l.opened:
	case err := <-l.failure:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
	wait, _ := l.Turns.take(never)
	if !chans.Sleep(ctx, wait) {
		return ctx.Err()
	}
	start := time.Now()
	answer, err := l.ask(ctx, h.say(kindHello), d.scout)
	if err != nil {
		return err
	}
	if err := h.hear(answer); err != nil {
		return err
	}
	if !bytes.Equal(h.heard, takesPaths) {
		paths = paths[:1]
	}
	s, peer, err := h.establish(time.Since(start), paths)
	if err != nil {
		return err
	}
	if time.Since(start) < slowHandshake { // The link has room, and the next dial may be for a machine that has just died.
		l.Turns.renew()
	}
	for _, p := range s.paths {
		p.budget = cmp.Or(d.padding, p.budget)
		if !d.scout && !p.metered {
			p.sound()
		}
	}
	if c := newConn(s, peer, outlets); d.conn.CompareAndSwap(nil, c) {
		go c.run(h.say(kindFinish), d.close)
	}
	return nil
}

// leg is the farm's end of a path.
type leg struct {
	Path
	id      uint32        // Of its handshake.
	early   chan datagram // What arrives during that.
	failure chan error

	opened chan struct{} // Closed once the socket and address are set.
	socket net.PacketConn
	addr   net.Addr
}

func newLeg(p Path) *leg {
	if p.Turns == nil {
		p.Turns = NewTurns(p.MaxBits)
	}
	var id [4]byte
	_, _ = rand.Read(id[:])
	return &leg{
		Path: p, id: binary.BigEndian.Uint32(id[:]),
		early: make(chan datagram, 2*maxChunks), failure: make(chan error, 1), opened: make(chan struct{}),
	}
}

// read opens the socket and passes on what arrives, until ctx ends.
func (l *leg) read(ctx context.Context, open Opener, established *atomic.Pointer[conn]) {
	for {
		var err error
		if l.socket, l.addr, err = open(ctx, l.Path); err == nil {
			break
		}
		if offer(l.failure, err); !chans.Sleep(ctx, reopenEvery) {
			return
		}
	}
	close(l.opened)
	context.AfterFunc(ctx, func() { _ = l.socket.Close() })
	readSocket(l.socket, ctx.Done(), func(in datagram) {
		if c := established.Load(); c != nil {
			c.handle(in)
		} else if in.id == l.id {
			in.data = bytes.Clone(in.data)
			offer(l.early, in)
		}
	}, func(err error) { offer(l.failure, err) })
}

func (l *leg) write(datagrams ...[]byte) {
	select {
	case <-l.opened:
		write(l.socket, l.addr, datagrams...)
	default:
	}
}

func (l *leg) follow(net.Addr) {} // Headquarters does not move.

// ask sends the hello, whose turn has come, and repeats it in later turns until it has the whole answer.
func (l *leg) ask(ctx context.Context, hello [][]byte, scout bool) ([]byte, error) {
	var (
		answer assembly
		repeat repeater
		rested <-chan time.Time
	)
	turn, giveUp := time.After(0), time.After(silence)
	lastTurn := time.Now().Add(silence - leastForAnswer)
	for {
		select {
		case <-turn:
			l.write(hello...)
			if !scout {
				rested = time.After(repeat.next())
			}
		case <-rested:
			if wait, booked := l.Turns.take(time.Until(lastTurn)); booked {
				turn = time.After(wait)
			}
		case in := <-l.early:
			if in.kind == kindRefusal {
				return nil, refusalError(in.header, in.data)
			}
			if in.kind == kindAnswer {
				if flight := answer.add(in.data); flight != nil {
					return flight, nil
				}
			}
		case err := <-l.failure:
			return nil, err
		case <-giveUp:
			return nil, ErrSilent
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
