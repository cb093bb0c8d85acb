package uplink

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/sample"
)

// The leader briefs one fellow, its deputy. That keeps a spare connection, and elections favour it.

const (
	briefEvery = 100 * time.Millisecond
	// A deputy stands in once a briefing is briefLate old. At briefStale it is of no more use,
	// since a leader that has gone on may have had more acknowledged, which must not cross again.
	briefLate, briefStale = 150 * time.Millisecond, 700 * time.Millisecond
	// deputyFor is how long an edge stays ready after a briefing.
	deputyFor = 5 * time.Second
	// warmWithin is how long a deputy has to connect, before another gets its turn.
	warmWithin = 15 * time.Second
	// electedEvery is how often a deputy that stands in looks whether it leads.
	electedEvery = 5 * time.Millisecond
)

// Briefing is all that a session needs to go on where another has stopped.
type Briefing struct {
	Bits float64 // The link's rate.
	Ends []End   `cbor:",omitempty"`
	// Made is no later than when it was, by the deputy's clock. One that was frozen reads an old briefing as it wakes.
	Made sample.Time
}

// Readiness answers a Briefing.
type Readiness struct {
	HasSpare bool
	Now      sample.Time
}

func (s *session) briefing(mayArrive bool) Briefing {
	s.mu.Lock()
	defer s.mu.Unlock()
	b := Briefing{Bits: s.conn.Rate()}
	if s.scheduler != nil {
		b.Ends = s.scheduler.ends(sample.Now(), mayArrive)
	}
	return b
}

// briefDeputy keeps to one fellow for as long as that answers, and reaches headquarters.
func (s *session) briefDeputy(ctx context.Context) error {
	warmAt, answeredAt := time.Now(), time.Now()
	var last Readiness
	for chans.Sleep(ctx, chans.UntilNext(briefEvery)) {
		if !s.isRoomy() {
			continue
		}
		if s.deputy != "" {
			b := s.briefing(true)
			b.Made = last.Now + sample.Time(time.Since(answeredAt))
			answer, err := s.Farm.Brief(ctx, s.deputy, b)
			if last, answeredAt = answer, time.Now(); last.HasSpare {
				warmAt = time.Now()
			}
			if ctx.Err() != nil || err == nil && time.Since(warmAt) < warmWithin {
				continue
			}
		}
		if fellows := s.Farm.Fellows(); len(fellows) > 0 {
			next := slices.IndexFunc(fellows, func(name string) bool { return name > s.deputy })
			s.deputy, warmAt, last = fellows[max(next, 0)], time.Now(), Readiness{}
		}
	}
	return ctx.Err()
}

// Briefed takes the leader's briefing.
func (u *Uplink) Briefed(b Briefing) Readiness {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.briefed, u.briefedAt = b, time.Now()
	return Readiness{HasSpare: u.spare.Load() != nil, Now: sample.Now()}
}

// lastBriefing returns it with its age. A stale one has no ends.
func (u *Uplink) lastBriefing() (Briefing, time.Duration) {
	u.mu.Lock()
	defer u.mu.Unlock()
	age := time.Since(u.briefedAt)
	if max(age, time.Duration(sample.Now()-u.briefed.Made)) >= briefStale {
		u.briefed.Ends = nil
	}
	return u.briefed, age
}

// standIn returns at once unless the leader's briefing is late. It then sends copies of the windows' ends,
// until the leader is heard again or this edge leads. That takes no election, since a copy settles nothing.
func (u *Uplink) standIn(ctx context.Context) {
	isDue := func() bool {
		_, age := u.lastBriefing()
		return briefLate <= age && age < briefStale && !u.leads()
	}
	held := u.liveSpare(quietAfter)
	if held == nil || !isDue() {
		return
	}
	began := time.Now()
	work, ctx := errgroup.WithContext(ctx)
	s := u.newSession(copying{held.Conn}, work)
	if b, _ := u.lastBriefing(); u.Copies != NoCopies && len(b.Ends) > 0 {
		u.Log.Info("the leader is late, so this edge sends the ends of windows")
		held.Expect(b.Bits)
		s.resume(b.Ends)
		work.Go(func() error { return s.sendPieces(ctx) })
	}
	work.Go(func() error {
		for isDue() && chans.Sleep(ctx, electedEvery) {
		}
		return errLed
	})
	_ = work.Wait() // Whatever has not gone is left to the leader.
	rest := s.briefing(true)
	u.mu.Lock()
	defer u.mu.Unlock()
	if len(s.unsaved) > 0 && u.briefedAt.Before(began) {
		u.briefed.Ends = rest.Ends
	}
}
