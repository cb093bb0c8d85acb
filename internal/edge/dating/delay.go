package dating

import "github.com/windsnap/windsnap/internal/sample"

// delay is how late a sensor's samples come while it is live, under their offsets. The start of a flush
// comes later, and so does a backlog, so it falls at once and rises only to what has held. At first it is zero.
type delay struct {
	usual sample.Time
	// A longer one, next, has been the least since some arrival, which is zero if there is none.
	next, since sample.Time
}

func (d *delay) note(s *Sent) {
	switch late, held := s.lag()-s.Offset, s.Arrived-d.since; {
	case late <= d.usual:
		*d = delay{usual: late}
	case d.since != 0 && distance(late, d.next) <= steadyWithin && held >= liveAfter:
		*d = delay{usual: min(late, d.next)}
	case late < d.next-steadyWithin || held > 2*liveAfter:
		d.next, d.since = late, s.Arrived
	}
}
