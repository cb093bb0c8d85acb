package field_test

import (
	"context"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/sample"
)

// report is of the value that the stop command got at the start, and keeps that time.
func (s *site) report(q sample.Quality) reading {
	return reading{stop, field.Reading{Time: s.start, Value: 1, Quality: q}}
}

func (s *site) until(seconds sample.Time) { time.Sleep(time.Until((s.start + seconds*second).UTC())) }

// expectQuality takes "good" or "bad", and the word for why that is unsure, by the second.
func (s *site) expectQuality(want map[sample.Time]string) {
	s.Helper()
	for t, want := range want {
		got, span := "", sample.Span{From: s.start + t*second - 1, To: s.start + t*second}
		stretch := s.farm.Read(1, stop, span)
		for r := range sample.Runs(stretch.Runs) {
			got = map[bool]string{false: "good", true: "bad"}[r.QualityAt(0, 0)&sample.Bad != 0]
		}
		for _, c := range stretch.Caveats {
			if c.Unsure != "" {
				got += " " + string(c.Unsure)
			}
		}
		if got != want {
			s.Errorf("at %d s it is %q, want %q", t, got, want)
		}
	}
}

// freeze stops the gateway's edge, and has it go on at the next. The first reads some readings, and a heartbeat unless that is zero, on waking.
func (s *site) freeze() (wake func(beat sample.Time, readings ...reading)) {
	frozen, connected := s.edges[s.edge], s.start
	frozen.Stalls.UnreadSince()
	s.edge++
	return func(beat sample.Time, readings ...reading) {
		w, err := frozen.NewWrite("test", s.who)
		if err != nil {
			s.Fatal(err)
		}
		w.ReadOn(connected, nil)
		p := w.Turbine(0, []byte("T1"))
		if beat != 0 {
			w.Add(0, p, []byte(field.Heartbeat), field.Reading{Time: beat})
		}
		for _, r := range readings {
			w.Add(0, p, []byte(s.farm.Catalog().Kinds[r.kind].Name), r.Reading)
		}
		if _, _, err := w.Commit(context.Background()); err != nil {
			s.Fatal(err)
		}
	}
}

func TestAChangeOfQualityThatLayUnreadIsNotDatedAtTheStallsStart(t *testing.T) {
	const bad, good = sample.Bad, sample.Quality(0)
	for name, c := range map[string]struct {
		before    sample.Quality
		elsewhere map[sample.Time]sample.Quality
		unread    sample.Quality
		want      map[sample.Time]string
	}{
		"its gateway waits":    {good, nil, bad, map[sample.Time]string{4: "good", 10: "good order_unknown", 21: "bad"}},
		"it is sent again":     {good, map[sample.Time]sample.Quality{15: bad}, bad, map[sample.Time]string{4: "good", 10: "good order_unknown", 16: "bad"}},
		"and then taken back":  {good, map[sample.Time]sample.Quality{12: bad, 15: good}, bad, map[sample.Time]string{13: "bad", 16: "good", 21: "good"}},
		"it is only a repeat":  {good, nil, good, map[sample.Time]string{10: "good", 21: "good"}},
		"a return, sent again": {bad, map[sample.Time]sample.Quality{15: good}, good, map[sample.Time]string{4: "bad", 10: "bad order_unknown", 16: "good"}},
	} {
		t.Run(name, func(t *testing.T) {
			withSite(t, func(s *site) {
				s.keep(s.report(good))
				s.until(3)
				s.keep(s.report(c.before))
				s.until(5)
				wake := s.freeze()
				for t := sample.Time(6); t <= 20; t++ {
					s.until(t)
					if q, isSent := c.elsewhere[t]; isSent {
						s.keep(s.report(q))
					}
				}
				wake(0, s.report(c.unread))
				s.until(30)
				s.expectQuality(c.want)
			})
		})
	}
}

func TestAFailureThatLayUnreadGoesByTheHeartbeatBesideIt(t *testing.T) {
	withSite(t, func(s *site) {
		s.keep(s.report(0))
		s.beat(5, 0)
		wake := s.freeze()
		s.beat(15, 0)
		wake(s.start+15*second, s.report(sample.Bad))
		s.beat(10, 0)
		s.expectQuality(map[sample.Time]string{10: "good", 14: "good", 16: "bad"})
	})
}

func TestAFailureAndItsReturnThatNothingDatesLeaveTheValueUnsure(t *testing.T) {
	for _, isWatched := range []bool{false, true} {
		withSite(t, func(s *site) {
			want := map[sample.Time]string{10: "good order_unknown", 25: "good"}
			s.keep(s.report(0))
			if isWatched {
				s.beat(21, 0)
				want[10] = "good"
			}
			s.until(21)
			s.keep(s.report(sample.Bad), s.report(0))
			if isWatched {
				s.beat(9, 0)
			}
			s.until(30)
			s.expectQuality(want)
		})
	}
}

func TestAFailureWhoseBacklogGoesOnInAnotherWriteLeavesTheValueUnsure(t *testing.T) {
	const unsure = "good order_unknown"
	for name, c := range map[string]struct {
		pause     time.Duration
		edge      int
		changed   sample.Time // Zero for a return.
		isWatched bool
		want      string
	}{
		"its return":             {10 * time.Millisecond, 0, 0, false, unsure},
		"at another edge":        {time.Second, 1, 0, false, unsure},
		"a later change":         {10 * time.Millisecond, 0, 15, false, unsure},
		"a live return":          {3 * time.Second, 0, 0, false, "good"},
		"a live change":          {time.Second, 0, 22, false, "good"},
		"beside live heartbeats": {10 * time.Millisecond, 1, 0, true, "good"},
	} {
		t.Run(name, func(t *testing.T) {
			withSite(t, func(s *site) {
				s.keep(s.report(0))
				if c.isWatched {
					s.beat(21, 0)
				}
				s.until(21)
				s.keep(s.report(sample.Bad))
				time.Sleep(c.pause)
				s.edge = c.edge
				s.keep(at(stop, s.start+c.changed*second, 1-float64(min(1, c.changed))))
				if c.isWatched {
					s.beat(9, 0)
				}
				s.until(30)
				s.expectQuality(map[sample.Time]string{10: c.want, 27: "good"})
			})
		})
	}
}
