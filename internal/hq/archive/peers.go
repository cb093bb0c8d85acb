package archive

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/windsnap/windsnap/internal/net/mtls"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Service is the name under which headquarters' machines give each other copies.
const Service = "archive/1"

const (
	silence = 10 * time.Second
	maxIdle = 4 // Connections kept to each machine.
	// pinLimit is the longest that a backup can keep deleted packs on disk.
	pinLimit = 48 * time.Hour
)

// request asks for a place, whose bytes come back in one frame, or for a dump.
type request struct {
	Read *place `cbor:",omitempty"`
	Dump *state `cbor:",omitempty"` // The least that will do.
	// Backup asks for the latest dump, whatever the incarnation.
	Backup bool `cbor:",omitempty"`
	// Standing asks for a selfReport, in place of what else is set.
	Standing bool `cbor:",omitempty"`
}

func (a *Archive) serve(raw net.Conn) {
	conn := mtls.Impatient(raw, silence)
	for {
		var r request
		frame, err := mtls.ReadFrame(conn, nil, 1<<10)
		if err != nil || records.Unmarshal(frame, &r) != nil {
			return
		}
		if r.Standing {
			ctx, cancel := context.WithTimeout(a.ctx, silence/2)
			_ = mtls.WriteFrame(conn, records.Marshal(a.reportSelf(ctx))) // The other end sees a failure.
			cancel()
			return
		}
		if r.Read == nil {
			a.serveDump(raw, r)
			return
		}
		if at := *r.Read; at.Offset < 0 || at.Size < 0 || at.Size > maxFrame || mtls.WriteFrame(conn, a.packs.read(at)) != nil {
			return
		}
	}
}

// serveDump sends the index, and keeps its packs until the other end hangs up.
func (a *Archive) serveDump(raw net.Conn, r request) {
	a.locked(func() { a.pins++ })
	defer a.rouse()
	defer a.locked(func() { a.pins-- })
	behind := false
	if r.Backup {
		ctx, cancel := context.WithTimeout(a.ctx, silence/2)
		behind = a.Barrier(ctx) != nil
		cancel()
	}
	conn := mtls.Impatient(raw, silence)
	err := a.use(func(db *pebble.DB) error {
		s, err := readState(db)
		switch {
		case err != nil:
			return err
		case s.Group == 0, behind && s.Applied == 0, r.Dump != nil && (s.Group != r.Dump.Group || s.Applied < r.Dump.Applied):
			_ = writeChunk(conn, &chunk{Error: "it has not caught up"})
			return nil
		}
		return writeDump(conn, db, behind)
	})
	if err != nil {
		_ = writeChunk(conn, &chunk{Error: "it is replacing its own index"})
	} else if raw.SetReadDeadline(time.Now().Add(pinLimit)) == nil {
		_, _ = raw.Read(make([]byte, 1))
	}
}

func askDump(ctx context.Context, raw net.Conn, r request, seen *contents, take func(*chunk, []byte) error) error {
	defer context.AfterFunc(ctx, func() { raw.Close() })()
	conn := mtls.Impatient(raw, silence)
	if err := mtls.WriteFrame(conn, records.Marshal(r)); err != nil {
		return err
	}
	return readDump(conn, seen, take)
}

// peers reads packs from other machines.
type peers struct {
	dial  Dialer
	addrs func() []string

	mu     sync.Mutex
	idle   map[string][]net.Conn
	best   string // The last one that had what was wanted.
	closed bool
}

// fetch is a fetcher that passes over machines that don't answer.
func (p *peers) fetch(ctx context.Context, at place, take func([]byte) bool) error {
	addrs := p.addrs()
	p.mu.Lock()
	if i := slices.Index(addrs, p.best); i > 0 {
		addrs[0], addrs[i] = addrs[i], addrs[0]
	}
	p.mu.Unlock()
	for _, addr := range addrs {
		if b, err := p.ask(ctx, addr, at); err == nil && take(b) {
			p.mu.Lock()
			defer p.mu.Unlock()
			p.best = addr
			return nil
		}
	}
	return ctx.Err()
}

// ask returns what one machine has at a place, unchecked.
func (p *peers) ask(ctx context.Context, addr string, at place) ([]byte, error) {
	if conn := p.takeIdle(addr); conn != nil {
		if b, err := p.exchange(ctx, conn, addr, at); err == nil {
			return b, nil
		}
	}
	conn, err := p.dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	return p.exchange(ctx, conn, addr, at)
}

func (p *peers) takeIdle(addr string) (conn net.Conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if n := len(p.idle[addr]); n > 0 {
		conn, p.idle[addr] = p.idle[addr][n-1], p.idle[addr][:n-1]
	}
	return conn
}

func (p *peers) exchange(ctx context.Context, raw net.Conn, addr string, at place) (b []byte, err error) {
	stop := context.AfterFunc(ctx, func() { raw.Close() })
	conn := mtls.Impatient(raw, silence/2)
	if err = mtls.WriteFrame(conn, records.Marshal(request{Read: &at})); err == nil {
		b, err = mtls.ReadFrame(conn, nil, at.Size)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if !stop() || err != nil || p.closed || len(p.idle[addr]) >= maxIdle {
		raw.Close()
		return b, errors.Join(err, ctx.Err())
	}
	if p.idle == nil {
		p.idle = map[string][]net.Conn{}
	}
	p.idle[addr] = append(p.idle[addr], raw)
	return b, nil
}

func (p *peers) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, conns := range p.idle {
		for _, conn := range conns {
			conn.Close()
		}
	}
	p.idle, p.closed = nil, true
}
