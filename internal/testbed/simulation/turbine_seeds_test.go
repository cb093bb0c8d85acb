package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/sample"
)

// The million seeds from firstOfTurbines on have edges that read turbines themselves: by OPC UA if the seed is even, and else by Modbus.
const firstOfTurbines = 925_000_000

const (
	nodeSheet     = "name,unit,hz,on change,node\nmeter,,10,,i=1\ndoor,,10,yes,i=2\nfan,,10,yes,i=3"
	opcuaLayout   = "farm,turbine,address\n1,1,opc.tcp://one\n1,2,opc.tcp://two\n1,3,opc.tcp://three"
	registerSheet = "name,unit,hz,on change,register,register type\nmeter,,10,,input 0,uint16\ndoor,,10,yes,input 1,uint16\nfan,,10,yes,input 2,uint16"
	modbusLayout  = "farm,turbine,address\n1,1,modbus://one\n1,2,modbus://two\n1,3,modbus://three"
)

var controllerSensors = []string{"meter", "door", "fan"}

// readRun is such a run. It has one fault at a time, so nothing may be missing but for when no edge could reach the turbines.
type readRun struct {
	*run
	controllers
	end     sample.Time
	outages sample.Spans // With the time that edges may take to connect again.
	// lastReads has the parts of those in which an edge still read the meter.
	lastReads sample.Spans
}

func TestEdgesReadTurbinesThroughFaults(t *testing.T) {
	// In the last five, the writer is refused the door, gets it again, or wakes from a short or a long pause.
	for _, seed := range []uint64{0, 1, 2, 3, 10_035, 10_007, 10_001, 10_027, 400_235} {
		t.Run(fmt.Sprint(firstOfTurbines+seed), func(t *testing.T) { playReading(t, firstOfTurbines+seed) })
	}
}

func playReading(t *testing.T, seed uint64) { playReadingWith(t, seed, func(*readRun) {}) }

// playReadingWith lets a story add steps of its own.
func playReadingWith(t *testing.T, seed uint64, before func(*readRun)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		run, finish := newRun(t, &script{seed: seed, hq: 1, farms: 1, turbines: 3})
		defer finish()
		r := &readRun{run: run, controllers: controllers{origin: run.origin}}
		if seed/1_000_000 == firstOfLastReads/1_000_000 {
			r.drawLastReads()
		} else {
			r.draw()
		}
		run.protocols = r.protocols
		r.build()
		r.commission()
		before(r)
		r.perform()
		r.checkAll()
		if !r.isRight() {
			t.Logf("the controllers: %+v", r.controllers)
		}
	})
}

func (r *readRun) draw() {
	d := &drawer{script: r.script, Rand: rand.New(rand.NewPCG(r.seed, 0))}
	upTo := func(most sample.Time) sample.Time { return sample.Time(d.Int64N(int64(most/milli))) * milli }
	r.edges = pick(d, 3, 3, 4)
	for range 4 {
		span := sample.Span{From: r.end + 15*second + upTo(second)}
		span.To = span.From + pick(d, 300*milli, second, 4*second, 9*second) + upTo(500*milli)
		opens := (span.From - second + upTo(span.Len()+second)) / scanEvery * scanEvery
		machine := 1 + d.IntN(r.edges)
		switch d.IntN(8) {
		case 0:
			r.controllers.troubles = append(r.controllers.troubles, trouble{unreachable, "", span})
			r.outages, opens = r.outages.Add(sample.Span{From: span.From - second, To: span.To + 6*second}), span.To/second*second+8*second
		case 1, 2, 3:
			r.controllers.troubles = append(r.controllers.troubles, trouble{pick(d, unreachable, slowAnswers, refusesDoor, hangs), fmt.Sprint("f1-edge-", machine), span})
		case 4:
			r.controllers.troubles = append(r.controllers.troubles, trouble{refusesDoor, fmt.Sprint("f1-edge-", machine), sample.Span{From: span.To, To: span.To + 15*second}})
			r.add(fault{kind: kill, at: span.From, length: span.Len(), farm: 1, machine: machine})
		default:
			r.add(fault{kind: pick(d, kill, powerOff, pause, isolate), at: span.From, length: span.Len(), farm: 1, machine: machine})
		}
		r.open, r.end = r.open.Add(sample.Span{From: opens, To: opens + pick(d, 300*milli, 2*second)}), span.To+12*second
	}
}

