// Package sim stands in for turbines: it makes their signals and sends them to a farm.
//
// A sample is a pure function of the seed, the farm, the turbine, the sensor, the
// true time and the script. So a checker that builds the same Model can regenerate
// any window of what was sent, in any order. In normal running every reference rule
// stays quiet. The signals are frozen: a test holds their checksum.
package sim

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

// BatchEvery is how often a gateway sends.
const BatchEvery = 100 * sample.Millisecond

// Model is the signals of a whole fleet. It is safe for concurrent use.
type Model struct {
	cat      *catalog.Catalog
	profiles []profile // By kind.
	turbines map[[2]int]*Turbine
	adding   sync.Mutex

	wiring Wiring
	start  sample.Time
}

// New returns the model of a fleet, with a script of events.
func New(seed uint64, cat *catalog.Catalog, script ...Event) (*Model, error) {
	m := &Model{cat: cat, turbines: map[[2]int]*Turbine{}}
	for i := range cat.Kinds {
		m.profiles = append(m.profiles, profileOf(&cat.Kinds[i]))
	}
	for _, farm := range cat.Farms {
		farmKey := derive(derive(seed, saltFarm), farm.ID)
		for i := range farm.Turbines {
			entry := &farm.Turbines[i]
			key := derive(derive(farmKey, saltTurbine), entry.ID)
			t := &Turbine{
				Farm: farm.ID, ID: entry.ID, Phase: sample.Time(derive(key, saltPhase)%100) * sample.Millisecond,
				model: m, entry: entry, site: site{grid: derive(seed, saltGrid), farm: farmKey, turbine: key},
			}
			t.events.Store(new([]Event))
			m.turbines[[2]int{farm.ID, entry.ID}] = t
		}
	}
	for _, e := range script {
		if err := m.Add(e); err != nil {
			return nil, err
		}
	}
	return m, nil
}

// Catalog returns the fleet that the model was made for.
func (m *Model) Catalog() *catalog.Catalog { return m.cat }

// Resolution returns the step of a kind's converter. Each value is the float32 nearest to a multiple of it.
func (m *Model) Resolution(kind sample.KindID) float64 { return m.profiles[kind].step }

// Turbine returns one turbine's signals, or nil if the fleet has no such turbine.
func (m *Model) Turbine(farm, id int) *Turbine { return m.turbines[[2]int{farm, id}] }

// Add extends the script. The order in which events are added does not matter.
func (m *Model) Add(e Event) error {
	e, err := e.complete(m.cat)
	if err != nil {
		return fmt.Errorf("%s event: %w", e.Type, err)
	}
	m.adding.Lock()
	defer m.adding.Unlock()
	for _, entry := range m.cat.Farm(e.Farm).Turbines {
		if e.Turbine == 0 || e.Turbine == entry.ID {
			t := m.Turbine(e.Farm, entry.ID)
			events := append(slices.Clone(t.Events()), e)
			slices.SortFunc(events, compareEvents)
			t.events.Store(&events)
		}
	}
	return nil
}

// Turbine is one turbine's signals. Its methods take and give true time, which is
// also source time and farm time unless the script has a Clock event.
type Turbine struct {
	Farm, ID int
	// Phase places the turbine's samples and batches: a batch ends at Phase plus a
	// multiple of BatchEvery, and a sample is at Phase plus a multiple of its Step. Where
	// sensors have their own times, only Sensor and Points give their samples.
	Phase sample.Time

	model  *Model
	entry  *catalog.Turbine
	site   site
	events atomic.Pointer[[]Event]
}

// Events returns the script's events for this turbine by rising time, with their
// defaults filled in.
func (t *Turbine) Events() []Event { return *t.events.Load() }

// Kinds returns the turbine's kinds of sensor.
func (t *Turbine) Kinds() []sample.KindID { return t.model.cat.Models[t.entry.Model].Kinds }

// Step returns the time between a kind's samples.
func (t *Turbine) Step(kind sample.KindID) sample.Time {
	return sample.Time(math.Round(float64(sample.Second) / t.model.cat.Hz(t.entry, kind)))
}

// SampleAt returns the time of a kind's first sample at or after at.
func (t *Turbine) SampleAt(kind sample.KindID, at sample.Time) sample.Time {
	return tickAfter(at-1, t.Phase, t.Step(kind))
}

// BatchEnd returns the end of the batch that holds at, which is when it is sent.
func (t *Turbine) BatchEnd(at sample.Time) sample.Time { return tickAfter(at-1, t.Phase, BatchEvery) }

func tickAfter(at, phase, step sample.Time) sample.Time {
	return phase + ((at-phase+step)/step)*step
}

// AppendRuns appends the encoded runs that the turbine sends for a kind in a span.
func (t *Turbine) AppendRuns(dst []byte, kind sample.KindID, span sample.Span) []byte {
	var values []byte
	for r := range t.Layout(kind, span) {
		values = t.AppendValues(values[:0], kind, r.Start, r.Count)
		r.Values = values
		dst = r.Append(dst)
	}
	return dst
}

// Points returns what the turbine sends for one sensor, counted from 0, in a span.
func (t *Turbine) Points(kind sample.KindID, sensor int, span sample.Span) []sample.Point {
	if t.model.wiring.OwnTimes() {
		s := t.Sensor(kind, sensor)
		return slices.Collect(s.Points(span))
	}
	var points []sample.Point
	for r := range t.Layout(kind, span) {
		r.First, r.Sensors = sensor, 1
		r.Values = t.appendTable(nil, kind, sensor, 1, r.Start, r.Count)
		points = r.AppendPoints(points, sensor)
	}
	return points
}

// AppendValues appends rows of all of a kind's sensors as little-endian float32,
// from the sample at start, whether or not the source would send them.
func (t *Turbine) AppendValues(dst []byte, kind sample.KindID, start sample.Time, rows int) []byte {
	return t.appendTable(dst, kind, 0, t.model.cat.Kinds[kind].Count, start, rows)
}

// Value returns what one sensor, counted from 0, reads at one of its sample times.
func (t *Turbine) Value(kind sample.KindID, sensor int, at sample.Time) float32 {
	var b [4]byte
	return math.Float32frombits(le.Uint32(t.appendTable(b[:0], kind, sensor, 1, at, 1)))
}
