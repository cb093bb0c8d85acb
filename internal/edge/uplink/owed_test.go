package uplink

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/cut"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Every alert of a storm needs the whole farm, and all of that has had late samples.
func TestAStormsAlertsDoNotEachWalkTheFarmsLateSpans(t *testing.T) {
	const alerts, turbines = 200, 90
	listed := 0
	groups := func(p *plan.Part) (list []sample.Group) {
		for _, turbine := range p.Turbines {
			list = append(list, sample.Group{Turbine: turbine})
		}
		listed += len(list)
		return list
	}
	c, outdated := reopened(true), map[records.AlertID]state.Outdated{}
	for turbine := 2; turbine <= turbines; turbine++ {
		c.Wants[0].Turbines = append(c.Wants[0].Turbines, turbine)
	}
	for id := range records.AlertID(alerts) {
		outdated[id] = state.Outdated{Edition: lateEdition, Parts: []plan.Part{c.Wants[0].Part}}
	}
	d := drive(sample.Minute, nil)
	d.setCuts(d.now, []*cut.Cut{c}, groups)
	d.setOutdated(outdated, groups)
	for turbine := 1; turbine < turbines; turbine++ {
		d.saved(&records.Piece{Group: sample.Group{Turbine: turbine}, Span: lateSpan}, lateEdition)
	}
	if done := d.updated(); len(done) > 0 {
		t.Errorf("%d alerts are up to date without the last turbine", len(done))
	}
	d.saved(&records.Piece{Group: sample.Group{Turbine: turbines}, Span: lateSpan}, lateEdition)
	if done := d.updated(); len(done) != alerts || listed > 2*(alerts+turbines) {
		t.Errorf("%d alerts are up to date, after listing %d groups", len(done), listed)
	}
}
