package field_test

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/ingest/ingesttest"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	ms, second = sample.Millisecond, sample.Second
	// Three kinds of one sensor. The first two report at 10 Hz, and the last on change.
	oil, pressure, inlet sample.KindID = 1, 2, 3
)

type reading struct {
	kind sample.KindID
	field.Reading
}

func at(kind sample.KindID, t sample.Time, value float64) reading {
	return reading{kind, field.Reading{Time: t, Value: value}}
}

// site has three edges. Gateways talk to the third, and the first is home.
type site struct {
	*testing.T
	*ingesttest.Site
	cat   *catalog.Catalog
	edges [3]*field.Inputs
}

func withSite(t *testing.T, story func(*site)) {
	synctest.Test(t, func(t *testing.T) {
		s := &site{T: t, cat: catalog.Reference(1, 3)}
		s.cat.Kinds[inlet].OnChange = true
		s.Site = ingesttest.NewFarm(t, s.cat).Serve(3)
		for i, name := range s.Addrs {
			s.edges[i] = s.Field(name)
		}
		story(s)
	})
}

func (s *site) try(ctx context.Context, readings ...reading) ([]field.Problem, error) {
	w, err := s.edges[2].NewWrite("test", ingesttest.Gateway)
	if err != nil {
		return nil, err
	}
	for i, r := range readings {
		w.Add(i, w.Turbine(i, []byte("T1")), []byte(s.cat.Kinds[r.kind].Name), r.Reading)
	}
	problems, _, err := w.Commit(ctx)
	return problems, err
}

// send returns the reasons for any refusals.
func (s *site) send(readings ...reading) (reasons []string) {
	s.Helper()
	problems, err := s.try(s.Context(), readings...)
	if err != nil {
		s.Fatal(err)
	}
	for _, p := range problems {
		reasons = append(reasons, p.Reason)
	}
	return reasons
}

func (s *site) keep(readings ...reading) {
	s.Helper()
	if reasons := s.send(readings...); reasons != nil {
		s.Fatalf("%v refused: %v", readings, reasons)
	}
}

// every calls tick ten times a second, with the time and a count.
func every(d time.Duration, tick func(now sample.Time, n int)) {
	next := sample.Now() / (100 * ms) * 100 * ms
	for n := range int(d / (100 * time.Millisecond)) {
		next += 100 * ms
		time.Sleep(time.Duration(next - sample.Now()))
		tick(next, n)
	}
}

func (s *site) steady(d time.Duration) {
	every(d, func(now sample.Time, _ int) { s.keep(at(oil, now, 60), at(pressure, now, 3)) })
}

func (s *site) sealed() sample.Time {
	batches := s.Batches(1)
	return batches[len(batches)-1].Span.To
}

// expect waits for the last samples to be sealed, and checks how many there are, and
// how many numbers were skipped.
func (s *site) expect(kind sample.KindID, count, skipped int) []sample.Point {
	s.Helper()
	time.Sleep(4 * time.Second)
	points := slices.DeleteFunc(s.Points(1, kind, 0), func(p sample.Point) bool { return p.Quality&sample.Restated != 0 })
	gaps := 0
	for i := 1; i < len(points); i++ {
		if points[i].Incarnation != points[0].Incarnation || points[i].Seq <= points[i-1].Seq {
			s.Fatalf("%+v follows %+v", points[i], points[i-1])
		}
		gaps += int(points[i].Seq - points[i-1].Seq - 1)
	}
	if len(points) != count || gaps != skipped {
		s.Fatalf("%d samples with %d numbers skipped, want %d and %d", len(points), gaps, count, skipped)
	}
	return points
}

func TestASpanIsSealedOnceEverySensorHasReported(t *testing.T) {
	withSite(t, func(s *site) {
		every(3*time.Second, func(now sample.Time, n int) {
			s.keep(at(oil, now, 60))
			early := s.sealed()
			s.keep(at(pressure, now, 3))
			if n > 10 && (early >= now || s.sealed() != now) {
				s.Fatalf("at %d, sealed through %d and then %d", now, early, s.sealed())
			}
		})
		s.expect(pressure, 30, 0)
	})
}

func TestALaggardHoldsTheOthersForASecondAtMost(t *testing.T) {
	withSite(t, func(s *site) {
		s.steady(2 * time.Second)
		stopped := s.sealed()
		every(3*time.Second, func(now sample.Time, n int) {
			s.keep(at(oil, now, 60))
			if behind := now - s.sealed(); behind > 1100*ms || n > 25 && behind > 0 {
				s.Fatalf("%d ms behind after %d ticks", behind/ms, n)
			}
		})
		if got := s.send(at(pressure, stopped+100*ms, 3), at(oil, sample.Now(), 61)); !slices.Equal(got, []string{field.Late}) {
			s.Errorf("a sample from 3 s ago: %v", got)
		}
		s.steady(time.Second)
		s.expect(pressure, 30, 30)
		if n := s.Counters.Read()[ingest.Counter{Protocol: "test", Reason: field.Late}]; n != 1 {
			s.Errorf("%d late samples counted", n)
		}
	})
}

