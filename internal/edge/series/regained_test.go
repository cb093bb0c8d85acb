package series

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

// backAfterAPause has a switch at 1, whose gateway shows no sign of life from 2 s to a time.
func backAfterAPause(back sample.Time) *story {
	s := &story{shape: switches}
	s.send(0, Reading{Time: t0, Value: 1, Gateway: 7}, Reading{Time: t0, Gateway: 7, Mode: Follow})
	s.live(2*second, between(0, 2*second), 7)
	s.live(back+100*ms, between(back, back+100*ms), 7)
	return s
}

func (s *story) expectServed(t *testing.T, span sample.Span, want []sample.Time) {
	t.Helper()
	var times []sample.Time
	for _, p := range pointsOf(Read(s.entries, s.shape, span, false).Runs, 0) {
		times = append(times, p.Time-t0)
	}
	expect(t, firstDifference(times, want), "")
}

func TestAValueIsRestatedAsSoonAsItsGatewayIsBack(t *testing.T) {
	const back = 10*second + 200*ms
	s := backAfterAPause(back)
	s.expectServed(t, between(5*second, 12*second), []sample.Time{back + 1})
	s.expectServed(t, between(back, 12*second), []sample.Time{back + 1})
	s.expectServed(t, between(5*second, back), nil)
	s.expectServed(t, between(back+1, 12*second), nil)
}

func TestAValueIsNotRestatedForAGatewayThatComesBackWithAnother(t *testing.T) {
	const back, read = 10*second + 200*ms, 10*second + 600*ms
	for value, want := range [][]sample.Time{{read}, {back + 1, read}} {
		s := backAfterAPause(back)
		feed := NewFeed(switches, s.entries, t0)
		feed.Take(t0+read, true)
		expect(t, feed.Through(), t0+back+100*ms)
		expect(t, feed.Add(s.send(read, Reading{Time: t0 + read, Value: float64(value), Gateway: 7})), true)
		s.expectServed(t, between(5*second, read), want)
	}
}

// A gate must be open until then, though no whole second comes first.
func TestAValueThatANewConnectionReportsIsRestatedThoughItSoonChanges(t *testing.T) {
	const back, changed = 10*second + 200*ms, 10*second + 600*ms
	for reported, want := range map[Reading][]sample.Time{
		{Time: t0, Value: 1, Gateway: 7}: {back + 1, changed},
		{Time: t0 + changed, Gateway: 7}: {changed}, // Its clock is fast.
	} {
		s := backAfterAPause(back)
		s.send(back, reported, Reading{Time: t0 + back, Gateway: 7, Mode: Affirm})
		if reported.Value == 1 {
			s.send(changed, Reading{Time: t0 + changed, Gateway: 7})
		}
		s.expectServed(t, between(5*second, changed), want)
	}
}
