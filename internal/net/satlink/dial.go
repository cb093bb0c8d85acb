package satlink

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/net/trust"
)

// leastForAnswer is the time that a dial must have left, for another hello to be worth its turn.
const leastForAnswer = 750 * time.Millisecond

// Dial connects to a headquarters machine at a UDP host:port, in one round trip. It
// gives up 3 s after its first hello. If headquarters refuses our certificate, the connection ends
// with that error a round trip later.
func Dial(ctx context.Context, addr string, creds *trust.Credentials, opts Options) (Conn, error) {
	socket, err := new(net.Dialer).DialContext(ctx, "udp", addr)
	if err != nil {
		return nil, err
	}
	udp := socket.(*net.UDPConn)
	_ = udp.SetReadBuffer(socketBuffer)
	return DialOver(ctx, connectedSocket{udp}, udp.RemoteAddr(), creds, opts)
}

// DialOver is Dial over a socket of the caller's, which it takes over and closes.
func DialOver(ctx context.Context, socket net.PacketConn, addr net.Addr, creds *trust.Credentials, opts Options) (Conn, error) {
	var id [4]byte
	_, _ = rand.Read(id[:])
	d := &dialler{
		id: binary.BigEndian.Uint32(id[:]), socket: socket, addr: addr,
		stop: make(chan struct{}), early: make(chan datagram, 2*maxChunks), failure: make(chan error, 1),
	}
	d.reader.Go(func() { readSocket(socket, d.stop, d.route, func(err error) { offer(d.failure, err) }) })
	c, err := d.connect(ctx, creds, opts)
	if err != nil {
		d.close()
		return nil, fmt.Errorf("connect to %s: %w", addr, err)
	}
	return c, nil
}

// dialler owns the socket of the farm's end.
type dialler struct {
	id      uint32
	socket  net.PacketConn
	addr    net.Addr
	stop    chan struct{}
	reader  sync.WaitGroup
	early   chan datagram // What arrives during the handshake.
	failure chan error
	conn    atomic.Pointer[conn]
}

func (d *dialler) close() {
	close(d.stop)
	_ = d.socket.Close()
	d.reader.Wait()
}

func (d *dialler) route(in datagram) {
	if in.id != d.id {
		return
	}
	if c := d.conn.Load(); c != nil {
		in.from = d.addr
		c.handle(in)
		return
	}
	in.data = bytes.Clone(in.data)
	offer(d.early, in)
}

func (d *dialler) connect(ctx context.Context, creds *trust.Credentials, opts Options) (*conn, error) {
	h, err := startHandshake(d.id, tls.QUICClient, creds.ClientConfig(trust.Identity{Role: trust.HQ}))
	if err != nil {
		return nil, err
	}
	defer h.close()
	if opts.Turns == nil {
		opts.Turns = NewTurns(opts.MaxBits)
	}
	wait, _ := opts.Turns.take(never)
	if !chans.Sleep(ctx, wait) {
		return nil, ctx.Err()
	}
	start := time.Now()
	answer, err := d.ask(ctx, h.say(kindHello), opts)
	if err != nil {
		return nil, err
	}
	if err := h.hear(answer); err != nil {
		return nil, err
	}
	s, peer, err := h.establish(time.Since(start), opts)
	if err != nil {
		return nil, err
	}
	if time.Since(start) < slowHandshake { // The link has room, and the next dial may be for a machine that has just died.
		opts.Turns.renew()
	}
	if !opts.Scout {
		s.sound()
	}
	c := newConn(s, peer, d.socket, d.addr)
	d.conn.Store(c)
	go c.run(h.say(kindFinish), d.close)
	return c, nil
}

// ask sends the hello, whose turn has come, and repeats it in later turns until it has the whole answer.
func (d *dialler) ask(ctx context.Context, hello [][]byte, opts Options) ([]byte, error) {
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
			write(d.socket, d.addr, hello...)
			if !opts.Scout {
				rested = time.After(repeat.next())
			}
		case <-rested:
			if wait, booked := opts.Turns.take(time.Until(lastTurn)); booked {
				turn = time.After(wait)
			}
		case in := <-d.early:
			if in.kind == kindRefusal {
				return nil, refusalError(in.header, in.data)
			}
			if in.kind == kindAnswer {
				if flight := answer.add(in.data); flight != nil {
					return flight, nil
				}
			}
		case err := <-d.failure:
			return nil, err
		case <-giveUp:
			return nil, ErrSilent
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
