package promise

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/record"
	"github.com/windsnap/windsnap/internal/testbed/sim"
	"github.com/windsnap/windsnap/internal/testbed/story"
)

// plantInFull is a full-length story whose faults strike on time.
func plantInFull(t *testing.T, name string) planted {
	p := plant(t, name)
	p.Story = must.Get(story.New(name, story.Options{Seed: 1, Turbines: 12}))
	p.Schedule(p.Start, p.Origin)
	for _, f := range p.Story.Faults {
		struck := record.Fault{Fault: f, Nodes: []string{"an edge"}, From: p.Time(f.At)}
		if f.For > 0 {
			struck.To = p.Time(f.At + f.For)
		}
		p.Faults = append(p.Faults, struck)
	}
	return p
}

// catchUp has every gateway log that it has caught up, at some time.
func (p planted) catchUp(at sample.Time) {
	line := sim.Record{Type: sim.Progress, At: p.Time(at), Farm: 1, Acknowledged: map[int]time.Time{}}
	for turbine := range p.Story.Turbines {
		line.Acknowledged[turbine+1] = line.At
	}
	p.Generators = map[string][]sim.Record{"f1-sim-1": {line}}
}

func (p planted) outages() []sim.Event {
	return slices.DeleteFunc(slices.Clone(p.Story.Events), func(e sim.Event) bool { return e.Type != sim.Outage })
}

func TestInStagesATurbinesAlertsAreDue30SecondsAfterItsOwnReturn(t *testing.T) {
	p := plantInFull(t, "stages")
	off := p.Story.Faults[0].At
	p.catchUp(off + 90*second)
	for _, e := range p.outages()[:3] {
		p.isDue(onLine, e.Turbine, off+10*second, off+e.For+30*second)
		p.isDue(onBatch, e.Turbine, off+e.For+5*second, off+e.For+30*second)
		p.isDue(onLine, e.Turbine, off+100*second, off+101*second)
	}
}

func TestAfterAnOverloadHeldAlertsAreDueIn90Seconds(t *testing.T) {
	p := plantInFull(t, "after-overload")
	outage, back := p.outages()[0], p.Story.Faults[0].At+4*sample.Minute
	p.catchUp(back + 30*second)
	p.isDue(onLine, 1, outage.At-5*second, outage.At-4*second)
	for _, at := range []sample.Time{outage.At + second, back - second, back + 25*second} {
		p.isDue(onLine, 1, at, back+90*second)
	}
	p.isDue(onLine, 1, back+35*second, back+36*second)
	p.isDueAtHQ(back-second, back+90*second+oneWay)
	p.isDueAtHQ(back+10*second, back+11*second+oneWay)
}

// The quorum is back after 35 s, and silence counts from 52 s at the latest. Only a gateway that is away for 70 s is then sure to be missed for 10.
func TestASilenceThatOutlastsABlackoutInStagesIsDue(t *testing.T) {
	p := plantInFull(t, "stages")
	p.Ended = p.Time(p.Story.Faults[0].At + 2*sample.Minute)
	p.Rules = []record.Rule{{Rule: api.Rule{ID: 1, Text: "read nacelle temp | alert if silent for 10s"}, InForce: p.Origin}}
	c := must.Get(newChecker(p.Run))
	if err := c.checkEpisodes(t.Context()); err != nil {
		t.Fatal(err)
	}
	found := fmt.Sprint(c.violations)
	for _, e := range p.outages() {
		if isMissed := strings.Contains(found, fmt.Sprintf("turbine%d.", e.Turbine)); isMissed != (e.For == 70*second) {
			t.Errorf("the silence of a turbine that is away for %v s is missed: %v", e.For.Seconds(), isMissed)
		}
	}
}
