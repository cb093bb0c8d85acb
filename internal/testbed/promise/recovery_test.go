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

// A lone alert on each of the site wiring's protocols, and one that looks back.
const (
	onLine   = "read nacelle temp | alert if above 70"
	onBatch  = "read gearbox vibration | alert if above 60"
	lookBack = "read nacelle temp | rolling mean 20s | alert if above 70"
)

// planted is a small story that was never played, with one alert whose times a test makes up. Those count from the origin.
type planted struct {
	*record.Run
	t *testing.T
}

func plant(t *testing.T, name string) planted {
	rec := must.Get(record.New(name, story.Options{Seed: 1, Small: true}))
	start := time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)
	rec.Schedule(start, start.Add(time.Minute))
	rec.Ended = rec.Time(sample.Hour)
	return planted{rec, t}
}

func (p planted) fault(what story.FaultType, machine int, from, to sample.Time, nodes ...string) {
	p.Faults = []record.Fault{{Fault: story.Fault{Type: what, Farm: 1, Machine: machine}, Nodes: nodes, From: p.Time(from), To: p.Time(to)}}
}

// show has the feeds show an alert, whose sample is the last of its batch: at the farm, and so much later at headquarters.
func (p planted) show(text string, turbine int, at, atFarm, onLink sample.Time) *checker {
	p.Rules, p.Feed = nil, nil
	c := must.Get(newChecker(p.Run))
	_, g := ruleOf(p.t, c, text)
	a := api.Alert{ID: "a", Rule: 1, Farm: 1, Key: api.Key{Turbine: turbine, Kind: g.kind, Sensor: 1}}
	a.Time = api.Time(c.model.Turbine(1, turbine).BatchEnd(sample.At(p.Time(at))))
	p.Rules = []record.Rule{{Rule: api.Rule{ID: 1, Text: text}, Class: story.Single, InForce: p.Start}}
	p.Feed = []record.Sighting{
		{Node: "f1-edge-2", Farm: 1, At: p.Time(atFarm), Event: api.Event{Alert: a}},
		{Node: "hq-1", At: p.Time(atFarm + onLink), Event: api.Event{Alert: a}},
	}
	return must.Get(newChecker(p.Run))
}

// isDue wants the checker to pass an alert that is shown by a time, and to catch one that is a fifth of a second later.
func (p planted) isDue(text string, turbine int, at, by sample.Time) {
	p.t.Helper()
	for _, late := range []sample.Time{0, 200 * sample.Millisecond} {
		p.wantLate(p.show(text, turbine, at, by+late, 0), late > 0, "was first shown")
	}
}

// isDueAtHQ is the same for an alert that its farm shows at once.
func (p planted) isDueAtHQ(at, by sample.Time) {
	p.t.Helper()
	for _, late := range []sample.Time{0, 200 * sample.Millisecond} {
		p.wantLate(p.show(onLine, 1, at, at, by+late-at), late > 0, "from its farm to headquarters")
	}
}

func (p planted) wantLate(c *checker, isLate bool, says string) {
	p.t.Helper()
	c.checkLatency(c.alerts[0])
	if found := fmt.Sprint(c.violations); strings.Contains(found, says) != isLate || len(c.violations) > 1 {
		p.t.Errorf("%v, shown at %v and %v: being late is %v, and the checker finds %s", c.alerts[0], p.Feed[0].At, p.Feed[1].At, isLate, found)
	}
}

const oneWay = 300 * sample.Millisecond

func TestAStarvedFarmsAlertsAreDueSevenSecondsAfterwards(t *testing.T) {
	p := plant(t, "starved")
	p.fault(story.Starve, 0, 60*second, 120*second, "f1-edge-1", "f1-edge-2", "f1-edge-3")
	p.isDue(onLine, 1, 59*second+500*sample.Millisecond, 60*second+500*sample.Millisecond)
	p.isDue(onLine, 1, 61*second, 127*second)
	p.isDue(onLine, 1, 125*second, 127*second)
	p.isDue(onLine, 1, 128*second, 129*second)
	p.isDueAtHQ(61*second, 127*second+oneWay)
	p.isDueAtHQ(128*second, 129*second+oneWay)
}

func TestASlowEdgeExcusesOnlyWhatADeadOneDoes(t *testing.T) {
	for _, what := range []story.FaultType{story.Crawl, story.Kill} {
		p := plant(t, "slow-edge")
		p.fault(what, story.Plain, 60*second, 90*second, "f1-edge-1")
		p.isDue(onLine, 1, 60*second, 62*second)
		p.isDue(onLine, 1, 70*second, 71*second)
		p.isDueAtHQ(60*second, 61*second+oneWay)
		p.fault(what, story.Leader, 60*second, 90*second, "f1-edge-1")
		p.isDueAtHQ(60*second, 64*second+oneWay)
		p.isDueAtHQ(70*second, 71*second+oneWay)
	}
}

