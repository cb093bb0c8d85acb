package field_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/ingest/ingesttest"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	ms, second = sample.Millisecond, sample.Second
	// Kinds of one sensor. The first two report at 10 Hz, and the others on change, the last in a lane of its own.
	oil, pressure, inlet, stop sample.KindID = 1, 2, 3, 47
)

type reading struct {
	kind sample.KindID
	field.Reading
}

func at(kind sample.KindID, t sample.Time, value float64) reading {
	return reading{kind, field.Reading{Time: t, Value: value}}
}

// site has three edges, and a gateway that sends to one of them.
type site struct {
	*testing.T
	farm  *ingesttest.Log
	edges [3]*field.Inputs
	edge  int
	leg   string // If it is a twin.
	who   trust.Identity
	start sample.Time
}

func withSite(t *testing.T, story func(*site)) {
	synctest.Test(t, func(t *testing.T) {
		cat := catalog.Reference(1, 3)
		cat.Kinds[inlet].OnChange, cat.Kinds[stop].OnChange = true, true
		s := &site{T: t, farm: ingesttest.NewLog(t, cat), who: ingesttest.Gateway, start: sample.Now()}
		for i := range s.edges {
			s.edges[i] = s.farm.Field()
		}
		story(s)
	})
}

func (s *site) try(readings ...reading) error {
	w, err := s.edges[s.edge].NewWrite("test", s.who)
	if err != nil {
		return err
	}
	w.OnLeg(s.leg)
	for i, r := range readings {
		w.Add(i, w.Turbine(i, []byte("T1")), []byte(s.farm.Catalog().Kinds[r.kind].Name), r.Reading)
	}
	problems, _, err := w.Commit(s.Context())
	if problems != nil {
		return fmt.Errorf("refused: %v", problems)
	}
	return err
}

func (s *site) keep(readings ...reading) {
	s.Helper()
	if err := s.try(readings...); err != nil {
		s.Fatal(err)
	}
}

// every calls tick ten times a second, with the time, and the seconds since the start as a value.
func (s *site) every(d time.Duration, tick func(now sample.Time, value float64)) {
	for range d / (100 * time.Millisecond) {
		time.Sleep(100 * time.Millisecond)
		tick(sample.Now(), (sample.Now() - s.start).Seconds())
	}
}

// steady sends the oil temperature from a clock with some error.
func (s *site) steady(d time.Duration, ahead sample.Time) {
	s.every(d, func(now sample.Time, value float64) { s.keep(at(oil, now+ahead, value)) })
}

// samples leaves out what is restated.
func (s *site) samples(kind sample.KindID) []sample.Point {
	return slices.DeleteFunc(s.farm.Points(1, kind, 0), func(p sample.Point) bool { return p.Quality&sample.Restated != 0 })
}

// expectTrueTimes checks that there are so many samples, each served at the time at which it was taken.
func (s *site) expectTrueTimes(kind sample.KindID, count int) {
	s.Helper()
	points := s.samples(kind)
	if len(points) != count {
		s.Errorf("%d samples, want %d", len(points), count)
	}
	for _, p := range points {
		if got := (p.Time - s.start).Seconds(); got != p.Value {
			s.Fatalf("the sample of %v s is at %v s, with an offset of %v s", p.Value, got, p.Offset.Seconds())
		}
	}
}

// held returns a report-on-change sensor's value at each of some seconds since the start, with ? for unknown.
func (s *site) held(kind sample.KindID, seconds ...sample.Time) string {
	var values []any
	for _, n := range seconds {
		var value any = "?"
		t := s.start + n*second
		for r := range sample.Runs(s.farm.Read(1, kind, sample.Span{From: t - 1, To: t}).Runs) {
			value = r.Value(0, 0)
		}
		values = append(values, value)
	}
	return fmt.Sprint(values)
}

func (s *site) expectHeld(kind sample.KindID, want string, seconds ...sample.Time) {
	s.Helper()
	if got := s.held(kind, seconds...); got != want {
		s.Errorf("at %v s the values are %s, want %s", seconds, got, want)
	}
}

func TestAnyEdgeTakesAnyTime(t *testing.T) {
	withSite(t, func(s *site) {
		var backlog []reading
		s.every(20*time.Minute, func(now sample.Time, value float64) { backlog = append(backlog, at(oil, now, value)) })
		s.every(time.Second, func(now sample.Time, value float64) {
			s.edge = (s.edge + 1) % 3
			s.keep(at(oil, now, value))
			s.keep(backlog[:min(len(backlog), 2000)]...) // Half of them for the second time.
			backlog = backlog[min(len(backlog), 1000):]
		})
		s.keep(backlog...)
		s.expectTrueTimes(oil, 12010)
		if holes := s.farm.Read(1, oil, sample.Span{From: s.start + second, To: sample.Now()}).Holes; holes != nil {
			s.Errorf("holes: %v", holes)
		}
	})
}

func TestNothingIsAcknowledgedWithoutTwoDisks(t *testing.T) {
	withSite(t, func(s *site) {
		s.farm.NoDisk.Store(true)
		old := at(inlet, s.start-sample.Hour, 1)
		for range 4 {
			if s.try(old) == nil {
				s.Fatal("it was acknowledged")
			}
		}
		s.farm.NoDisk.Store(false)
		s.keep(old)
		s.expectHeld(inlet, "[1]", 1)
	})
}

