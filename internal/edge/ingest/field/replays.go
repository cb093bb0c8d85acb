package field

import "github.com/windsnap/windsnap/internal/sample"

// Every report-on-change kind gets a notice for each time in Part.replayed, and keeps it until its next carry. A message that goes
// sensor by sensor comes to each second again and again. The earliest and the latest of those times void all that the rest would.

// replays says where each second's are in Part.replayed.
type replays struct {
	last   sample.Time // The second of the last sample.
	places map[sample.Time][]int
}

// noteReplayed takes the time of a sample that is flagged as a backlog.
func (p *Part) noteReplayed(t sample.Time) {
	r, second := &p.replays, t/sample.Second
	if r.places == nil {
		r.places = map[sample.Time][]int{}
	} else if second == r.last {
		return
	}
	r.last = second
	places := r.places[second]
	if len(places) < 2 {
		r.places[second], p.replayed = append(places, len(p.replayed)), append(p.replayed, t)
		return
	}
	a, b := &p.replayed[places[0]], &p.replayed[places[1]]
	*a, *b = min(*a, *b, t), max(*a, *b, t)
}
