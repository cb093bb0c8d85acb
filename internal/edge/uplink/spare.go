package uplink

import (
	"context"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/net/satlink"
	"github.com/windsnap/windsnap/internal/sample"
)

// A spare is a connection that has said nothing, so that a failure costs no handshake. The leader keeps
// one to another machine of headquarters, and its deputy one to any.

const (
	// A link under roomyBits has no room for spares, nor a second to gain by them.
	roomyBits = 500e3
	// spareAfter leaves the link to a new session, whose rate is known by then.
	spareAfter = 2 * sample.Second
	spareEvery = 500 * time.Millisecond
	// sparePause follows a spare that has failed.
	sparePause = 3 * time.Second
)

type spare struct {
	line
	stop  context.CancelFunc // Ends the reading.
	ended chan struct{}
}

// keepSpare keeps one whenever this edge should, until ctx ends.
func (u *Uplink) keepSpare(ctx context.Context) {
	for round := 0; chans.Sleep(ctx, chans.UntilNext(spareEvery)); {
		addrs := u.spareAddrs()
		if len(addrs) == 0 {
			continue
		}
		addr := addrs[round%len(addrs)]
		round++
		if conn, err := u.Dial(ctx, addr, satlink.Options{MaxBits: u.MaxBits, Padding: &u.padding, Scout: true}); err == nil {
			u.holdSpare(ctx, line{conn, addr})
		}
		chans.Sleep(ctx, sparePause)
	}
}

// spareAddrs lists the machines to which this edge may now have a spare.
func (u *Uplink) spareAddrs() []string {
	u.mu.Lock()
	s, addr, isDeputy := u.session, u.addr, time.Since(u.briefedAt) < deputyFor
	u.mu.Unlock()
	switch {
	case s != nil && s.isRoomy():
		return u.siteWithout(addr)
	case s == nil && isDeputy:
		return u.siteWithout("")
	}
	return nil
}

func (s *session) isRoomy() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.welcomedAt != 0 && sample.Now()-s.welcomedAt >= spareAfter && s.conn.Rate() >= roomyBits
}

// holdSpare returns when the spare has been taken, has failed or is no longer wanted.
func (u *Uplink) holdSpare(ctx context.Context, l line) {
	ctx, stop := context.WithCancel(ctx)
	held := &spare{l, stop, make(chan struct{})}
	go func() {
		defer close(held.ended)
		defer stop()
		for ctx.Err() == nil {
			if _, err := l.Receive(ctx); err != nil { // The verdicts on copies come on the session too.
				return
			}
		}
	}()
	u.spare.Store(held)
	for ok := true; ok && slices.Contains(u.spareAddrs(), l.addr); ok = chans.Sleep(ctx, chans.UntilNext(spareEvery)) {
		u.Farm.SetEager(!u.leads())
	}
	u.Farm.SetEager(false)
	if stop(); u.spare.CompareAndSwap(held, nil) {
		_ = l.Close()
	}
	<-held.ended
}

// liveSpare returns the spare, if its machine has been heard within some time.
func (u *Uplink) liveSpare(within time.Duration) *spare {
	if held := u.spare.Load(); held != nil && held.Silence() < within {
		return held
	}
	return nil
}

// takeSpare gives the caller a live spare, or nil.
func (u *Uplink) takeSpare(within time.Duration) *line {
	held := u.liveSpare(within)
	if held == nil || !u.spare.CompareAndSwap(held, nil) {
		return nil
	}
	held.stop()
	<-held.ended
	return &held.line
}
