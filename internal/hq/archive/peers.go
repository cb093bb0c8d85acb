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
	// Stem asks for the places of the pieces whose keys have it, in place of what else is set.
	Stem []byte `cbor:",omitempty"`
	// Salvage asks for what a damaged index has from a key on, in place of what else is set.
	Salvage []byte `cbor:",omitempty"`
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
		if found := a.lookUp(r); found != nil {
			if mtls.WriteFrame(conn, found) != nil {
				return
			}
			continue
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

// lookUp answers a request for part of the index, and returns nil for any other.
func (a *Archive) lookUp(r request) []byte {
	switch {
	case len(r.Stem) > 0:
		return records.Marshal(a.placesOf(r.Stem))
	case len(r.Salvage) > 0:
		return records.Marshal(a.readSalvage(r.Salvage))
	}
	return nil
}

// placesOf lists none if the index can't be read.
func (a *Archive) placesOf(stem []byte) (places []place) {
	_ = a.use(func(db *pebble.DB) error {
		entries, err := readEntries(db, Prefix(stem), func(at place) bool { return at.Size > 0 })
		for i := range entries {
			places = append(places, entries[i].Place)
		}
		return err
	})
	return places
}

// pin keeps deleted packs on disk until release is called.
func (a *Archive) pin() (release func()) {
	a.locked(func() { a.pins++ })
	return func() {
		a.locked(func() { a.pins-- })
		a.rouse()
	}
}

// serveDump sends the index, and keeps its packs until the other end hangs up.
func (a *Archive) serveDump(raw net.Conn, r request) {
	defer a.pin()()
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

// prefer has a machine asked first.
func (p *peers) prefer(addr string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.best = addr
}

// try goes through the machines until one has what is wanted.
func (p *peers) try(ctx context.Context, has func(addr string) bool) error {
	addrs := p.addrs()
	p.mu.Lock()
	if i := slices.Index(addrs, p.best); i > 0 {
		addrs[0], addrs[i] = addrs[i], addrs[0]
	}
	p.mu.Unlock()
	if i := slices.IndexFunc(addrs, has); i >= 0 {
		p.prefer(addrs[i])
		return nil
	}
	return ctx.Err()
}

// fetch is a fetcher that passes over machines that don't answer.
func (p *peers) fetch(ctx context.Context, at place, take func([]byte) bool) error {
	return p.try(ctx, func(addr string) bool {
		b, err := p.ask(ctx, addr, at)
		return err == nil && take(b)
	})
}

func (p *peers) anyAnswers(ctx context.Context) bool {
	return slices.ContainsFunc(p.addrs(), func(addr string) bool {
		_, err := p.ask(ctx, addr, place{})
		return err == nil
	})
}

// finder returns a finder that asks no more of a machine that has once failed to answer.
func (p *peers) finder() finder {
	silent := map[string]bool{}
	return func(ctx context.Context, e *entry) (data []byte, err error) {
		err = p.try(ctx, func(addr string) bool {
			if silent[addr] {
				return false
			}
			var failure error
			data, failure = p.askFor(ctx, addr, e)
			silent[addr] = failure != nil
			return data != nil
		})
		return data, err
	}
}

// askFor returns an entry's data if one machine has it: in the same place, or else where its own index says.
func (p *peers) askFor(ctx context.Context, addr string, e *entry) ([]byte, error) {
	read := func(at place) ([]byte, error) {
		record, err := p.ask(ctx, addr, at)
		return e.dataIn(record, at), err
	}
	if data, err := read(e.Place); data != nil || err != nil {
		return data, err
	}
	// An earlier release takes this for a read of nothing.
	frame, err := p.call(ctx, addr, request{Stem: stemOf(e.key), Read: &place{}}, maxFrame)
	if err != nil || len(frame) == 0 {
		return nil, err
	}
	var places []place
	if err := records.Unmarshal(frame, &places); err != nil {
		return nil, err
	}
	for _, at := range places {
		if at.Size != e.Place.Size {
			continue
		}
		if data, err := read(at); data != nil || err != nil {
			return data, err
		}
	}
	return nil, nil
}

// ask returns what one machine has at a place, unchecked.
func (p *peers) ask(ctx context.Context, addr string, at place) ([]byte, error) {
	return p.call(ctx, addr, request{Read: &at}, at.Size)
}

// call makes a request whose answer is one frame, of up to limit bytes.
func (p *peers) call(ctx context.Context, addr string, r request, limit int) ([]byte, error) {
	if conn := p.takeIdle(addr); conn != nil {
		if b, err := p.exchange(ctx, conn, addr, r, limit); err == nil {
			return b, nil
		}
	}
	conn, err := p.dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	return p.exchange(ctx, conn, addr, r, limit)
}

func (p *peers) takeIdle(addr string) (conn net.Conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if n := len(p.idle[addr]); n > 0 {
		conn, p.idle[addr] = p.idle[addr][n-1], p.idle[addr][:n-1]
	}
	return conn
}

func (p *peers) exchange(ctx context.Context, raw net.Conn, addr string, r request, limit int) (b []byte, err error) {
	stop := context.AfterFunc(ctx, func() { raw.Close() })
	conn := mtls.Impatient(raw, silence/2)
	if err = mtls.WriteFrame(conn, records.Marshal(r)); err == nil {
		b, err = mtls.ReadFrame(conn, nil, limit)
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
