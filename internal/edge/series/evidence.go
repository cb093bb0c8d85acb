package series

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/dating"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// To date a sample costs fifty times as much as to read it. So a Correction first looks for anything that a right clock can't have sent.

// hasEvidence goes by the entries' headers first, and then by each sensor's stamps. If it finds none, it says whether more might yet come to light.
func (c *corrector) hasEvidence(shapes []Shape) bool {
	isOdd := func(e *log.Entry) bool {
		isFarOff := dating.InFuture(e.Arrived-e.Span.To, 0) || e.Flags == 0 && e.Arrived-e.Span.From > dating.FarBack-dating.Tolerance
		return e.Flags&log.Void != 0 || e.Timing != "" || isFarOff
	}
	if len(c.terms.Clocks) > 0 || c.lineages.Kinds() != "" || slices.ContainsFunc(c.entries, isOdd) {
		return true
	}
	var isResending bool
	for _, shape := range shapes {
		c.terms.Pause()
		entries, repeated := standing(c.entries, shape.Kind)
		sensors := make([]rising, shape.Sensors)
		for _, e := range entries {
			for r := range readingsOf(e, shape.Kind) {
				isPeriodic := r.HasTime() && !shape.OnChange && int(r.Sensor) < len(sensors)
				if r.Offset != 0 || isPeriodic && !sensors[r.Sensor].add(r, e.Arrived) {
					return true
				}
			}
		}
		if slices.ContainsFunc(repeated, func(l logged) bool { return l.Offset != 0 && l.Mode != lived }) { // That one's is its length.
			return true
		}
		isResending = isResending || slices.ContainsFunc(sensors, func(s rising) bool { return s.isResending })
	}
	c.Unsettled = isResending // A steady sensor's second run begins so too.
	return false
}

// rising is a sensor's samples, while each is later than all that came before it, or resends one of those.
type rising struct {
	samples     []firstCopy
	isResending bool // The last to come was a resend.
}

type firstCopy struct {
	stamp, arrived sample.Time
	says           uint64
}

func (s *rising) add(r *Reading, arrived sample.Time) (isRising bool) {
	n := len(s.samples)
	if s.isResending = n > 0 && r.Time <= s.samples[n-1].stamp; !s.isResending {
		s.samples = append(s.samples, firstCopy{r.Time, arrived, r.says()})
		return true
	}
	i, found := slices.BinarySearchFunc(s.samples, r.Time, func(had firstCopy, t sample.Time) int { return cmp.Compare(had.stamp, t) })
	return found && s.samples[i].says == r.says() && s.samples[i].arrived != arrived
}