func TestJitterIsNotLossButLossIsDeclared(t *testing.T) {
	withSite(t, func(s *site) {
		random := rand.New(rand.NewPCG(1, 2))
		var sent []sample.Time
		every(time.Minute, func(now sample.Time, n int) {
			if n%100 != 50 {
				sent = append(sent, now-60*ms+sample.Time(random.Int64N(int64(60*ms))))
				s.keep(at(oil, sent[len(sent)-1], float64(n)))
			}
		})
		for i, p := range s.expect(oil, 594, 6) {
			if p.Time != sent[i] || p.Seq != uint64(p.Value)+1 {
				s.Fatalf("sample %d is %+v", i, p)
			}
		}
	})
}

func TestResendsAreDroppedAndConflictsRefused(t *testing.T) {
	withSite(t, func(s *site) {
		every(3*time.Second, func(now sample.Time, n int) {
			for range 2 {
				s.keep(at(oil, now, 60), at(oil, now-sample.Time(min(n, 15))*100*ms, 60))
			}
			if got := s.send(at(oil, now, 99)); !slices.Equal(got, []string{field.Late}) {
				s.Fatalf("another value for the same time: %v", got)
			}
		})
		s.expect(oil, 30, 0)
	})
}

func TestANewHomeCarriesOnWithAcknowledgedSamplesAndTheSameNumbers(t *testing.T) {
	withSite(t, func(s *site) {
		s.keep(at(inlet, sample.Now(), 4))
		every(4*time.Second, func(now sample.Time, n int) {
			s.keep(at(oil, now, float64(n)))
			if n == 20 {
				if s.sealed() >= now {
					s.Fatal("the test needs a sample that is not sealed")
				}
				s.Hosts["edge-1"].Pause(true)
				time.AfterFunc(50*time.Millisecond, func() { s.SetHome("edge-2") })
				s.keep(at(oil, now-100*ms, 19), at(pressure, now, 3))
				return
			}
			s.keep(at(pressure, now, 3))
		})
		s.expect(oil, 40, 0)
		s.expect(inlet, 1, 0)
		if rows := s.Points(1, inlet, 0); len(rows) != 5 || rows[4].Value != 4 {
			s.Errorf("the last value was restated as %+v", rows)
		}
	})
}

func TestTheLastSamplesSurviveASourceAndItsHomeDyingTogether(t *testing.T) {
	withSite(t, func(s *site) {
		s.steady(2 * time.Second)
		s.keep(at(oil, s.sealed()+100*ms, 99))
		s.edges[0].Close()
		s.edges[2].Close() // The only other machine that has heard from the source.
		s.SetHome("edge-2")
		time.Sleep(3 * time.Second)
		s.expect(oil, 21, 0)
	})
}

func TestNoAcknowledgementWithoutASecondCopy(t *testing.T) {
	withSite(t, func(s *site) {
		s.steady(2 * time.Second)
		s.HoldAcks(true)
		r := at(oil, s.sealed()+100*ms, 61)
		if _, err := s.try(s.Context(), r); err == nil {
			s.Fatal("acknowledged")
		}
		s.SetHome("edge-2")
		if _, err := s.try(s.Context(), r); err == nil {
			s.Fatal("a new home acknowledged the resend")
		}
		s.HoldAcks(false)
		s.keep(r)
		s.expect(oil, 21, 0)
	})
}

func TestReportOnChange(t *testing.T) {
	withSite(t, func(s *site) {
		first := sample.Now() - sample.Hour
		s.steady(2 * time.Second)
		s.keep(at(inlet, first, 4))
		s.steady(3 * time.Second)
		s.keep(reading{inlet, field.Reading{Mode: field.Doubt, Time: sample.Now()}})
		doubted := len(s.Points(1, inlet, 0))
		s.steady(3 * time.Second)
		if rows := s.Points(1, inlet, 0); len(rows) != doubted || doubted != 3 || rows[2].Time-rows[2].Offset != first || rows[2].Seq != rows[0].Seq {
			s.Errorf("%d rows before the doubt, and now %+v", doubted, rows)
		}
		s.keep(at(inlet, sample.Now(), 5))
		s.expect(inlet, 2, 1)
	})
}

// An answer is lost with its edge. The gateway waits for it, and has the other sensor's sample behind it.
func TestWaitingForALostAnswerMakesNoSensorLate(t *testing.T) {
	withSite(t, func(s *site) {
		s.steady(2 * time.Second)
		next := s.sealed() + 100*ms
		s.keep(at(oil, next, 60))
		time.Sleep(2 * time.Second)
		s.keep(at(oil, next, 60))
		s.keep(at(pressure, next, 3))
		s.expect(pressure, 21, 0)

		s.steady(2 * time.Second)
		next = s.sealed() + 100*ms
		every(2*time.Second, func(sample.Time, int) { s.keep(at(oil, next, 60)) })
		if s.sealed() < next {
			s.Error("a gateway that only resends keeps its last sample from the rules")
		}
	})
}