func (r *readRun) commission() {
	if r.seed%2 == 1 {
		r.importSheets(registerSheet, modbusLayout)
	} else {
		r.importSheets(nodeSheet, opcuaLayout)
	}
	r.addRules()
	r.sleepUntil(0)
	r.begun = true
}

func (r *readRun) importSheets(sensors, layout string) {
	hq := r.groups[0].api
	r.check(hq.WaitReady(r.ctx))
	_, err := hq.ImportCatalog(r.ctx, api.CatalogImport{Sensors: []byte(sensors), Layout: []byte(layout)})
	r.check(err)
	r.check(r.groups[1].api.WaitReady(r.ctx))
}

func (r *readRun) addRules() {
	for _, text := range []string{"read door | alert if above 0.5", "read meter | alert if silent for 3s"} {
		_, err := r.groups[0].api.AddRule(r.ctx, api.RuleRequest{Text: text, Confirm: true})
		r.check(err)
	}
}

func (r *readRun) checkAll() {
	r.sleepUntil(r.end + minute)
	r.checkAlerts()
	for sensor := range controllerSensors {
		r.checkRecord(sensor)
	}
}

func (r *readRun) checkAlerts() {
	alerts, err := r.groups[0].api.Alerts(r.ctx, client.AlertSearch{})
	r.check(err)
	openings := 0
	for _, a := range alerts {
		at := sample.Time(a.Time) - r.run.origin
		isOpening := func(open sample.Span) bool { return at > open.From-scanEvery && at <= open.From+second }
		switch {
		case a.Standing == api.Withdrawn, a.Rule == 2 && (at < 5*second || r.outages.Meets(sample.Span{From: at - 1, To: at})):
		case a.Rule == 1 && a.Standing == api.Confirmed && !a.Active && slices.ContainsFunc(r.open, isOpening):
			openings++
		default:
			r.Errorf("rule %d has an alert at %.3f s on turbine %d: %s, active: %v", a.Rule, at.Seconds(), a.Turbine, a.Standing, a.Active)
		}
	}
	if openings != r.turbines*len(r.open) {
		r.Errorf("%d alerts stand for %d openings", openings, r.turbines*len(r.open))
	}
}

// checkRecord holds a snapshot of the whole run against one sensor's true values.
func (r *readRun) checkRecord(sensor int) {
	hq, name, origin := r.groups[0].api, controllerSensors[sensor], r.run.origin
	asked := r.ask(0, api.SnapshotRequest{
		Turbines: []int{1, 2, 3}, Sensors: name, At: api.Time(origin + 12*second), BeforeSeconds: new(0.0), AfterSeconds: new((r.end - 12*second).Seconds()),
	})
	time.Sleep(20 * time.Second)
	picture, err := hq.Picture(r.ctx, asked.ID, 0)
	r.check(err)
	for _, m := range picture.Missing {
		span := spanOf(m.Span)
		if since := (sample.Span{From: span.From - origin, To: span.To - origin}); !r.outages.Covers(since) || sensor == meterSensor && r.lastReads.Meets(since) {
			r.Errorf("%v (%s) is missing from %.3f to %.3f s: %s", m.Stream, name, (span.From - origin).Seconds(), (span.To - origin).Seconds(), m.Detail)
		}
	}
	for _, u := range picture.Unsure {
		span := spanOf(u.Span)
		if r.lastReads == nil || u.Reason != "farm_restarted" || !r.outages.Covers(sample.Span{From: span.From - origin, To: span.To - origin}) {
			r.Errorf("the %s is unsure: %+v", name, u)
		}
	}
	download, err := hq.Download(r.ctx, client.SampleRequest{Alert: asked.ID})
	r.check(err)
	defer download.Close()
	count := 0
	r.check(download.Each(func(s *api.Sample) error {
		t, value := sample.Time(s.Time), float64(s.Value)
		// A poll comes just after its slot's start, and a change is dated by that.
		isNear := sensor != meterSensor && (value == r.value(sensor, t-scanEvery) || value == r.value(sensor, t+10*milli))
		if count++; value != r.value(sensor, t) && value != r.value(sensor, t+scanEvery) && !isNear {
			r.Errorf("%v (%s) is %v at %.3f s", s.Stream, name, value, (t - origin).Seconds())
		}
		return nil
	}))
	if due := int((r.end - 12*second - r.outages.Len()) / scanEvery); sensor == meterSensor && count < r.turbines*due || count == 0 {
		r.Errorf("the %s has %d samples", name, count)
	}
}
