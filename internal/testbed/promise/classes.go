package promise

import (
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/record"
	"github.com/windsnap/windsnap/internal/testbed/sim"
	"github.com/windsnap/windsnap/internal/testbed/story"
)

// Apart is a lone alert whose figures are given in another class. No check goes by that.
type Apart struct {
	Class story.Class
	// For a held one, these say when the last gateway that its alert or its picture needed left a frozen edge. Either may be zero.
	AlertFreed, PictureFreed time.Time
}

// SetApart returns, by id, the lone alerts that are live or held. edgeAt has the edges' names, by the addresses that field gateways dial.
func SetApart(rec *record.Run, edgeAt map[string]string) (map[string]Apart, error) {
	waits := gatewayWaits(rec, edgeAt)
	if len(waits) == 0 && rec.Story.BacklogWithin == 0 {
		return nil, nil
	}
	c, err := newChecker(rec)
	if err != nil {
		return nil, err
	}
	apart := map[string]Apart{}
	for _, a := range c.alerts {
		if a.Class != story.Single {
			continue
		}
		var saved []group
		for g := range c.spread(c.scope(a)) {
			saved = append(saved, g)
		}
		held := Apart{story.Held, c.freed(waits, c.inputs(a), a.time(), a.AtFarm), c.freed(waits, saved, a.window().To, a.Complete)}
		switch {
		case !held.AlertFreed.IsZero() || !held.PictureFreed.IsZero():
			apart[a.ID] = held
		case rec.Story.BacklogWithin > 0 && c.awaitedReturn(a) == 0:
			apart[a.ID] = Apart{Class: story.Live}
		}
	}
	return apart, nil
}

// wait is a field gateway's wait for an edge that was frozen or cut off.
type wait struct {
	// owed ends when it left. It begins a batch early, since only the next sample shows that none is missing.
	owed  sample.Span
	froze time.Time
}

// gatewayWaits reads them from the gateways' own logs. A gateway that sends to two edges never waits.
func gatewayWaits(rec *record.Run, edgeAt map[string]string) map[gateway][]wait {
	waits := map[gateway][]wait{}
	for _, log := range rec.Generators {
		for _, line := range log {
			if line.Type != sim.Left || rec.Story.Twin {
				continue
			}
			for _, f := range rec.Faults {
				if (f.Type == story.Pause || f.Type == story.CutOff) && slices.Contains(f.Nodes, edgeAt[line.Edge]) && lasted(f).Has(sample.At(line.At)) {
					g := gateway{line.Farm, line.Turbine, line.Gateway}
					waits[g] = append(waits[g], wait{sample.Span{From: sample.At(line.From) - sim.BatchEvery, To: sample.At(line.At)}, f.From})
				}
			}
		}
	}
	return waits
}

// freed returns when the last gateway left that still owed some groups' samples of an instant. What was shown before the edge froze waited for none.
func (c *checker) freed(waits map[gateway][]wait, groups []group, needed sample.Time, shown time.Time) (last time.Time) {
	for _, g := range groups {
		for _, w := range waits[c.gatewayOf(g)] {
			if left := w.owed.To.UTC(); w.owed.Has(needed) && (shown.IsZero() || shown.After(w.froze)) && left.After(last) {
				last = left
			}
		}
	}
	return last
}