func TestABacklogIsNotAWrongClock(t *testing.T) {
	for name, mode := range map[string]field.Mode{"oldest first": field.Live, "after a birth": field.Replayed} {
		t.Run(name, func(t *testing.T) {
			withSite(t, func(s *site) {
				s.steady(2 * time.Second)
				from := s.sealed()
				time.Sleep(2 * time.Minute)
				end, count := from+2*sample.Minute, 20
				if mode == field.Replayed {
					s.keep(at(oil, end, 60))
				}
				for ; from < end; from += 2 * second {
					for _, kind := range []sample.KindID{oil, pressure} {
						var backlog []reading
						for t := from + 100*ms; t <= from+2*second; t += 100 * ms {
							backlog = append(backlog, reading{kind, field.Reading{Time: t, Value: 60, Mode: mode}})
						}
						s.keep(backlog...)
						time.Sleep(50 * time.Millisecond)
					}
					count += 20
				}
				if points := s.expect(oil, count, 0); slices.ContainsFunc(points, func(p sample.Point) bool { return p.Offset != 0 }) {
					s.Error("it has an offset")
				}
			})
		})
	}
}

// The gateway repeats one request while the farm is down. Its backlog then passes, once, the age that the request had.
func TestABacklogThatGrewFirstIsNotAWrongClock(t *testing.T) {
	withSite(t, func(s *site) {
		s.steady(2 * time.Second)
		next := s.sealed() + 100*ms
		time.Sleep(11 * time.Second)
		s.keep(at(oil, next, 60))
		time.Sleep(4 * time.Second)
		count := 20
		for end := sample.Now(); next <= end; next, count = next+100*ms, count+1 {
			s.keep(at(oil, next, 60))
		}
		if points := s.expect(oil, count, 0); slices.ContainsFunc(points, func(p sample.Point) bool { return p.Offset != 0 }) {
			s.Error("it has an offset")
		}
	})
}

func TestASlowClockIsCorrectedThoughSomeMessagesAreDelayed(t *testing.T) {
	withSite(t, func(s *site) {
		every(5*time.Second, func(now sample.Time, _ int) {
			s.send(at(pressure, now-sample.Hour-second, 3))
			s.send(at(oil, now-sample.Hour, 60))
		})
		if behind := sample.Now() - s.sealed(); behind > 2*second {
			s.Errorf("farm time is %d ms behind", behind/ms)
		}
	})
}

func TestSilenceIsDeclared(t *testing.T) {
	withSite(t, func(s *site) {
		s.steady(2 * time.Second)
		last := s.sealed()
		if time.Sleep(10 * time.Second); s.sealed() != last {
			s.Error("silence moved the watermark")
		}
		s.steady(2 * time.Second)
		s.expect(oil, 40, 100)
		if !slices.ContainsFunc(s.Batches(1), func(b ingest.Batch) bool { return b.Before == records.SourceSilent && b.Span.From > last }) {
			s.Error("no batch says that the source was silent")
		}
	})
}

func TestWrongClocks(t *testing.T) {
	for name, c := range map[string]struct {
		before, after sample.Time
		refused       int
	}{
		"hours ahead":   {3 * sample.Hour, 3 * sample.Hour, 0},
		"hours behind":  {-3 * sample.Hour, -3 * sample.Hour, 0},
		"steps forward": {0, sample.Hour, 0},
		"steps back":    {0, -30 * second, 30},
		"is put right":  {sample.Hour, 0, 30},
	} {
		t.Run(name, func(t *testing.T) {
			withSite(t, func(s *site) {
				refused, sent := 0, map[float64]sample.Time{}
				every(12*time.Second, func(now sample.Time, n int) {
					if sent[float64(n)] = now + c.before; n >= 50 {
						sent[float64(n)] = now + c.after
					}
					refused += len(s.send(at(oil, sent[float64(n)], float64(n))))
				})
				if behind := sample.Now() - s.sealed(); refused != c.refused || behind < 0 || behind > 100*ms {
					s.Fatalf("%d refused, and farm time is %d ms behind", refused, behind/ms)
				}
				time.Sleep(4 * time.Second)
				points := s.Points(1, oil, 0)
				for i, p := range points {
					if p.Time-p.Offset != sent[p.Value] || p.Seq != uint64(p.Value)+1 {
						s.Fatalf("sample %d is %+v", i, p)
					}
				}
				if len(points) != 120-refused {
					s.Errorf("%d samples", len(points))
				}
			})
		})
	}
}

func TestOneSensorsBadTimeMovesNoClock(t *testing.T) {
	withSite(t, func(s *site) {
		s.steady(2 * time.Second)
		if got := s.send(at(oil, sample.Now()+sample.Hour, 60)); !slices.Equal(got, []string{field.Future}) {
			s.Errorf("got %v", got)
		}
		s.steady(time.Second)
		s.expect(oil, 30, 0)
	})
}
