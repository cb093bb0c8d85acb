package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest/direct"
	"github.com/windsnap/windsnap/internal/sample"
)

// In the million seeds from firstOfBusyReaders on, each edge fails in turn, while edges and their OPC UA server are short of time.
// Some edge reads each turbine throughout, so no record may lack anything, even for a moment.
const firstOfBusyReaders = 931_000_000

// The counter has the time of each change. The sampled one has its value, with the time at which that is sampled for each client.
const busySheet = "name,unit,hz,on change,node\ncounter,,50,yes,i=1\nsampled,,50,yes,i=2\nticks,,10,,i=3\ndoor,,1,yes,i=4"

const busySampled, busyDoor = 1, 3 // Their places.

// busyRun is such a run. Its spans count from the origin.
type busyRun struct {
	*readRun
	// stalls are the times in which the server answers nobody, and deafTo those in which it answers one edge no more.
	stalls sample.Spans
	deafTo map[string]sample.Spans
}

func TestBusyEdgesReadTurbinesWithNoDoubt(t *testing.T) {
	for _, seed := range []uint64{0} {
		t.Run(fmt.Sprint(firstOfBusyReaders+seed), func(t *testing.T) { playBusyReaders(t, firstOfBusyReaders+seed) })
	}
}

func playBusyReaders(t *testing.T, seed uint64) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		run, finish := newRun(t, &script{seed: seed, hq: 1, farms: 1, edges: 3, turbines: 3})
		defer finish()
		r := &busyRun{readRun: &readRun{run: run, controllers: controllers{origin: run.origin}}, deafTo: map[string]sample.Spans{}}
		r.draw()
		run.protocols = func(edge string, p *process) map[string]direct.Protocol {
			return map[string]direct.Protocol{catalog.OPCUA: func(ctx context.Context, _ *direct.Device, line direct.Line) error {
				return r.publish(&fieldbus{controllers: &r.controllers, ctx: ctx, edge: edge, process: p}, line)
			}}
		}
		r.build()
		r.importSheets(busySheet, opcuaLayout)
		r.sleepUntil(0)
		r.begun = true
		r.perform()
		r.sleepUntil(r.end)
		r.checkCounts()
		r.sleepUntil(r.end + 30*second)
		r.checkCounts()
	})
}

func (r *busyRun) draw() {
	d := &drawer{script: r.script, Rand: rand.New(rand.NewPCG(r.seed, 0))}
	r.jitter, r.sync = pick(d, 0, 5*time.Millisecond, 30*time.Millisecond), pick(d, 0, 10*time.Millisecond, 80*time.Millisecond)
	r.end = 12 * second
	for _, machine := range d.Perm(r.edges) {
		f := fault{kind: pick(d, isolate, isolate, isolate, kill, pause), at: r.end + d.between(6*second, 8*second), length: d.between(2*second, 6*second), farm: 1, machine: 1 + machine}
		r.add(f)
		r.end = f.at + f.length + d.between(second, 7*second)
	}
	spans := func(every, longest sample.Time) (list sample.Spans) {
		for at := d.between(0, every); at < r.end; at += d.between(longest, 2*every) {
			list = list.Add(sample.Span{From: at, To: at + d.between(milli, longest)})
		}
		return list
	}
	r.stalls = spans(pick(d, 2*second, 10*second), pick(d, 100*milli, 500*milli, 1500*milli))
	for i := range r.edges {
		r.deafTo[fmt.Sprint("f1-edge-", i+1)] = spans(pick(d, 2*second, 10*second), pick(d, 100*milli, 500*milli, 1500*milli))
		for _, busy := range spans(10*second, pick(d, second, 10*second)) {
			waits := d.between(20*milli, 200*milli)
			r.at(busy.From, func() { r.groups[1].machines[i].processor.waits.Store(int64(waits)) })
			r.at(busy.To, func() { r.groups[1].machines[i].processor.waits.Store(0) })
		}
	}
}

