package dating

import "testing"

// A gateway flushes each second, and its clock steps back between two flushes. The first after that is a little late, as on a new connection.
func TestAStepBackShowsByItsThirdFlushThoughTheFirstIsALittleLate(t *testing.T) {
	var samples []Sample
	for at := period; at <= 33*second; at += period {
		s := Sample{Stamp: epoch + at, Arrived: epoch + (at+second-1)/second*second, Says: uint64(at)}
		if at > 30*second {
			s.Stamp -= 10 * second
		}
		if s.Arrived == epoch+31*second {
			s.Arrived += 5 * ms
		}
		samples = append(samples, s)
	}
	samples = append(samples, Sample{Arrived: epoch + 34*second}) // It only ends the last flush.
	if got := firstOffset(samples); distance(got, 10*second) > steadyWithin {
		t.Errorf("the offset is %v s", got.Seconds())
	}
}
