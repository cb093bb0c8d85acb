package series

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// flushes sends a sample each 100 ms of some farm times, in messages that each come some time after their last sample.
func (s *story) flushes(from, to, every, delay, offset sample.Time) {
	for ; from < to; from += every {
		var readings []Reading
		for t := from + 100*ms; t <= from+every; t += 100 * ms {
			readings = append(readings, Reading{Time: t0 + t - offset, Offset: offset, Value: 1})
		}
		s.send(from+every+delay, readings...)
	}
}

func timingAt(caveats records.Caveats, t sample.Time) records.Timing {
	if i := slices.IndexFunc(caveats, func(c records.Caveat) bool { return c.Timing != "" && c.Span.Has(t) }); i >= 0 {
		return caveats[i].Timing
	}
	return records.AsSent
}

func TestTheTimingOfPeriodicSamples(t *testing.T) {
	for name, c := range map[string]struct {
		play func(*story)
		want records.Timing // Of the samples from 10 to 20 s.
	}{
		"on time":               {func(s *story) { s.flushes(0, 30*second, second, second, 0) }, records.AsSent},
		"flushed each 10 s":     {func(s *story) { s.flushes(0, 30*second, 10*second, ms, 0) }, records.AsSent},
		"late, or slow":         {func(s *story) { s.flushes(0, 30*second, second, 2100*ms, 0) }, records.Unverified},
		"placed by arrival":     {func(s *story) { s.flushes(0, 30*second, second, 0, -8*second) }, records.Estimated},
		"late under its offset": {func(s *story) { s.flushes(0, 30*second, second, 5*second, -8*second) }, records.Unverified},
		"sent again much later": {func(s *story) {
			s.flushes(0, 30*second, second, ms, 0)
			s.flushes(0, 30*second, second, 60*second, 0)
		}, records.AsSent},
		"late before a jump": {func(s *story) {
			s.flushes(0, 20*second, second, 4*second, 0)
			s.flushes(24*second, 30*second, second, ms, 0)
		}, records.Unverified},
		"late after being on time": {func(s *story) {
			s.flushes(0, 10*second, second, ms, 0)
			s.flushes(10*second, 30*second, second, 40*second, 0)
		}, records.Unverified},
	} {
		s := &story{shape: tenHertz}
		c.play(s)
		feed := NewFeed(s.shape, nil, t0)
		var fed records.Caveats
		for i := range s.entries {
			feed.Add(&s.entries[i])
			stretch, _ := feed.Take(s.entries[i].Arrived, false)
			fed = append(fed, stretch.Caveats...)
		}
		span := between(10*second, 20*second)
		read := s.read(span)
		for _, p := range pointsOf(read.Runs, 0) {
			if past, live := timingAt(read.Caveats, p.Time), timingAt(fed, p.Time); past != c.want || live != c.want {
				t.Fatalf("%s: the sample at %v is %s when read and %s when fed, want %s", name, since(p.Time), past, live, c.want)
			}
		}
		if n := len(fed.Within(span).Joined()); n > 1 {
			t.Errorf("%s: the feed's caveats stay in %d parts", name, n)
		}
	}
}

func TestALateChangeIsUnverifiedUntilItsArrival(t *testing.T) {
	s := &story{shape: switches}
	s.send(second, says(second, 0))
	s.send(50*second, says(10*second, 1))
	want := records.Caveats{{Count: 1, Span: between(10*second-1, 50*second), Timing: records.Unverified, LeastLag: 40 * second, Lag: 40 * second}}
	if got := s.read(between(0, 60*second)).Caveats; !slices.Equal(got, want) {
		t.Errorf("got %+v", got)
	}
}
