package dating

import (
	"cmp"

	"github.com/windsnap/windsnap/internal/sample"
)

// A watch has only an outline, so it may come to another offset than a look does. The look has the last word.

// fitsAsWell reports whether the offset that a piece was given puts it on time, and the outline has nothing against that.
// Its own may be another figure for the same error, or it may have begun after the step.
func (d *doubt) fitsAsWell(p *piece, given sample.Time) bool {
	lag := p.chain.pieces.leastLag()
	if OnTime(lag, p.offset) {
		return given != 0 && p.offset != 0 && OnTime(lag, given)
	}
	return d.before.Arrived == 0 && given != 0 && OnTime(lag, given)
}

func (d *doubt) noteDispute(c *Course, now sample.Time) {
	if d.disputed = cmp.Or(d.disputed, now); !c.isSettled() || c.proved.settled || agree(c.head().offset(), d.given.Offset) {
		d.disputed = 0
	}
}

// Overrule takes the start of the last look that found nothing to change. That ends a doubt which has long asked for a change.
func (w *Watch) Overrule(looked sample.Time) {
	if d := w.doubt; d != nil && d.disputed != 0 && looked > d.disputed+sureAfter {
		w.doubt, w.newest, w.askedLogs = nil, d.given, true
	}
}
