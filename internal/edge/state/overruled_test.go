package state_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// After each, the task says what it did before, as it would from the samples that are left.
func TestALedgerThatHasGoneBackKeepsTheJudgementThatItIsHanded(t *testing.T) {
	const later = t0 + 25*sample.Second
	f := standing(found(1, 10*sample.Second), records.Confirmed)
	for name, c := range map[string]struct {
		own      records.Standing
		handed   records.Judgement
		standing records.Standing
		value    float64
		isActive bool
	}{
		"withdrawn":        {records.Confirmed, records.Judgement{Rev: 5, Standing: records.Withdrawn, Value: f.Value, Cleared: later}, records.Withdrawn, f.Value, false},
		"another value":    {records.Confirmed, records.Judgement{Rev: 5, Standing: records.Confirmed, Value: 1}, records.Confirmed, 1, true},
		"it stands again":  {records.Withdrawn, records.Judgement{Rev: 5, Standing: records.Confirmed, Value: f.Value}, records.Confirmed, f.Value, false},
		"by its date":      {records.Withdrawn, records.Judgement{Rejudged: later, Standing: records.Confirmed, Value: 1}, records.Confirmed, 1, false},
		"merely overtaken": {records.Withdrawn, records.Judgement{Standing: records.Confirmed, Value: f.Value}, records.Withdrawn, f.Value, false},
	} {
		l := newLedger(t, "read nacelle temp | alert if above 70", "a", "b", "c")
		l.tell(11*sample.Second, f)
		l.tell(12*sample.Second, standing(f, c.own))
		l.apply(30*sample.Second, state.Command{Ahead: []records.Ahead{{Alert: idOf(f), Rev: -1, Judged: &c.handed}}})
		l.tell(31*sample.Second, standing(f, c.own))
		if got := l.alert(f); got.Standing != c.standing || got.Value != c.value || (got.Cleared == 0) != c.isActive || got.Rev <= c.handed.Rev {
			t.Errorf("%s: it is %+v", name, got)
		}
	}
}