func TestSamplesWithoutTimesAreNeverResends(t *testing.T) {
	withSite(t, func(s *site) {
		s.keep(at(oil, field.NoTime, 5), at(oil, field.NoTime, 5))
		s.keep(at(oil, field.NoTime, 5))
		points := s.samples(oil)
		if len(points) != 3 || points[2].Time != s.start+2 || points[2].Offset != 0 {
			s.Errorf("got %+v", points)
		}
	})
}

func TestAValueHoldsWhileItsGatewayIsAlive(t *testing.T) {
	withSite(t, func(s *site) {
		s.keep(at(inlet, s.start-sample.Hour, 7), at(stop, s.start-sample.Hour, 1))
		s.steady(10*time.Second, 0)
		var backlog []reading
		s.every(10*time.Second, func(now sample.Time, value float64) { backlog = append(backlog, at(oil, now, value)) })
		s.steady(10*time.Second, 0)
		s.expectHeld(inlet, "[7 ? 7 ?]", 5, 15, 25, 35)
		s.expectHeld(stop, "[1 ? 1 ?]", 5, 15, 25, 35)
		s.keep(append(backlog, at(stop, s.start+14*second, 0))...)
		s.expectHeld(stop, "[1 0 0 ?]", 13, 15, 25, 35)
	})
}

func TestAValueDependsOnlyOnItsOwnGateway(t *testing.T) {
	withSite(t, func(s *site) {
		s.who.Name = "switches"
		s.keep(at(stop, s.start, 1))
		s.who.Name = "scada"
		s.keep(at(inlet, s.start, 7))
		s.steady(10*time.Second, 0)
		s.who.Name = "converter"
		s.every(10*time.Second, func(now sample.Time, value float64) { s.keep(at(pressure, now, value)) })
		s.expectHeld(inlet, "[7 ? ?]", 5, 15, 25)
		s.expectHeld(stop, "[1 1 1]", 5, 15, 25)
	})
}

func TestOneMessageDoesNotVouchForAnOutageWithinIt(t *testing.T) {
	withSite(t, func(s *site) {
		s.keep(at(inlet, s.start, 7), at(oil, s.start, 0))
		time.Sleep(20 * time.Second)
		s.keep(at(oil, s.start+2*second, 2), at(oil, s.start+20*second, 20))
		s.expectHeld(inlet, "[7 ? 7]", 1, 10, 20)
	})
}

func TestWithNoPeriodicSamplesAValueJustHolds(t *testing.T) {
	withSite(t, func(s *site) {
		s.keep(at(inlet, s.start, 7))
		s.expectHeld(inlet, "[7 7]", 1, 100_000)
	})
}

func TestDoubtsEndWithABirthOrAReplay(t *testing.T) {
	withSite(t, func(s *site) {
		birth := reading{inlet, field.Reading{Time: s.start - sample.Hour, Value: 7, Mode: field.Birth}}
		doubt := func(since sample.Time) reading { return reading{inlet, field.Reading{Time: since, Mode: field.Doubt}} }
		s.keep(birth)
		time.Sleep(10 * time.Second)
		s.keep(doubt(sample.Forever))
		time.Sleep(10 * time.Second)
		s.keep(doubt(sample.Forever), birth)
		time.Sleep(10 * time.Second)
		s.keep(doubt(s.start + 15*second)) // An earlier connection is found to be dead.
		s.expectHeld(inlet, "[7 ? ? 7 7]", 9, 11, 19, 21, 40)

		var history []reading
		for t := s.start + 10*second; t < s.start+20*second; t += 100 * ms {
			history = append(history, reading{oil, field.Reading{Time: t, Mode: field.Replayed}})
		}
		s.keep(history...)
		s.expectHeld(inlet, "[7 7]", 11, 19)
	})
}

func TestADoubtAboutAnEarlierBirthIsVoid(t *testing.T) {
	withSite(t, func(s *site) {
		birth := reading{inlet, field.Reading{Time: s.start - sample.Hour, Value: 7, Mode: field.Birth}}
		doubt := func(born sample.Time) reading {
			return reading{inlet, field.Reading{Time: sample.Forever, Mode: field.Doubt, Born: born}}
		}
		first := sample.Now()
		s.keep(birth)
		time.Sleep(10 * time.Second)
		again := sample.Now()
		s.keep(birth)
		time.Sleep(10 * time.Second)
		s.keep(doubt(first)) // A frozen edge wakes, and finds the first connection closed.
		time.Sleep(10 * time.Minute)
		s.keep(doubt(again))
		time.Sleep(10 * time.Second)
		s.keep(doubt(first))
		s.expectHeld(inlet, "[7 7 7 ? ?]", 15, 25, 600, 625, 635)
	})
}

func TestAPolledValueIsNotLoggedAtEveryPoll(t *testing.T) {
	withSite(t, func(s *site) {
		good := at(inlet, s.start-sample.Hour, 7)
		bad := good
		bad.Quality = sample.Bad
		for _, r := range []reading{good, bad, good} {
			s.every(20*time.Second, func(sample.Time, float64) { s.keep(r) })
		}
		if n := len(s.farm.Entries(1)); n > 12 {
			s.Errorf("%d entries for 600 polls", n)
		}
		if got := s.farm.Changes(inlet, s.start-sample.Hour, 2*sample.Hour); got != "0=7 3620.1=7! 3640.1=7" {
			s.Error(got)
		}
	})
}
