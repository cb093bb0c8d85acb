package keep

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// hearing is the times in which something kept coming: gateways' entries into the log, or word from other machines.
type hearing []sample.Span

// note takes the next entry, and the times in which the log was closed.
func (h *hearing) note(e *log.Entry, stamp log.Stamp, stops sample.Spans) {
	if e.Flags&(log.Carry|log.Void) == 0 {
		h.hear(sample.Time(stamp), stops)
	}
}

// reaches reports whether there has been no pause from the last time up to another.
func (h *hearing) reaches(at sample.Time) bool {
	return len(*h) > 0 && at-(*h)[len(*h)-1].To < state.Pause
}

func (h *hearing) hear(at sample.Time, stops sample.Spans) {
	n := len(*h)
	if h.reaches(at) && !stops.Meets(sample.Span{From: (*h)[n-1].To, To: at}) {
		(*h)[n-1].To = at
		return
	}
	*h = slices.DeleteFunc(*h, func(old sample.Span) bool { return old.To < at-state.LateLimit })
	*h = append(*h, sample.Span{From: at, To: at})
}
