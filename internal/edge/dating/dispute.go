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

// dispute says when the outline has been sure of another offset than takers give. Within a flush that comes in no order,
// it is sure of nothing. So began is the first time, and resumed is since when it has been so with no break, or zero.
type dispute struct{ began, resumed sample.Time }

func (d *doubt) noteDispute(c *Course, now sample.Time) {
	if !c.isSettled() || c.proved.settled || agree(c.head().offset(), d.given.Offset) {
		d.dispute.resumed = 0
		return
	}
	d.dispute = dispute{began: cmp.Or(d.dispute.began, now), resumed: cmp.Or(d.dispute.resumed, now)}
}

// Overrule takes the start of the last look that found nothing to change. That ends a doubt which has long asked for a change.
func (w *Watch) Overrule(looked sample.Time) {
	if d := w.doubt; d != nil && d.dispute.resumed != 0 && looked > max(d.dispute.began+sureAfter, d.dispute.resumed) {
		w.doubt, w.newest, w.askedLogs = nil, d.given, true
	}
}
