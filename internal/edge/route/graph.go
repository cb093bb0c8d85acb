package route

import (
	"fmt"
	"hash/fnv"
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
)

// StageID names one turbine's instance of a prefix. It is also the key of that one's channel.
type StageID struct {
	_       struct{} `cbor:",toarray"`
	Prefix  stage.PrefixID
	Turbine int
}

// Stage is where a prefix runs for one turbine, for all the rules that have it.
type Stage struct {
	Prefix *stage.Prefix
	Inputs []sample.Group
	// Edge is the primary of the sensors that it reads.
	Edge string
	// Sources differs whenever another process is the primary of one of its inputs.
	Sources uint64
	// Readers lists the edges whose tasks follow its outputs as they come.
	Readers []string
	// Reach is how far before an alert's window any of its rules saves its outputs.
	Reach sample.Time
}

// placePrefix adds the stages of a rule that is split. reader is the edge of its merging task, or ""
// if that has judged all its time. It may still be asked to judge some again.
func (t *Table) placePrefix(c *plan.Condition, prefix *stage.Prefix, reader string) {
	for _, turbine := range c.Watched(prefix.Catalog, t.Farm) {
		id := StageID{Prefix: prefix.ID, Turbine: turbine}
		if t.Stages[id] == nil {
			t.Stages[id] = t.newStage(prefix, turbine)
		}
		placed := t.Stages[id]
		placed.Reach = max(placed.Reach, -stage.Span(c, 0, sample.Span{}).From)
		if reader == "" {
			continue
		}
		if !slices.Contains(placed.Readers, reader) {
			placed.Readers = append(placed.Readers, reader)
		}
		raw := plan.Part{Farm: t.Farm, Turbines: []int{turbine}, Kinds: prefix.RawKinds(c, len(c.Steps))}
		t.addReader(raw.Groups(prefix.Catalog), reader, true)
		t.addReader(placed.Inputs, placed.Edge, true)
	}
}

func (t *Table) newStage(prefix *stage.Prefix, turbine int) *Stage {
	placed := &Stage{Prefix: prefix, Inputs: prefix.Causes(turbine, len(prefix.Steps))}
	var sources []byte
	for _, g := range placed.Inputs {
		lane := t.LaneOf(g)
		sources = fmt.Appendln(sources, lane.Primary, lane.Tenure.Boot)
		read := slices.ContainsFunc(prefix.Read, func(s plan.Sensors) bool { return s.Kind == g.Kind })
		if read && placed.Edge == "" {
			placed.Edge = lane.Primary
		}
	}
	hash := fnv.New64a()
	_, _ = hash.Write(sources) // It never fails.
	placed.Sources = hash.Sum64()
	return placed
}

// addReader has an edge read those of some groups whose source stages are here.
func (t *Table) addReader(groups []sample.Group, edge string, onTheClock bool) {
	for _, g := range groups {
		if t.LaneOf(g).Primary != t.Self {
			continue
		}
		if !slices.Contains(t.Readers[g], edge) {
			t.Readers[g] = append(t.Readers[g], edge)
		}
		if onTheClock {
			t.OnTheClock[g] = true
		} else {
			t.Patient[g] = true
		}
	}
}
