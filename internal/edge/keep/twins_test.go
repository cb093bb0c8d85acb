package keep_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// sendTwin gives an edge a twin's samples of turbine 1, one for each of some milliseconds from an origin.
func (f *farm) sendTwin(taker string, origin, from, to sample.Time) *sent {
	return f.sendTwinAt(sample.Now(), taker, origin, from, to)
}

// sendTwinAt also takes the time by that edge's clock.
func (f *farm) sendTwinAt(arrived sample.Time, taker string, origin, from, to sample.Time) *sent {
	var readings []series.Reading
	for at := from; at <= to; at++ {
		readings = append(readings, series.Reading{Time: origin + at*sample.Millisecond, Value: float64(at)})
	}
	return f.keepTwin(arrived, taker, readings)
}

// keepTwin takes readings of which the first is the earliest, and the last the latest.
func (f *farm) keepTwin(arrived sample.Time, taker string, readings []series.Reading) *sent {
	s := &sent{Entry: log.Entry{
		Turbine: 1, Form: log.Field, Twin: true, Arrived: arrived, Kinds: sample.KindsOf(0),
		Span: sample.Span{From: readings[0].Time - 1, To: readings[len(readings)-1].Time}, Data: log.AppendSection(nil, 0, series.AppendReadings(nil, readings)),
	}}
	if err := f.machines[taker].Keeper.Keep(f.t.Context(), s.Entry, func() { s.acks.Add(1) }); err != nil {
		f.t.Fatal(err)
	}
	time.Sleep(10 * time.Millisecond)
	return s
}

func (f *farm) samplesOn(edge string) (count int) {
	for _, e := range f.machines[edge].Log.Read(log.Query{Turbine: 1, Kinds: sample.KindsOf(0), Span: sample.Span{To: sample.Forever}}).Entries {
		for _, section := range e.FieldSections {
			for range series.Readings(log.SectionBody(section)) {
				count++
			}
		}
	}
	return count
}

func TestATwinsSamplesAreLoggedOnceAndAcknowledgedFromTwoDisks(t *testing.T) {
	// It waits for less and for more than an entry does for its second disk.
	for _, parted := range []time.Duration{5 * time.Second, 25 * time.Second} {
		story(t, func(f *farm) {
			origin := sample.Now() - sample.Second
			f.world.Partition([]string{"a", "c"}, []string{"b"})
			all := []*sent{f.sendTwin("c", origin, 1, 10), f.sendTwin("a", origin, 1, 10), f.sendTwin("a", origin, 6, 15), f.sendTwin("c", origin, 11, 12)}
			if got := f.samplesOn("a"); got != 15 {
				t.Errorf("the primary has logged %d samples", got)
			}
			wantAcks := func(want int32) {
				for i, s := range all {
					if got := s.acks.Load(); got != want {
						t.Errorf("after %v, entry %d has %d acknowledgements", parted, i, got)
					}
				}
			}
			time.Sleep(parted)
			wantAcks(0)
			f.Evict("b")
			f.route("a", "c")
			time.Sleep(20 * time.Second)
			if wantAcks(1); f.samplesOn("c") < 15 {
				t.Errorf("the new standby has %d samples", f.samplesOn("c"))
			}
		})
	}
}

func TestATwinsArrivalsAreKeptInOrderButDoNotFollowAFastEdge(t *testing.T) {
	for _, ahead := range []sample.Time{0, 200 * sample.Millisecond, 2 * sample.Second, 4 * sample.Second, 8 * sample.Second, 60 * sample.Second} {
		for _, pause := range []time.Duration{0, 4 * time.Second} {
			story(t, func(f *farm) {
				origin, start := sample.Now()-sample.Second, sample.Now()
				f.sendTwinAt(start, "a", origin, 1, 10)
				fast := f.sendTwinAt(start+ahead+sample.Millisecond, "c", origin, 11, 20)
				offered := sample.Now()
				time.Sleep(pause)
				last := f.sendTwinAt(start-sample.Millisecond, "b", origin, 21, 30) // Its edge was slow to offer it.

				before, got := f.machines["a"].Log.Read(fast.query()).Entries, f.machines["a"].Log.Read(last.query()).Entries
				if len(before) != 1 || len(got) != 1 {
					t.Fatalf("the primary has %d and %d entries", len(before), len(got))
				}
				first := before[0].Arrived
				isKept, isSetBack := first == fast.Arrived, start < first && first <= offered
				if got[0].Arrived != first+1 || ahead < sample.Second && !isKept || ahead > sample.Second && !isSetBack {
					t.Errorf("%v s ahead, they arrived after %v and %v", ahead.Seconds(), time.Duration(first-start), time.Duration(got[0].Arrived-start))
				}
			})
		}
	}
}

// A sensor of 10 Hz stands still, and each leg sends each sample by itself.
func TestATwinsSteadySamplesAreAllLoggedOnlyIfTheirTimesAreRounded(t *testing.T) {
	for grain, want := range map[sample.Time]int{sample.Second: 40, 100 * sample.Millisecond: 20} {
		story(t, func(f *farm) {
			origin := sample.Now()/sample.Second*sample.Second - 5*sample.Second
			f.keepTwin(sample.Now(), "a", []series.Reading{{Time: origin - grain, Value: 7}})
			for n := range sample.Time(20) {
				for leg, taker := range []string{"a", "c"} {
					r := series.Reading{Time: origin + n*100*sample.Millisecond/grain*grain, Value: 7}
					r.SetLeg(series.LegOf(uint32(leg)))
					f.keepTwin(sample.Now(), taker, []series.Reading{r})
				}
			}
			if got := f.samplesOn("a") - 1; got != want {
				t.Errorf("with times in steps of %v s, the primary has logged %d samples, want %d", grain.Seconds(), got, want)
			}
		})
	}
}

// Live samples and their backlog come by turns. In each of those, the stream with the slower edge has the second message first.
func TestATwinsArrivalsAreKeptInOrderBesideItsBacklog(t *testing.T) {
	story(t, func(f *farm) {
		start := sample.Now()
		live, old := start-sample.Second, start-sample.Minute
		all := []*sent{
			f.sendTwinAt(start, "a", live, 1, 10),
			f.sendTwinAt(start-20*sample.Millisecond, "a", old, 1, 10),
			f.sendTwinAt(start+10*sample.Millisecond, "a", live, 11, 20),
			f.sendTwinAt(start-40*sample.Millisecond, "b", old, 11, 20),
			f.sendTwinAt(start-30*sample.Millisecond, "b", live, 21, 30),
		}
		arrivalOf := func(s *sent) sample.Time { return f.machines["a"].Log.Read(s.query()).Entries[0].Arrived }
		for i := 2; i < len(all); i++ {
			if early := arrivalOf(all[i-2]) - arrivalOf(all[i]); early >= 0 {
				t.Errorf("message %d arrived %v before the one that it follows", i, time.Duration(early))
			}
		}
	})
}
