package promise

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/record"
	"github.com/windsnap/windsnap/internal/testbed/sim"
	"github.com/windsnap/windsnap/internal/testbed/story"
)

// A gateway stops at 0. A rule of 10 s of silence is submitted at 1 s, and every edge is known to have it at 8 s.
func TestASilenceCountsFromItsRulesStartAtTheEarliest(t *testing.T) {
	const milli = sample.Millisecond
	for _, try := range []struct {
		name              string
		began, alert      sample.Time // By its record, and its time. Zero for no alert.
		lasts             sample.Time // Zero for a death.
		answered, arrived sample.Time // If its last batch waited.
		lag               float64
		isRight           bool
	}{
		{name: "counted from the start", began: 5550 * milli, alert: 15600 * milli, isRight: true},
		{name: "a tick early", began: 5550 * milli, alert: 15500 * milli},
		{name: "a tick late", began: 5550 * milli, alert: 15700 * milli},
		{name: "counted from the death", began: 5550 * milli, alert: 10 * second},
		{name: "missed"},
		{name: "from a start before it was submitted", began: 550 * milli, alert: 10600 * milli},
		{name: "from a start after every edge had it", began: 8550 * milli, alert: 18600 * milli},
		{name: "none, since too little was left", lasts: 14 * second, isRight: true},
		{name: "raised though too little was left", lasts: 14 * second, began: 5550 * milli, alert: 10 * second},
		{name: "from a later arrival", began: 1550 * milli, answered: 3 * second, arrived: 2950 * milli, alert: 13 * second, isRight: true},
		{name: "from after its answer", began: 1550 * milli, answered: 3 * second, arrived: 3450 * milli, alert: 13500 * milli},
		{name: "as late as a lagging farm's answer", began: 1550 * milli, answered: 3 * second, lag: 3, alert: 13 * second, isRight: true},
		{name: "later than a lagging farm's answer", began: 1550 * milli, answered: 3 * second, lag: 3, alert: 13500 * milli},
	} {
		rec := must.Get(record.New("single", story.Options{Seed: 1, Small: true}))
		start := time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)
		rec.Schedule(start, start.Add(time.Minute))
		zero := sample.At(start) + 100*second
		stop := sim.Event{Type: sim.Death, Farm: 1, Turbine: 1, At: zero}
		if try.lasts != 0 {
			stop.Type, stop.For = sim.Silence, try.lasts
		}
		rec.Script, rec.Ended = append(rec.Script, stop), (zero + sample.Minute).UTC()
		rec.Generators = map[string][]sim.Record{"f1-sim-1": {
			{Farm: 1, At: (zero + max(milli, try.answered)).UTC(), Lag: try.lag, Acknowledged: map[int]time.Time{1: zero.UTC()}},
			{Farm: 1, At: rec.Ended, Acknowledged: map[int]time.Time{1: rec.Ended}},
		}}
		if try.lasts == 0 {
			rec.Generators["f1-sim-1"][1].Acknowledged[1] = zero.UTC()
		}
		c := must.Get(newChecker(rec))
		r, g := ruleOf(t, c, "read nacelle temp | alert if silent for 10s")
		r.Added, r.InForce = (zero + second).UTC(), (zero + 8*second).UTC()
		var raised []*alert
		if try.alert != 0 {
			c.starts = map[partition]sample.Time{{r, 1, 0}: zero + try.began - 35*second}
			a := alertOf(r, g, zero+try.alert)
			a.Severity, a.Value, a.SilentSince = "alert", 10, api.Time(zero+max(try.began, try.arrived))
			raised = append(raised, a)
		}
		p := partition{r, 1, 1}
		if c.compareEpisodes(p, c.evaluate(p, c.readsFrom(p), true), raised); (len(c.violations) == 0) != try.isRight {
			t.Errorf("an alert that is %s gives %v", try.name, c.violations)
		}
	}
}
