package series

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

// Sensors 1 and 2 are retired at 10 s, and only the first is back at 20 s.
func TestASensorThatIsBackHasItsSamplesAndNoHolesOfTheTimeBetween(t *testing.T) {
	for _, shape := range []Shape{{Kind: kind, Period: second}, switches} {
		shape.Sensors, shape.Members = 3, Memberships("").AndBefore(2, t0+20*second).AndBefore(1, t0+10*second).AndBefore(3, -sample.Forever)
		s := story{shape: shape}
		for at := second; at < 30*second; at += second {
			s.send(at, says(at, float64(at)))
			s.live(at, between(at-second, at), 0)
		}
		s.send(25*second, Reading{Time: t0 + 12*second, Sensor: 1, Value: 7}, Reading{Time: t0 + 12*second, Sensor: 2, Value: 7})
		got := Rates(nil).Read(s.entries, shape, between(11*second, 19*second), false)
		if back := pointsOf(got.Runs, 1); len(back) != 1 || back[0].Time != t0+12*second || back[0].Value != 7 {
			t.Errorf("on change %v: the sensor that is back has %+v", shape.OnChange, back)
		}
		if len(got.Holes) > 0 || len(pointsOf(got.Runs, 0)) != 8 || len(pointsOf(got.Runs, 2)) > 0 {
			t.Errorf("on change %v: it reads %+v", shape.OnChange, got)
		}
	}
}

func TestAHoleInWhichOnlyASensorThatIsBackHasSamplesIsRecorded(t *testing.T) {
	s := story{shape: Shape{Kind: kind, Sensors: 2, Period: second, Members: Memberships("").AndBefore(2, t0+20*second).AndBefore(1, -sample.Forever)}}
	s.send(25*second, Reading{Time: t0 + 12*second, Sensor: 1})
	got := Rates(nil).Read(s.entries, s.shape, between(10*second, 19*second), false)
	isBlank := func(at sample.Time) bool { return got.holed(false).Meets(between(at-1, at)) }
	if !slices.Equal(got.holed(true), sample.Spans{got.Span}) || isBlank(12*second) || !isBlank(15*second) {
		t.Errorf("the holes are %+v", got.Holes)
	}
}

// A batch is acknowledged whole. A resend that overlaps it has the span read sample by sample.
func TestABatchsSamplesOfARetiredSensorAreServedHoweverTheyAreRead(t *testing.T) {
	for _, isResent := range []bool{false, true} {
		s := story{shape: Shape{Kind: kind, Sensors: 3, Period: 100 * ms, Members: Memberships("").AndBefore(2, t0+10*second).AndBefore(3, -sample.Forever)}}
		s.batch(20*second, between(5*second, 20*second), 1, "")
		if isResent {
			s.batch(21*second, between(12*second, 20*second), 1, "")
		}
		got := Rates(nil).Read(s.entries, s.shape, between(8*second, 19*second), false)
		for sensor := range 3 {
			if n := len(pointsOf(got.Runs, sensor)); n != 110 || len(got.Holes) > 0 {
				t.Errorf("resent %v: sensor %d has %d samples, and the holes are %+v", isResent, sensor, n, got.Holes)
			}
		}
	}
}
