package uplink

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/net/satlink"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// fitfulLink hears headquarters at some moments since its start.
type fitfulLink struct {
	satlink.Conn
	start     time.Time
	lastHeard func(now time.Duration) time.Duration
	// hasEnded says that headquarters ended the connection at that start.
	hasEnded bool
}

func (l fitfulLink) Vouched() time.Time {
	const roundTrip = 600 * time.Millisecond
	if l.hasEnded {
		return l.start.Add(-roundTrip / 2)
	}
	return l.start.Add(l.lastHeard(time.Since(l.start)) - roundTrip)
}

func (l fitfulLink) Silence() time.Duration {
	return time.Since(l.start) - l.lastHeard(time.Since(l.start))
}

// unledFarm hears of no leader until some time.
type unledFarm struct {
	Farm
	until time.Time
}

func (f unledFarm) Led() bool { return !time.Now().Before(f.until) }

func (f unledFarm) Leader() string {
	if f.Led() {
		return "successor"
	}
	return ""
}

// In each, a piece is ready at 1 s, and the farm is heard again at 10 s.
func TestAnUnledEdgeSendsOnlyIfHeadquartersIsStillThere(t *testing.T) {
	const back = 2 * time.Second
	for name, c := range map[string]struct {
		lastHeard func(now time.Duration) time.Duration
		sends     bool
	}{
		"old packets leave a queue": {func(now time.Duration) time.Duration { return min(now/back*now, back+200*time.Millisecond) }, false},
		"they leave it for 2 s":     {func(now time.Duration) time.Duration { return min(now/back*now, back+2*time.Second) }, false},
		"the link returns":          {func(now time.Duration) time.Duration { return min(now/back*now, now) }, true},
		"the link often pauses":     {func(now time.Duration) time.Duration { return now.Truncate(600 * time.Millisecond) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				farm := unledFarm{until: time.Now().Add(10 * time.Second)}
				s := &session{Uplink: New(Options{Self: "self", Farm: farm}), conn: fitfulLink{start: time.Now(), lastHeard: c.lastHeard, hasEnded: !c.sends}}
				time.Sleep(time.Second)
				if err := s.awaitLead(t.Context()); (err == nil) != c.sends {
					t.Errorf("the wait ended with %v, %v before the farm was heard", err, time.Until(farm.until))
				}
			})
		})
	}
}

// countedLink counts what it is given.
type countedLink struct {
	fitfulLink
	sent int
}

func (l *countedLink) Send([]byte, satlink.Class, int64) error {
	l.sent++
	return nil
}

// standbyFarm has a copy of the one window's end that it is asked for.
type standbyFarm struct{ unledFarm }

func (standbyFarm) PullCopies(_ context.Context, _ int, _ sample.Kinds, span sample.Span) ([]records.Piece, []records.Mark) {
	return []records.Piece{{Span: span}}, []records.Mark{{}}
}

func TestAnUnledEdgeCopiesALateEndOnlyIfHeadquartersIsStillThere(t *testing.T) {
	for name, c := range map[string]struct {
		lastHeard func(now time.Duration) time.Duration
		copies    int
	}{
		"it is heard":  {func(now time.Duration) time.Duration { return now }, 1},
		"it is silent": {func(time.Duration) time.Duration { return 0 }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				farm := standbyFarm{unledFarm{until: time.Now().Add(10 * time.Second)}}
				link := &countedLink{fitfulLink: fitfulLink{start: time.Now(), lastHeard: c.lastHeard}}
				u := New(Options{Self: "self", Farm: farm, Log: slog.New(slog.DiscardHandler)})
				s := &session{Uplink: u, conn: link, scheduler: newScheduler(nil, nil)}
				end := &pull{span: sample.Span{From: sample.Now(), To: sample.Now() + sample.Second}}
				if err := s.copyIfLate(t.Context(), ending{end}); err != nil || link.sent != c.copies {
					t.Errorf("%d copies went, want %d; error %v", link.sent, c.copies, err)
				}
			})
		})
	}
}
