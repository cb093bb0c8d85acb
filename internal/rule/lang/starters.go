package lang

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// Starter is a rule to begin from.
type Starter struct{ Name, Text string }

// Starters lists rules that a catalogue can run as they are. A limit that suits one
// sensor is never offered for another, so a site with other sensors gets fewer.
func (v *Vocabulary) Starters() []Starter {
	cat := v.cat
	all := []Starter{
		{"Too hot", "read gearbox temps | group by turbine | take highest | rolling mean 10s | alert if above 95°C"},
		{"Too low, while producing", "read gearbox oil pressure | only while producing | critical if below 1.5 bar for 10s"},
		{"The odd one out", "read gearbox oil temp | rolling mean 10 min | compare with farm | warn if above 8°C for 30 min"},
	}
	if kinds := cat.InUse(); len(kinds) > 0 {
		k := &cat.Kinds[kinds[0]]
		c := &checker{cat: cat}
		c.plan.Read = whole(kinds[:1])
		_, slowest := c.intervals(c.plan.Read)
		if !k.OnChange {
			all = append(all, Starter{"A sensor gone quiet", "read " + written(k.Name) + " | warn if silent for " + lasting(max(30*sample.Second, 3*slowest))})
		}
	}
	for _, id := range cat.InUse() {
		if k := &cat.Kinds[id]; k.UsualMin < k.UsualMax {
			limits := measure{unit: unitOf(k.Unit)}.writeRange(k.UsualMin, "to", k.UsualMax)
			all = append(all, Starter{"Out of its usual range", "read " + written(k.Name) + " | warn if outside " + limits})
			break
		}
	}
	return slices.DeleteFunc(all, func(s Starter) bool { return v.Check(s.Text, nil).Outcome != OK })
}
