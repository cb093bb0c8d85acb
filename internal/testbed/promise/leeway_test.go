package promise

import (
	"math"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/promise/oracle"
	"github.com/windsnap/windsnap/internal/testbed/record"
	"github.com/windsnap/windsnap/internal/testbed/sim"
	"github.com/windsnap/windsnap/internal/testbed/story"
)

// ruleOf returns a rule of one sensor, and its group on the first turbine.
func ruleOf(t *testing.T, c *checker, text string) (*rule, group) {
	t.Helper()
	checked := lang.Check(text, c.cat, nil)
	if checked.Plan == nil {
		t.Fatalf("%q gives %+v", text, checked)
	}
	return &rule{&record.Rule{}, checked.Plan}, group{1, 1, int(checked.Plan.Read[0].Kind)}
}

func alertOf(r *rule, g group, at sample.Time) *alert {
	return &alert{Alert: &record.Alert{Alert: api.Alert{Farm: g.farm, Key: g.stream(0).Key, Time: api.Time(at)}}, rule: r}
}

// A gateway dies at 0. Its farm is 3 s behind, or keeps up, and answers all that it had sent 2 s later, or never gets its last second.
func TestOnlyTheSilenceThatADeathBeganGoesByTheFarmsLag(t *testing.T) {
	const silence, both = "read nacelle temp | alert if silent for 10s", "read nacelle temp | alert if silent for 10s | warn if above 70"
	const milli = sample.Millisecond
	for _, try := range []struct {
		name, rule      string
		test            int
		due, off, since sample.Time
		value           float64
		keepsUp, isLost bool
		lastWaits       bool        // Its last batch, of 50 ms, is answered a second after the rest.
		goesOn          bool        // Only the sensor stops, and its gateway's later batches are answered too.
		heldUntil       sample.Time // Its rule lists a hold from when it is due.
		isRight         bool
	}{
		{name: "as late as its answer", rule: silence, due: 10 * second, off: 2 * second, value: 10, isRight: true},
		{name: "as early as what was lost", rule: silence, due: 10 * second, off: -second, value: 10, isLost: true, isRight: true},
		{name: "a limit's, on time", rule: both, test: 1, due: -second, value: 71, isRight: true},
		{name: "counted from its arrival", rule: silence, due: 10 * second, off: 300 * milli, since: 270 * milli, value: 10, keepsUp: true, isRight: true},
		{name: "a tick later than its arrival gives", rule: silence, due: 10 * second, off: 400 * milli, since: 270 * milli, value: 10, keepsUp: true},
		{name: "a tick earlier than its arrival gives", rule: silence, due: 10 * second, off: 200 * milli, since: 270 * milli, value: 10, keepsUp: true},
		{name: "counted from after its answer", rule: silence, due: 10 * second, off: 2100 * milli, since: 2050 * milli, value: 10, keepsUp: true},
		{name: "counted from its last batch's arrival", rule: silence, due: 10 * second, off: 1300 * milli, since: 1270 * milli, value: 10, keepsUp: true, lastWaits: true, isRight: true},
		{name: "counted from after that one's answer", rule: silence, due: 10 * second, off: 2100 * milli, since: 2050 * milli, value: 10, keepsUp: true, lastWaits: true},
		{name: "counted from a stopped sensor's arrival", rule: silence, due: 10 * second, off: 300 * milli, since: 270 * milli, value: 10, keepsUp: true, goesOn: true, isRight: true},
		{name: "counted from another sensor's answer", rule: silence, due: 10 * second, off: 2600 * milli, since: 2550 * milli, value: 10, keepsUp: true, goesOn: true},
		{name: "counted from a timely arrival", rule: silence, due: 10 * second, off: 100 * milli, since: 50 * milli, value: 10, keepsUp: true},
		{name: "late on a farm that kept up", rule: silence, due: 10 * second, off: 100 * milli, value: 10, keepsUp: true},
		{name: "later than its answer", rule: silence, due: 10 * second, off: 3 * second, value: 10},
		{name: "at the end of a hold", rule: silence, due: 5 * second, off: 2 * second, heldUntil: 7 * second, value: 10, isRight: true},
		{name: "later than its hold", rule: silence, due: 5 * second, off: 2500 * milli, heldUntil: 7 * second, value: 10},
		{name: "held for longer than the farm was behind", rule: silence, due: 5 * second, off: 15 * second, heldUntil: 20 * second, value: 10},
		{name: "early with nothing lost", rule: silence, due: 10 * second, off: -100 * milli, value: 10},
		{name: "earlier than what was lost", rule: silence, due: 10 * second, off: -2 * second, value: 10, isLost: true},
		{name: "an earlier silence, late", rule: silence, due: -20 * second, off: 100 * milli, value: 10},
		{name: "of another length", rule: silence, due: 10 * second, value: 12},
		{name: "a limit's, late", rule: both, test: 1, due: -second, off: 100 * milli, value: 71},
		{name: "a limit's, with another value", rule: both, test: 1, due: -second, value: 72},
	} {
		rec := must.Get(record.New("single", story.Options{Seed: 1, Small: true}))
		start := time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)
		rec.Schedule(start, start.Add(time.Minute))
		death := sample.At(start) + 100*second
		stop := sim.Event{Type: sim.Death, Farm: 1, Turbine: 1, At: death}
		if try.goesOn {
			stop.Type, stop.For = sim.Silence, 30*second
		}
		rec.Script = append(rec.Script, stop)
		log := []sim.Record{{Farm: 1, At: (death - milli).UTC(), Acknowledged: map[int]time.Time{1: (death - 150*milli).UTC()}}}
		if !try.keepsUp {
			log = nil
		}
		for after := second; after <= 3*second; after += second {
			line, through := sim.Record{Farm: 1, At: (death + after).UTC(), Lag: 3}, min(death, death+after-2*second)
			if try.keepsUp {
				line.Lag = 0.5
			} else if try.isLost {
				through = death - second
			}
			if try.lastWaits && after == second {
				through = death - 50*milli
			} else if try.goesOn {
				through = death + after - 100*milli
			}
			line.Acknowledged = map[int]time.Time{1: through.UTC()}
			log = append(log, line)
		}
		rec.Generators = map[string][]sim.Record{"f1-sim-1": log}
		c := must.Get(newChecker(rec))
		r, g := ruleOf(t, c, try.rule)
		r.InForce = start
		r.Coverage = &api.Coverage{Farms: []api.FarmCoverage{{Farm: 1, Unjudged: []api.Span{{After: api.Time(death + try.due), Through: api.Time(death + try.heldUntil)}}}}}
		due := oracle.Alert{Key: g.stream(0).Key, Severity: r.plan.Tests[try.test].Severity, Time: death + try.due, Value: 71}
		if try.test == 0 {
			due.Value = math.NaN()
		}
		a := alertOf(r, g, due.Time+try.off)
		a.Severity, a.Value = due.Severity.String(), api.Float(try.value)
		if try.since != 0 {
			a.SilentSince = api.Time(death + try.since)
		}
		if c.compareEpisodes(partition{r, 1, 1}, []oracle.Alert{due}, []*alert{a}); (len(c.violations) == 0) != try.isRight {
			t.Errorf("an alert that is %s gives %v", try.name, c.violations)
		}
	}
}
