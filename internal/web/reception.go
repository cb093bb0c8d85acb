package web

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/serve"
)

const (
	// rateTolerance is the share by which a real rate may differ from the declared one without remark.
	rateTolerance = 0.1
	// lateSeconds is how long rules wait for a source that is usually on time.
	lateSeconds = 2
	// silentSeconds without a sample are remarked on. It is less than a farm takes to say that it hears no sensor.
	silentSeconds = 4
)

func (s *Server) showReception(c *serve.Call) (any, error) {
	p := c.Params()
	farm := p.Number("farm", math.MaxInt32)
	if err := p.Done(); err != nil {
		return nil, err
	}
	config, err := s.Config()
	if err != nil {
		return nil, err
	}
	name := c.PathValue("turbine")
	if farm, err = s.FindFarm(config, cmp.Or(farm, s.FarmOfNames(config.Catalog, name))); err != nil {
		return nil, err
	}
	turbine, err := serve.TypedTurbine(config.Catalog.Names(), farm, name)
	if err != nil {
		return nil, err
	}
	got, err := s.Backend.Reception(c.Context(), farm, turbine.ID)
	if err != nil {
		return nil, err
	}
	out := api.Reception{
		Farm: farm, Turbine: turbine.ID, Now: api.Time(sample.Now()),
		Sensors: sensorStates(config.Catalog, farm, turbine, got), Refusals: refusalsOf(got.Refusals), Connections: connectionsOf(got.Connections),
	}
	if len(got.Away) > 0 {
		out.Problem = fmt.Sprintf("%s did not answer, so some samples or refusals may be left out", strings.Join(got.Away, ", "))
	}
	return out, nil
}

func sensorStates(cat *catalog.Catalog, farm int, turbine *catalog.Turbine, got *records.Reception) []api.SensorState {
	byKey := map[api.Key]*records.Heard{}
	for i, h := range got.Sensors {
		byKey[api.Key{Turbine: turbine.ID, Kind: int(h.Kind), Sensor: h.Sensor + 1}] = &got.Sensors[i]
	}
	stopped := map[api.Key]records.Heard{}
	for _, h := range got.Stopped {
		stopped[api.Key{Turbine: turbine.ID, Kind: int(h.Kind), Sensor: h.Sensor + 1}] = h
	}
	states := []api.SensorState{}
	for _, id := range cat.Models[turbine.Model].Kinds {
		kind := &cat.Kinds[id]
		for sensor := range kind.Count {
			key := api.Key{Turbine: turbine.ID, Kind: int(id), Sensor: sensor + 1}
			state := api.SensorState{
				Stream: api.Stream{Farm: farm, Key: key}, Name: kind.SensorName(sensor), Unit: kind.Unit,
				OnChange: kind.OnChange, DeclaredHz: cat.Hz(turbine, id),
			}
			if sensor < len(kind.Tags) {
				state.Tag = kind.Tags[sensor]
			}
			var silence float64
			if h := byKey[key]; h != nil {
				state.Time, state.Value, state.Quality, state.Hz = api.Time(h.Time), new(api.Float(h.Value)), uint8(h.Quality), h.Hz
				if h.Arrived != 0 {
					state.Delay = new((h.Arrived - h.Time).Seconds())
					silence = (got.At - h.Arrived).Seconds()
				}
			}
			if h, found := stopped[key]; found {
				if state.LastTime = api.Time(h.Time); (sample.Point{Value: h.Value, Quality: h.Quality}).IsGood() {
					state.LastValue = new(api.Float(h.Value))
				}
			}
			state.Problems = sensorProblems(kind, &state, silence)
			states = append(states, state)
		}
	}
	return states
}

func sensorProblems(kind *catalog.Kind, s *api.SensorState, silence float64) (problems []string) {
	if s.Value == nil {
		return []string{"not heard"}
	}
	value := float64(*s.Value)
	switch {
	case s.Quality&api.Bad != 0 || math.IsNaN(value):
		problems = append(problems, "bad quality")
	case s.Quality&api.Uncertain != 0:
		problems = append(problems, "uncertain quality")
	case kind.Min < kind.Max && (value < kind.Min || value > kind.Max):
		problems = append(problems, "outside its range")
	}
	switch {
	case s.Hz == 0:
	case s.Hz < s.DeclaredHz*(1-rateTolerance):
		problems = append(problems, "slower than declared")
	case s.Hz > s.DeclaredHz*(1+rateTolerance):
		problems = append(problems, "faster than declared")
	}
	if silence > max(silentSeconds, 3/s.DeclaredHz) {
		problems = append(problems, fmt.Sprintf("nothing for %.0f s", silence))
	}
	if s.Delay != nil && *s.Delay > lateSeconds {
		problems = append(problems, "late, or its clock is behind")
	}
	return problems
}

// refusalsOf lists refusals in an order that doesn't change as they recur.
func refusalsOf(list []records.Refusal) []api.Refusal {
	out := []api.Refusal{}
	for _, r := range list {
		out = append(out, api.Refusal{
			Protocol: r.Protocol, Gateway: r.Gateway, Reason: r.Reason, Turbine: r.Turbine, Tag: r.Tag,
			Count: r.Count, Last: api.Time(r.Last), Message: r.Example,
		})
	}
	slices.SortFunc(out, func(a, b api.Refusal) int {
		return cmp.Or(cmp.Compare(a.Gateway, b.Gateway), cmp.Compare(a.Protocol, b.Protocol), cmp.Compare(a.Reason, b.Reason), cmp.Compare(a.Tag, b.Tag))
	})
	return out
}
