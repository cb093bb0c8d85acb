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
		part := c.Wants[0].Part
		part.Span.To -= sample.Time(id) // Each sensor has its own times.
		outdated[id] = state.Outdated{Edition: lateEdition, Parts: []plan.Part{part}}
	}
	d := drive(sample.Minute, nil)
	d.setCuts(d.now, []*cut.Cut{c}, groups)
	d.setOutdated(outdated, groups)
	for turbine := 1; turbine < turbines; turbine++ {
		d.saved(&records.Piece{Group: sample.Group{Turbine: turbine}, Span: lateSpan}, lateEdition)
	}
	if done := d.updated(); len(done) > 0 || len(d.debts) > 2 {
		t.Errorf("without the last turbine, %d alerts are up to date, and each answer has %d debts to look at", len(done), len(d.debts))
	}
	d.saved(&records.Piece{Group: sample.Group{Turbine: turbines}, Span: lateSpan}, lateEdition)
	if done := d.updated(); len(done) != alerts || listed > 2*(alerts+turbines) {
		t.Errorf("%d alerts are up to date, after listing %d groups", len(done), listed)
	}
}

// A lone alert's window adjoins a storm's. Its cut has been shipped and forgotten before the storm's has crossed.
func TestAStormOwesNothingOfANeighbourThatHasBeenForgotten(t *testing.T) {
	groups := func(p *plan.Part) (list []sample.Group) {
		for _, turbine := range p.Turbines {
			list = append(list, sample.Group{Turbine: turbine})
		}
		return list
	}
	storm, lone := reopened(true), reopened(true)
	own := sample.Span{From: lateSpan.From, To: widened(lateSpan).To + cut.HeavySlack/2}
	after := sample.Span{From: own.To, To: own.To + sample.Second}
	storm.Wants[0].Turbines, storm.Wants[0].Span = []int{1, 2}, own
	lone.ID, lone.Wants[0].Turbines, lone.Wants[0].Span = "lone", []int{2}, after
	d := drive(sample.Hour, nil)
	d.setCuts(d.now, []*cut.Cut{storm, lone}, groups)
	d.setOutdated(map[records.AlertID]state.Outdated{1: {Edition: lateEdition, Parts: []plan.Part{storm.Wants[0].Part}}}, groups)
	d.forget(wanted(nil, d.now)) // As if those cuts had come since it was worked out.

	d.saved(&records.Piece{Group: sample.Group{Turbine: 2}, Span: after}, lateEdition)
	d.setCuts(d.now, []*cut.Cut{storm}, groups)
	d.forget(wanted([]*cut.Cut{storm}, d.now))
	for turbine := 1; turbine <= 2; turbine++ {
		if len(d.updated()) > 0 {
			t.Fatalf("it is up to date without turbine %d", turbine)
		}
		d.saved(&records.Piece{Group: sample.Group{Turbine: turbine}, Span: own}, lateEdition)
	}
	if len(d.updated()) != 1 {
		t.Error("it waits for a span that nobody will send")
	}
}
