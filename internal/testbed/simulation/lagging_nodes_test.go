package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest/direct"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// The million seeds from firstOfLaggingNodes on have the faults of those from firstOfTurbines, and an OPC UA node whose changes are published seconds late.
const firstOfLaggingNodes = 927_000_000

func TestALateChangeTakesBackTheSamplesThatItOvertakes(t *testing.T) {
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(firstOfLaggingNodes+seed), func(t *testing.T) { playLaggingNode(t, firstOfLaggingNodes+seed) })
	}
}

// laggingRun has the spare sensor as that node. Its connections never learn its lag, so every change overtakes some samples.
type laggingRun struct {
	*readRun
	lag sample.Time
	hot sample.Spans
}

func playLaggingNode(t *testing.T, seed uint64) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		run, finish := newRun(t, &script{seed: seed, hq: 1, farms: 1, turbines: 3})
		defer finish()
		r := &laggingRun{readRun: &readRun{run: run, controllers: controllers{origin: run.origin}}}
		r.draw()
		r.lag = sample.Time(500+rand.New(rand.NewPCG(seed, 1)).IntN(5000)) * milli
		for _, open := range r.open {
			r.hot = r.hot.Add(sample.Span{From: open.From - r.lag, To: open.From + 9*second - r.lag/2})
		}
		for _, outage := range r.outages { // That change is published while no edge is connected.
			r.hot = r.hot.Add(sample.Span{From: outage.From + 1200*milli - r.lag, To: outage.To + 3*second})
		}
		for i := len(r.hot) - 1; i > 0; i-- { // An alert goes on through a short return.
			if r.hot[i].From-r.hot[i-1].To < 12*second {
				r.hot = r.hot.Add(r.hot[i].Hull(r.hot[i-1]))
			}
		}
		run.protocols = func(edge string, p *process) map[string]direct.Protocol {
			return map[string]direct.Protocol{catalog.OPCUA: func(ctx context.Context, d *direct.Device, line direct.Line) error {
				return r.protocols(edge, p)[catalog.OPCUA](ctx, d, &laggingLine{Line: line, run: r})
			}}
		}
		r.build()
		r.importSheets(nodeSheet+"\n"+spareName+",,1,,i=4", opcuaLayout)
		_, err := r.groups[0].api.AddRule(r.ctx, api.RuleRequest{Text: "read spare | alert if above 95 for 5s", Confirm: true})
		r.check(err)
		r.sleepUntil(0)
		r.begun = true
		r.perform()
		r.sleepUntil(r.end + 2*minute)
		r.checkHolds()
		r.checkValues()
		if !r.isRight() {
			t.Logf("the lag is %v s, the hot times are %v, and the controllers %+v", r.lag.Seconds(), r.hot, r.controllers)
		}
	})
}

// lastChange returns the node's last by some time.
func (r *laggingRun) lastChange(t sample.Time) direct.Reading {
	origin := r.run.origin
	last := direct.Reading{Sensor: int32(len(controllerSensors)), Time: origin - sample.Hour, Value: 60}
	for _, hot := range r.hot {
		if t >= origin+hot.To {
			last.Time = origin + hot.To
		} else if t >= origin+hot.From {
			last.Time, last.Value = origin+hot.From, 120
		}
	}
	return last
}

// laggingLine puts that node's readings in a connection's messages.
type laggingLine struct {
	direct.Line
	run     *laggingRun
	last    direct.Reading
	reached sample.Time
}

func (l *laggingLine) Deliver(m direct.Message) {
	change := l.run.lastChange(m.Span.To - l.run.lag)
	m.Readings = slices.DeleteFunc(m.Readings, func(r direct.Reading) bool { return r.Sensor == change.Sensor })
	m.Unread = ""
	if change != l.last {
		first := change
		if l.reached, first.Initial = change.Time, l.last.Time == 0; first.Initial {
			l.reached = max(change.Time, m.Span.To-second)
		}
		l.last, m.Readings = change, append(m.Readings, first)
	}
	for made := change; l.reached+second <= m.Span.To; m.Readings = append(m.Readings, made) {
		l.reached += second
		made.Time, made.Age = l.reached, series.AgeOf(l.reached-change.Time)
	}
	l.Line.Deliver(m)
}

func (r *laggingRun) checkHolds() {
	alerts, err := r.groups[0].api.Alerts(r.ctx, client.AlertSearch{})
	r.check(err)
	alerts = slices.DeleteFunc(alerts, func(a api.Alert) bool { return a.Standing == api.Withdrawn })
	for _, a := range alerts {
		at := sample.Time(a.Time) - r.run.origin
		isDue := func(hot sample.Span) bool {
			return hot.Has(at) && at >= hot.From+5*second && (at <= hot.From+6*second || r.outages.Meets(hot))
		}
		if a.Standing != api.Confirmed || a.Active || !slices.ContainsFunc(r.hot, isDue) {
			r.Errorf("turbine %d has an alert at %.3f s: %s, active: %v", a.Turbine, at.Seconds(), a.Standing, a.Active)
		}
	}
	if len(alerts) != r.turbines*len(r.hot) {
		r.Errorf("%d alerts stand for %d hot times", len(alerts), r.turbines*len(r.hot))
	}
}

func (r *laggingRun) checkValues() {
	origin := r.run.origin
	asked := r.ask(0, api.SnapshotRequest{
		Turbines: []int{1, 2, 3}, Sensors: spareName, At: api.Time(origin + 5*second), BeforeSeconds: new(0.0), AfterSeconds: new((r.end - 5*second).Seconds()),
	})
	time.Sleep(20 * time.Second)
	download, err := r.groups[0].api.Download(r.ctx, client.SampleRequest{Alert: asked.ID})
	r.check(err)
	defer download.Close()
	count := 0
	r.check(download.Each(func(s *api.Sample) error {
		if count++; float64(s.Value) != r.lastChange(sample.Time(s.Time)).Value {
			r.Errorf("%v is %v at %.3f s", s.Stream, s.Value, (sample.Time(s.Time) - origin).Seconds())
		}
		return nil
	}))
	if due := int((r.end - 5*second - r.outages.Len() - sample.Time(len(r.outages))*r.lag) / second); count < r.turbines*(due-len(r.hot)) {
		r.Errorf("the node has %d samples in %d s", count, due)
	}
}
