package samples

import (
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/web/serve"
)

// triggerOf describes an alert's test, given its picture's derived streams.
func triggerOf(scope *assemble.Scope, derived []api.Derived) api.Trigger {
	p, a := &scope.Rule.Plan, scope.Alert
	out := api.Trigger{Inputs: inputsOf(scope), Tested: []api.Stream{}, Limits: []api.Limit{}}
	if len(p.Steps) == 0 && !p.OnTrends {
		out.Tested = out.Inputs
	}
	for _, d := range derived {
		if d.Stream.Step == len(p.Steps) {
			out.Tested = append(out.Tested, d.Stream)
		}
	}
	out.SameScale = !p.OnTrends && !slices.ContainsFunc(p.Steps, func(s plan.Step) bool {
		return !slices.Contains([]plan.Func{plan.Mean, plan.Max, plan.Min, plan.RMS, plan.Peak}, s.Func)
	})
	for _, test := range p.Tests {
		if test.Severity == a.Severity {
			out.Hold = test.For.Seconds()
		}
		if test.Check == plan.Above || test.Check == plan.Outside {
			out.Limits = append(out.Limits, api.Limit{Name: test.Severity.String(), Above: true, Value: api.Float(test.High)})
		}
		if test.Check == plan.Between {
			out.Limits = append(out.Limits,
				api.Limit{Name: test.Severity.String(), Above: true, Value: api.Float(test.Low)}, api.Limit{Name: test.Severity.String(), Value: api.Float(test.High)})
		}
		if test.Check == plan.Below || test.Check == plan.Outside {
			out.Limits = append(out.Limits, api.Limit{Name: test.Severity.String(), Value: api.Float(test.Low)})
		}
	}
	if p.Clear.Check != "" {
		out.Limits = append(out.Limits, api.Limit{Name: "clear", Above: p.Clear.Check == plan.Above, Value: api.Float(p.Clear.Limit)})
	}
	return out
}

// inputsOf lists the sensors that the rule's "read" gave to an alert's key.
func inputsOf(scope *assemble.Scope) []api.Stream {
	a := scope.Alert
	if a.Key.Sensor > 0 {
		return []api.Stream{{Farm: a.Farm, Key: serve.KeyOf(a.Key)}}
	}
	out := []api.Stream{}
	for _, g := range scope.Parts[0].Groups(scope.Catalog) {
		for _, read := range scope.Rule.Plan.Read {
			if read.Kind != g.Kind || a.Key.Turbine != 0 && a.Key.Turbine != g.Turbine {
				continue
			}
			for sensor := range scope.Catalog.Kinds[g.Kind].Count {
				if read.Only == nil || slices.Contains(read.Only, sensor) {
					out = append(out, api.Stream{Farm: a.Farm, Key: api.Key{Turbine: g.Turbine, Kind: int(g.Kind), Sensor: sensor + 1}})
				}
			}
		}
	}
	return out
}

// modelsOf says which kinds each of a scope's turbines has.
func modelsOf(scope *assemble.Scope) []api.Model {
	out, index := []api.Model{}, map[[2]int]int{}
	for _, part := range scope.Parts {
		for _, id := range part.Turbines {
			turbine := scope.Catalog.Farm(part.Farm).Turbine(id)
			i, ok := index[[2]int{part.Farm, turbine.Model}]
			if !ok {
				i, out = len(out), append(out, api.Model{Farm: part.Farm})
				index[[2]int{part.Farm, turbine.Model}] = i
				for _, kind := range scope.Catalog.Models[turbine.Model].Kinds {
					out[i].Kinds = append(out[i].Kinds, int(kind))
				}
			}
			if !slices.Contains(out[i].Turbines, id) {
				out[i].Turbines = append(out[i].Turbines, id)
			}
		}
	}
	return out
}
