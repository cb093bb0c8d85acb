package uplink

import (
	"cmp"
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
	// A deputy stands in once a briefing is briefLate old, and at most until briefStale.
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
	// Until is a round trip after it was made. From then on, a leader that has gone on may have had more acknowledged,
	// which must not cross again. It is by the deputy's clock, since one that was frozen reads an old briefing as it wakes.
	Until sample.Time
	// AtStandby says that headquarters answers at its standby site.
	AtStandby bool `cbor:",omitempty"`
	// RoundTrip is the least that an acknowledgement takes. So an end outlasts Until, while no more of it can have had one.
	RoundTrip sample.Time `cbor:",omitempty"`
	Skills    Skills      `cbor:",omitzero"`

	staleFrom sample.Time // When Until comes to count, or zero for never.
}

// Readiness answers a Briefing.
type Readiness struct {
	HasSpare bool
	Now      sample.Time
}

func (s *session) briefing(mayArrive bool) Briefing {
	s.mu.Lock()
	defer s.mu.Unlock()
	b := Briefing{AtStandby: s.atStandby.Load(), Bits: s.conn.Rate(), Skills: s.skills}
	if s.scheduler != nil {
		b.Ends = s.scheduler.ends(sample.Now(), mayArrive, s.conn.Waits)
	}
	return b
}

func (s *session) briefingLasts() time.Duration {
	lasts := briefStale
	for _, p := range s.conn.Paths() {
		lasts = min(lasts, p.RoundTrip)
	}
	return lasts
}

// briefDeputy keeps to one fellow for as long as that answers, and reaches headquarters.
func (s *session) briefDeputy(ctx context.Context) error {
	warmAt, answeredAt := time.Now(), time.Now()
	var last Readiness
	for chans.Sleep(ctx, chans.UntilNext(briefEvery)) {
		if goesOn := s.isSuccessor && s.conn.Rate() >= roomyBits; !goesOn && !s.isRoomy() { // A pause would have the deputy stand in.
			continue
		}
		if s.deputy != "" {
			lasts := sample.Time(s.briefingLasts())
			until := last.Now + sample.Time(time.Since(answeredAt)) + lasts
			b := s.briefing(true)
			b.Until, b.RoundTrip = until, lasts-sample.Time(electedEvery)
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
	u.atStandby.Store(b.AtStandby)
	return Readiness{HasSpare: u.spare.Load() != nil, Now: sample.Now()}
}

// lastBriefing returns it with its age.
func (u *Uplink) lastBriefing() (Briefing, time.Duration) {
	u.mu.Lock()
	defer u.mu.Unlock()
	age := time.Since(u.briefedAt)
	if age >= briefStale || sample.Now() >= u.briefed.Until {
		u.briefed.staleFrom = 1
	}
	return u.briefed, age
}

// isLeaderLate is false of one that is only busy. That still sends, and copies could halve its connection's rate for seconds.
func (u *Uplink) isLeaderLate() bool {
	_, age := u.lastBriefing()
	return briefLate <= age && age < briefStale && !u.leads() && !u.Farm.HearsLeader()
}

// standIn returns at once unless the leader is late. It then sends copies of the windows' ends,
// until the leader is heard again or this edge leads. That takes no election, since a copy settles nothing.
func (u *Uplink) standIn(ctx context.Context) {
	held := u.liveSpare(quietAfter)
	if held == nil || !u.isLeaderLate() {
		return
	}
	began := time.Now()
	work, ctx := errgroup.WithContext(ctx)
	s := u.newSession(copying{held.Conn}, work)
	b, _ := u.lastBriefing()
	sends := u.Copies != NoCopies && len(b.Ends) > 0
	if sends {
		u.Log.Info("the leader is late, so this edge sends the ends of windows")
		held.Expect(b.Bits)
		b.staleFrom, b.Skills.KeepsOrder = cmp.Or(b.staleFrom, max(b.Until-sample.Time(electedEvery), 1)), false // No copy is answered.
		s.resume(&b)
		work.Go(func() error { return s.sendPieces(ctx) })
	}
	work.Go(func() error {
		for u.isLeaderLate() && chans.Sleep(ctx, electedEvery) {
		}
		return errLed
	})
	_ = work.Wait() // Whatever has not gone is left to the leader.
	u.mu.Lock()
	defer u.mu.Unlock()
	if s.awaited.count() > 0 && u.briefedAt.Before(began) {
		u.briefed.Ends = s.scheduler.uncopied(b.Ends, s.conn.Waits)
	}
}