// longOutage returns a turbine of each sort, and the outage. Each gateway logs that it has caught up 30 s after that.
func longOutage(p planted) (uncut, liveFirst, inOrder int, outage sample.Span) {
	var cut []int
	caughtUp := sim.Record{Type: sim.Progress, Farm: 1, Acknowledged: map[int]time.Time{}}
	for _, e := range p.Story.Events {
		if e.Type != sim.Outage {
			continue
		}
		cut, outage = append(cut, e.Turbine), sample.Span{From: e.At, To: e.At + e.For}
		if e.LiveFirst {
			liveFirst = e.Turbine
		} else {
			inOrder = e.Turbine
		}
		caughtUp.At, caughtUp.Acknowledged[e.Turbine] = p.Time(outage.To+30*second), p.Time(outage.To+29*second)
	}
	p.Generators = map[string][]sim.Record{"f1-sim-1": {caughtUp}}
	for uncut = 1; slices.Contains(cut, uncut); {
		uncut++
	}
	return uncut, liveFirst, inOrder, outage
}

func TestOnlyAnAlertThatWaitsForALongBacklogIsDueAMinuteLater(t *testing.T) {
	p := plant(t, "long-backlog")
	uncut, liveFirst, inOrder, outage := longOutage(p)
	back := outage.To
	for _, try := range []struct {
		rule    string
		turbine int
		at      sample.Time
		waits   bool
	}{
		{onLine, uncut, back - second, false},
		{onLine, inOrder, outage.From - 2*second, false},
		{onLine, inOrder, back - second, true},
		{onLine, inOrder, back + 25*second, true},
		{onLine, inOrder, back + 35*second, false},
		{onLine, liveFirst, back - second, true},
		{onLine, liveFirst, back + 15*second, false},
		{lookBack, liveFirst, back + 15*second, true},
		{lookBack, liveFirst, back + 28*second, false},
		{onBatch, liveFirst, back + 25*second, true},
	} {
		due := try.at + second
		if try.waits {
			due = back + 61*second
		}
		p.isDue(try.rule, try.turbine, try.at, due)
		if class := must.Get(SetApart(p.Run, nil))["a"].Class; (class == story.Live) == try.waits {
			t.Errorf("%+v is set apart as %q", try, class)
		}
	}

	p = plant(t, "backlog") // A short outage keeps its limit.
	short := p.Story.Events[len(p.Story.Events)-1]
	p.isDue(onLine, 1, short.At+second, short.At+short.For+11*second-1)
}

func TestOnlyWhatNeedsAGatewayThatWaitedIsHeld(t *testing.T) {
	const froze, left = 60 * second, 65 * second
	for _, try := range []struct {
		name           string
		rule           string
		turbine        int
		at, shown      sample.Time
		fault          story.FaultType
		twin           bool
		alert, picture bool
	}{
		{name: "its alert", rule: onLine, turbine: 1, at: 62 * second, shown: 66 * second, fault: story.Pause, alert: true},
		{name: "its picture", rule: onLine, turbine: 1, at: 32 * second, shown: 32 * second, fault: story.CutOff, picture: true},
		{name: "another turbine's", rule: onLine, turbine: 2, at: 62 * second, shown: 66 * second, fault: story.Pause},
		{name: "another gateway's", rule: onBatch, turbine: 1, at: 62 * second, shown: 66 * second, fault: story.Pause},
		{name: "after its leaving", rule: onLine, turbine: 1, at: 66 * second, shown: 67 * second, fault: story.Pause},
		{name: "shown before the freeze", rule: onLine, turbine: 1, at: 59500 * sample.Millisecond, shown: 59800 * sample.Millisecond, fault: story.Pause},
		{name: "beside a slow edge", rule: onLine, turbine: 1, at: 62 * second, shown: 66 * second, fault: story.Crawl},
		{name: "beside its twin", rule: onLine, turbine: 1, at: 62 * second, shown: 66 * second, fault: story.Pause, twin: true},
	} {
		p := plant(t, "dips")
		p.Story.Twin = try.twin
		p.fault(try.fault, story.Plain, froze, left+second, "f1-edge-1")
		p.Generators = map[string][]sim.Record{"f1-sim-1": {{Type: sim.Left, At: p.Time(left), Farm: 1, Turbine: 1, Gateway: 2, Edge: "its address", From: p.Time(froze - second)}}}
		c := p.show(try.rule, try.turbine, try.at, try.shown, 0)
		got := must.Get(SetApart(p.Run, map[string]string{"its address": "f1-edge-1"}))["a"]
		if got.AlertFreed.Equal(p.Time(left)) != try.alert || got.PictureFreed.Equal(p.Time(left)) != try.picture || (got.Class == story.Held) != (try.alert || try.picture) {
			t.Errorf("%s is set apart as %+v", try.name, got)
		}
		p.wantLate(c, try.shown > try.at+2*second, "was first shown") // Being held excuses nothing.
	}
}