// publish is a subscription whose backlogs come in parts. An answer waits for its edge's processor.
func (r *busyRun) publish(w *fieldbus, line direct.Line) error {
	machines := r.groups[1].machines
	processor := &machines[slices.IndexFunc(machines, func(m *machine) bool { return m.name == w.edge })].processor
	chans.Sleep(w.ctx, rand.N(500*time.Millisecond))
	// The server samples for this client at a phase of its own.
	phase := rand.N(20 * milli)
	var sent, counted sample.Time // The end of the last message, and its last count's time.
	for isFirst := true; chans.Sleep(w.ctx, time.Duration(scanEvery-sample.Now()%scanEvery+5*phase)%time.Duration(scanEvery)+1); isFirst = false {
		for r.stalls.Union(r.deafTo[w.edge]).Meets(sample.Span{From: r.now() - 1, To: r.now()}) {
			time.Sleep(5 * time.Millisecond)
		}
		m := direct.Message{Span: sample.Span{From: sent, To: sample.Now()}, Pace: 2 * scanEvery, Confirms: true}
		if isFirst {
			m.Span.From, counted = m.Span.To-1, m.Span.To-m.Span.To%scanEvery-scanEvery
		}
		for sensor := range int32(busyDoor) {
			for t := counted + scanEvery; isFirst && t <= m.Span.To || t+phase <= m.Span.To; t += scanEvery {
				one := direct.Reading{Sensor: sensor, Time: t, Value: float64(t / scanEvery % 100_000), Initial: isFirst}
				if sensor == busySampled {
					one.Time = min(t+phase, m.Span.To)
				}
				m.Readings = append(m.Readings, one)
			}
		}
		counted += sample.Time(len(m.Readings)/busyDoor) * scanEvery
		if isFirst {
			m.Readings[busySampled].Time = m.Span.To
			m.Readings = append(m.Readings, direct.Reading{Sensor: busyDoor, Time: r.run.origin - minute, Initial: true})
		}
		if processor.yield(); w.await() != nil {
			break
		}
		if sent = m.Span.To; m.Span.Len() > second {
			part, half := m, len(m.Readings)/2
			part.Readings, part.IsPart, part.Confirms, m.Readings = slices.Clone(m.Readings[:half]), true, false, m.Readings[half:]
			line.Deliver(part)
			processor.yield()
		}
		line.Deliver(m)
	}
	return w.await()
}

// checkCounts saves the whole run, and watches that record until it is complete.
func (r *busyRun) checkCounts() {
	hq, origin := r.groups[0].api, r.run.origin
	asked := r.ask(0, api.SnapshotRequest{Turbines: []int{1, 2, 3}, At: api.Time(origin + 12*second), BeforeSeconds: new(0.0), AfterSeconds: new((r.end - 12*second).Seconds())})
	for deadline, isSaved := r.now()+minute, false; !isSaved; time.Sleep(200 * time.Millisecond) {
		picture, _ := hq.Picture(r.ctx, asked.ID, 0)
		lacks := slices.DeleteFunc(picture.Missing, func(m api.Missing) bool { return strings.Contains(m.Reason, "not_arrived") })
		for _, m := range lacks {
			r.Errorf("at %.3f s, %v (%s) is missing from %.3f to %.3f s: %s", r.now().Seconds(), m.Stream, m.Name, (sample.Time(m.After) - origin).Seconds(), (sample.Time(m.Through) - origin).Seconds(), m.Detail)
		}
		if len(picture.Unsure) > 0 || r.now() > deadline {
			r.Errorf("at %.3f s, the record is %s, and unsure of %+v", r.now().Seconds(), picture.Alert.State, picture.Unsure)
		}
		if isSaved = picture.Alert.Saved != 0; !r.isRight() {
			return
		}
	}
	download, err := hq.Download(r.ctx, client.SampleRequest{Alert: asked.ID})
	r.check(err)
	defer download.Close()
	last := map[api.Stream]api.Sample{}
	r.check(download.Each(func(s *api.Sample) error {
		if s.Quality != 0 {
			return nil
		}
		if before, has := last[s.Stream]; has && s.Value != before.Value+1 {
			r.Errorf("at %.3f s, %v has %v at %.3f s, after %v at %.3f s", r.now().Seconds(), s.Stream, s.Value, (sample.Time(s.Time) - origin).Seconds(), before.Value, (sample.Time(before.Time) - origin).Seconds())
		}
		last[s.Stream] = *s
		return nil
	}))
	if len(last) < r.turbines*busyDoor {
		r.Errorf("%d streams have samples", len(last))
	}
}
