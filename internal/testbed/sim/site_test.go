package sim

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
)

func siteTurbine(start sample.Time, script ...Event) *Turbine {
	model := must.Get(New(7, Site.Declare(Fleet(7, 1, 1, false)), script...))
	model.Wire(Site, start)
	return model.Turbine(1, 1)
}

func TestEachSensorOfASiteHasItsOwnTimes(t *testing.T) {
	const start = 1_800_000_000 * sample.Second
	turbine := siteTurbine(start)
	for _, id := range turbine.Kinds() {
		kind, step := &turbine.model.cat.Kinds[id], turbine.Step(id)
		if kind.OnChange {
			continue
		}
		protocol := Site.Protocol(kind.Component)
		firsts, uneven := map[sample.Time]bool{}, false
		for sensor := range kind.Count {
			points := turbine.Points(id, sensor, sample.Span{From: start, To: start + 2*sample.Second})
			firsts[points[0].Time] = true
			for i, p := range points {
				off := p.Time - points[0].Time - sample.Time(i)*step
				uneven = uneven || off != 0
				if max(off, -off) > 2*Jitter || protocol == Sparkplug && p.Time%sample.Millisecond != 0 {
					t.Fatalf("%s: sample %d is at %d, %d ns from its step", kind.SensorName(sensor), i, p.Time, off)
				}
			}
		}
		if uneven != (protocol == Line) || 2*len(firsts) < min(kind.Count, 10) {
			t.Errorf("%s, on %s: jitter is %v, and its %d sensors have %d phases", kind.Name, protocol, uneven, kind.Count, len(firsts))
		}
	}
}

func TestASwitchReportsAtEachStartAndOnChange(t *testing.T) {
	const start, second = 1_800_000_000 * sample.Second, sample.Second
	turbine := siteTurbine(start,
		Event{Type: Step, Farm: 1, Kind: "stop command", Value: 1, At: start + 2*second, For: second},
		Event{Type: Reboot, Farm: 1, At: start + 5*second, For: second})
	kind := turbine.model.cat.Names().Find("stop command")[0].Kind
	var got [][2]int
	for _, p := range turbine.Points(kind, 0, sample.Span{From: start, To: start + 10*second}) {
		got = append(got, [2]int{int((p.Time - start) / second), int(p.Value)})
	}
	if want := [][2]int{{0, 0}, {2, 1}, {3, 0}, {6, 0}}; !slices.Equal(got, want) {
		t.Errorf("seconds and values %v, want %v", got, want)
	}
}

// fakeEdge takes messages until a time, and then fails.
type fakeEdge struct {
	until sample.Time
	grace time.Duration // How long a message is in doubt.
	mu    sync.Mutex
	got   sample.Spans
}

func (e *fakeEdge) send(_ context.Context, m message) (int, error) {
	if sample.Now() > e.until {
		return 0, errors.New("down")
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.got = e.got.Add(m.Span)
	return 1, nil
}

func (e *fakeEdge) taken(delivered sample.Time) sample.Time { return delivered - sample.Time(e.grace) }

func (e *fakeEdge) close() {}

func TestAFieldGatewaySendsAgainWhatWasNotTaken(t *testing.T) {
	for _, grace := range []time.Duration{0, takenAfter} {
		synctest.Test(t, func(t *testing.T) {
			start := sample.Now()
			failure, end := start+3*sample.Second, start+5*sample.Second
			edges := map[string]*fakeEdge{"first": {until: failure, grace: grace}, "second": {until: sample.Forever, grace: grace}}
			connect := func(_ context.Context, _ *gateway, addr, _ string) (connection, error) { return edges[addr], nil }
			outlet := openField(t.Context(), newGateway(&Gateways{}, siteTurbine(start), 1), []string{"first", "second"}, connect)
			for at := start; at < end; at += BatchEvery {
				time.Sleep(time.Duration(BatchEvery))
				must.Do(outlet.send(sample.Span{From: at, To: at + BatchEvery}))
			}
			outlet.close(t.Context())

			if want := (sample.Spans{{From: failure - sample.Time(grace), To: end}}); !slices.Equal(edges["second"].got, want) {
				t.Errorf("with a grace of %v, the second edge got %v, want %v", grace, edges["second"].got, want)
			}
			if taken := sample.At(outlet.status().acknowledged); taken != end-sample.Time(grace) {
				t.Errorf("with a grace of %v, all up to %d ns before the end counts as taken", grace, end-taken)
			}
		})
	}
}
