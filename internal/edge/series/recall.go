package series

import (
	"github.com/windsnap/windsnap/internal/edge/dating"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// InOrderOfArrival returns the field entries among some.
func InOrderOfArrival(entries []log.Entry) []*log.Entry { return asTheyCame(entries) }

// HoledThrough returns the end of the last hole that a feed has left, or else its start.
func (f *Feed) HoledThrough() sample.Time { return f.holed }

// RecallSigns gives a new watch of changes the signs of life from before it, which its feed doesn't keep. They must have come on time.
func (w *Watch) RecallSigns(entries []*log.Entry) {
	for _, e := range entries {
		for r := range readingsOf(e, w.shape.Kind) {
			if r.Mode == Alive && r.Value == 0 {
				w.gateway(r.Gateway).Recall(dating.Sent{First: e.Span.From + 1, Last: e.Span.To, Arrived: e.Arrived})
			}
		}
	}
}
