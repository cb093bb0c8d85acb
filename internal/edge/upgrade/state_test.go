package upgrade

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/upgrade/oldstate"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestAWaitThatTheUpgradeBeginsAgainIsDeclared(t *testing.T) {
	const stop = 1000 * sample.Second
	old := oldstate.New(1)
	old.Config = edgetest.ConfigOf(1, catalog.Reference(1, 1), "read nacelle temp | alert if above 70 for 80s", "read nacelle temp | alert if above 70")
	old.Catalogs[old.Config.Catalog.Version] = old.Config.Catalog
	for id := 1; id <= 2; id++ {
		old.Rules[id], old.Lines[id] = &old.Config.Rules[id-1], &oldstate.Line{}
		old.Watches[id] = &oldstate.Watch{ID: id, Line: id, Span: sample.Span{From: 1, To: sample.Forever}, Waivers: map[int]oldstate.Waiver{1: {Through: stop}}}
	}
	lines := (&firstLedger{Old: old}).converted().Lines
	if !slices.Equal(lines[1].Unjudged, sample.Spans{{From: stop, To: stop + 80*sample.Second}}) || len(lines[2].Unjudged) > 0 {
		t.Errorf("unjudged: %v and %v", lines[1].Unjudged, lines[2].Unjudged)
	}
}

func TestAnEpisodeMayEndWithoutATurbineThatWasAddedDuringIt(t *testing.T) {
	old := oldstate.New(1)
	for id := 1; id <= 2; id++ { // The second version has a second turbine.
		cat := catalog.Reference(1, id)
		cat.Version = id
		old.Config = edgetest.ConfigOf(id, cat, "read nacelle temp | group by farm | take highest | alert if above 70")
		old.Catalogs[id], old.Rules[id] = cat, &old.Config.Rules[0]
		old.Watches[id] = &oldstate.Watch{ID: id, Line: 1, Span: sample.Span{From: sample.Time(id), To: sample.Forever}}
	}
	active := &oldstate.Alert{Alert: records.Alert{Farm: 1, Rule: 1, Severity: plan.Alert, Time: 2}, Watch: 1}
	id := active.ID()
	old.Alerts[id], old.Order = active, []records.AlertID{id}
	old.Lines[1] = &oldstate.Line{Episodes: map[plan.Key]oldstate.Episode{{}: {Severity: plan.Alert, Alerts: old.Order}}}
	if missing := (&firstLedger{Old: old}).converted().Alerts[id].Missing; !slices.Equal(missing, []byte{0b10}) {
		t.Errorf("it may end without %b", missing)
	}
}
