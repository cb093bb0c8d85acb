package simulation

import (
	"fmt"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// A script with switchings gives each turbine a sensor that reports on change, with a gateway
// of its own that never fails. Its value and sequence number both count its changes.
const switchName = "tap position"

var savesSwitch = rule{"saves the switch", "read gearbox bearing temp 1 | alert if below -20 | snapshot tap position",
	sim.Event{Type: sim.Step, Kind: "gearbox bearing temp", Sensor: 1, Value: -30, For: second}}

// switchKind follows the reference kinds.
func (r *run) switchKind() int { return len(r.model.Catalog().Kinds) }

// wholeCatalog is the catalogue that headquarters is given.
func (s *script) wholeCatalog() *catalog.Catalog {
	cat := s.catalog()
	if s.switchings != nil {
		id := sample.KindID(len(cat.Kinds))
		cat.Kinds = append(cat.Kinds, catalog.Kind{ID: id, Name: switchName, Component: "tap", Count: 1, Hz: 1, Max: 1000, OnChange: true})
		cat.Models[0].Kinds = append(cat.Models[0].Kinds, id)
	}
	return cat
}

// changes returns the times of the switch's samples.
func (r *run) changes() []sample.Time {
	times := []sample.Time{r.dataFrom + milli}
	for _, at := range slices.Compact(slices.Sorted(slices.Values(r.switchings))) {
		if r.origin+at > times[0] {
			times = append(times, r.origin+at)
		}
	}
	return times
}

// startSwitch takes the options of the turbine's main gateway, and returns that one's components.
func (r *run) startSwitch(options client.PublishOptions, turbine int) (others []string) {
	options.Turbine, options.Incarnation, options.Components = turbine, 1, []string{"tap"}
	r.work.Go(func() {
		if err := r.sendSwitch(options); err != nil && r.ctx.Err() == nil {
			r.Error(err)
		}
	})
	return components
}

func (r *run) sendSwitch(options client.PublishOptions) error {
	p, err := client.Publish(r.ctx, options)
	if err != nil {
		return err
	}
	defer p.Close(r.ctx)
	sensor, err := p.Sensors(switchName)
	changes, next := r.changes(), 0
	for through := r.dataFrom + sim.BatchEvery; err == nil && r.ctx.Err() == nil; through += sim.BatchEvery {
		r.sleepUntil(through - r.origin)
		for ; err == nil && next < len(changes) && changes[next] <= through; next++ {
			err = p.Add(sensor, changes[next].UTC(), float64(next))
		}
		if err == nil {
			err = p.Flush(through.UTC())
		}
	}
	return err
}

// isSwitching reports whether a sample of the switch is one that it sent.
func (r *run) isSwitching(s *api.Sample) bool {
	changes := r.changes()
	return s.Seq < uint64(len(changes)) && s.Source == int64(changes[s.Seq]) && float64(s.Value) == float64(s.Seq)
}

// eachSwitching visits the switch's changes in a window, and the last before it.
func (r *run) eachSwitching(stream api.Stream, window sample.Span, visit func(key numbered, at, within sample.Time, sent bool)) {
	changes := r.changes()
	for i, at := range changes {
		if at <= window.To && (i+1 == len(changes) || changes[i+1] > window.From) {
			visit(numbered{stream, 1, uint64(i)}, max(at, window.From), 0, true)
		}
	}
}

func TestValueFromBeforeTheWindow(t *testing.T) {
	for name, c := range map[string]struct {
		at     sample.Time
		faults []fault
	}{
		"seconds old":         {at: 10 * second},
		"minutes old":         {at: 3 * minute},
		"after a failover":    {minute, []fault{{kind: powerOff, at: 29 * second, length: never, farm: 1, machine: leader}}},
		"after a blackout":    {minute, []fault{{kind: blackout, at: 25 * second, length: 10 * second, farm: 1}}},
		"of a rule that lags": {minute, []fault{{kind: stallRule, at: minute - 100*milli, length: 8 * second, farm: 1}}},
		"of a stalled rule":   {minute, []fault{{kind: stallRule, at: minute - 100*milli, length: 150 * second, farm: 1}}},
	} {
		for _, changesAfter := range []sample.Time{110 * milli, 20 * second} {
			t.Run(fmt.Sprint(name, ", changed after ", changesAfter.Seconds()), func(t *testing.T) {
				s := small(savesSwitch)
				s.trip(savesSwitch, 1, 0, c.at)
				s.switchings = []sample.Time{-40*second - 500*milli, c.at - plan.Before + changesAfter}
				s.add(c.faults...)
				play(t, s, nil, allComplete)
			})
		}
	}
}
