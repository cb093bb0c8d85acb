package lang

import (
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
)

const windName = "wind speed"

// powerCurve reads the rest of "compare with power curve".
func (s *step) powerCurve() {
	v := &s.value
	p := plan.Step{Op: plan.Compare, Percent: s.pick(percentWords) != "", Text: "compare with power curve"}
	s.finish(percentWords)
	steps := s.plan.Steps
	switch {
	case v.mixed || v.quantity != power:
		s.stop(s.span(), noFix, "%s, so it can't be compared with a power curve. Read the turbine's power.", v.measuredIn())
	case len(steps) == 0:
		s.stop(s.span(), "rolling mean 10 min | "+s.typed(s.span()), "A power curve holds for averages, and not for each gust. Put 'rolling mean 10 min' before it.")
	case len(steps) > 1 || steps[0].Op != plan.Rolling || steps[0].Func != plan.Mean || wider(v.level, plan.Turbine):
		s.stop(s.span(), noFix, "A power curve is for one turbine's average power. Put it straight after one 'rolling mean', and other steps after it.")
	}
	p.Other, p.OtherWindow = s.windSensors(), steps[0].Window
	p.Curves = s.curves(s.valueOf(p.Other).measure)
	if p.Percent {
		p.Text += " in %"
		s.inPercent()
	} else {
		v.becomes("the comparison", interval{-v.reach.width(), v.reach.width()}, true)
		v.usual = interval{}
	}
	s.add(p)
}

func (s *step) windSensors() []plan.Sensors {
	found := s.names.find(windName)
	list := s.shared(s.names.merged(found.sensors))
	if len(list) == 0 || found.ambiguous || len(s.names.spell(list)) > 1 {
		s.stop(s.span(), noFix, "A power curve needs to know which sensor is the '%s'. Give it that alias in the catalogue.", windName)
	}
	if wind := s.valueOf(list); wind.mixed || wind.quantity != speed {
		s.stop(s.span(), noFix, "A power curve needs the %s in one unit of speed, such as m/s. Give it that in the catalogue.", windName)
	}
	return list
}

// curves gives the watched turbines their models' curves, in the units of the sensors.
func (s *step) curves(wind measure) (curves []plan.Curve) {
	without := 0
	s.eachWatched(func(farm int, t *catalog.Turbine) {
		points := s.cat.Models[t.Model].PowerCurve
		if points == nil {
			without++
			return
		}
		i := slices.IndexFunc(curves, func(c plan.Curve) bool { return slices.Equal(c.Points, points) })
		if i < 0 {
			i, curves = len(curves), append(curves, plan.Curve{Turbines: map[int][]int{}, Points: points})
		}
		curves[i].Turbines[farm] = append(curves[i].Turbines[farm], t.ID)
	})
	switch {
	case curves == nil:
		s.stop(s.span(), noFix, "The catalogue has no power curve for these turbines. Give their model one in the layout sheet's column 'power curve', such as 3=0; 4=80; 12.5=2000. Until then, use 'compare with neighbours in %%'.")
	case without > 0:
		s.ask(s.span(), noFix, "The catalogue has no power curve for %s, so those would never be checked. %s", counted(without, "turbine"), asMeant)
	case len(curves) == 1:
		curves[0].Turbines = nil
	}
	perMetre, _ := wind.conversion(unitOf("m/s"))
	perKilowatt, _ := s.value.conversion(unitOf("kW"))
	for i := range curves {
		curves[i].Points = mapped(curves[i].Points, func(p catalog.CurvePoint) catalog.CurvePoint {
			return catalog.CurvePoint{Wind: p.Wind * perMetre, Power: p.Power * perKilowatt}
		})
	}
	return curves
}
