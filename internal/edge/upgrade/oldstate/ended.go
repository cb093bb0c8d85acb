package oldstate

import (
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/upgrade/level3"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	// reportedWithin is how long a live edge may take to commit what it showed while it was away.
	reportedWithin = sample.Minute
	// keptEnded bounds the ended watches that wait for an edge that stays away. The oldest go first.
	keptEnded = 5000
)

// Ended is what is left of a watch that has judged all its samples.
type Ended struct {
	_        struct{} `cbor:",toarray"`
	Span     sample.Span
	DataFrom sample.Time
	At       sample.Time
}

// retire ends a watch. An edge that is cut off may have shown an alert under it.
func (a *applier) retire(w *Watch) {
	if a.Ended == nil {
		a.Ended = map[int]Ended{}
	}
	a.Ended[w.ID] = Ended{Span: w.Span, DataFrom: w.DataFrom, At: a.now}
	delete(a.Watches, w.ID)
}

// revive puts an ended watch back to work, until it has sealed an alert that was shown under it.
func (a *applier) revive(e *Event) {
	rule, w := a.Rules[e.Watch], a.Watches[e.Watch]
	if ended, ok := a.Ended[e.Watch]; ok {
		a.LastWatch++
		w = &Watch{ID: e.Watch, Span: ended.Span, Line: a.LastWatch, DataFrom: ended.DataFrom, Waivers: map[int]Waiver{}}
		a.Watches[w.ID], a.Lines[w.Line] = w, &Line{Episodes: map[plan.Key]Episode{}}
		delete(a.Ended, w.ID)
	}
	if w != nil && !w.covers(e.Key) {
		slot := e.Key.Turbine
		if rule.Plan.AcrossTurbines() {
			slot = 0
		}
		w.Waivers[slot] = Waiver{Watch: w.ID, Turbine: slot, Through: w.Span.To}
	}
}

func (a *applier) forgetEnded() {
	settled := a.now - reportedWithin
	away := func(m level3.Member) bool { return m.Role != level3.Live || m.Since > settled }
	if !slices.ContainsFunc(slices.Collect(maps.Values(a.View.Edges)), away) {
		maps.DeleteFunc(a.Ended, func(_ int, e Ended) bool { return e.At < settled })
	}
	for _, id := range slices.Sorted(maps.Keys(a.Ended))[:max(0, len(a.Ended)-keptEnded)] {
		delete(a.Ended, id)
	}
}
