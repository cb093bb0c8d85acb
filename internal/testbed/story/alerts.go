package story

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// GearboxRule is the first rule that windsnap must run.
const GearboxRule = "read gearbox temps | group by turbine | rolling mean 10s | alert if above 95"

// slowestSample is the longest time between two samples of a sensor.
const slowestSample = 100 * milli

// trouble is an anomaly, and the rule that catches it once.
type trouble struct {
	rule    Rule
	event   sim.Event
	sensors int // How many keys the rule has on a turbine. Zero if it merges them.
	// The alert comes between after and after+within from the event's start.
	after, within sample.Time
}

// rest is how long from a trouble's start until its episode has surely ended.
func (tr *trouble) rest() sample.Time { return tr.event.For + 2*tr.within + 14*second }

// overLimit is a raw limit on each of a kind's sensors, and a jump past it.
func overLimit(kind string, sensors int, limit, jump float64) trouble {
	return trouble{
		rule:    Rule{Name: "high " + kind, Text: fmt.Sprintf("read %s | alert if above %g", kind, limit), Class: Single},
		event:   sim.Event{Type: sim.Step, Kind: kind, Value: jump, For: second},
		sensors: sensors, within: slowestSample,
	}
}

func hotGearbox() trouble {
	return trouble{
		rule:  Rule{Name: "hot gearbox", Text: GearboxRule, Class: Single},
		event: sim.Event{Type: sim.Overheat, For: 12 * second}, after: 4 * second, within: 5 * second,
	}
}

// cause starts a trouble on one turbine, and returns its alert.
func (t *teller) cause(tr trouble, farm, turbine, sensor int, at sample.Time) *Alert {
	t.rule(tr.rule)
	e := tr.event
	e.Farm, e.Turbine, e.Sensor, e.At = farm, turbine, sensor, at
	t.Events = append(t.Events, e)
	a := Alert{Rule: tr.rule.Name, Farm: farm, Turbine: turbine, At: at + tr.after, Within: tr.within}
	if sensor > 0 {
		a.Kind, a.Sensor = e.Kind, sensor
	}
	t.Alerts = append(t.Alerts, a)
	return &t.Alerts[len(t.Alerts)-1]
}

// jumps are troubles whose alert comes with their first sample.
func jumps() []trouble {
	return []trouble{
		overLimit("generator winding temp", 6, 170, 190),
		overLimit("transformer temp", 4, 150, 170),
		overLimit("main bearing temp", 1, 110, 130),
		overLimit("gearbox vibration", 16, 60, 80),
		overLimit("nacelle temp", 1, 70, 85),
	}
}

func loneTroubles() []trouble { return append([]trouble{hotGearbox()}, jumps()...) }

// crowding says that a few turbines of each farm get a share of the alerts, besides their part of the rest.
type crowding struct {
	few   int
	share float64
}

// singles adds lone alerts at random times. In each farm, five turbines raise six in ten.
func (t *teller) singles(count int, length sample.Time) {
	t.lone(t.dice(drawSingles), loneTroubles(), count, second, length, crowding{few: 5, share: 0.6})
}

// burst adds lone alerts in a short time, on any turbines.
func (t *teller) burst(dice *rand.Rand, count int, from, length sample.Time) {
	t.lone(dice, jumps(), count, from, length, crowding{})
}

// alertKey is what one episode at a time can be about.
type alertKey struct {
	rule                  string
	farm, turbine, sensor int
}

// lone adds alerts at random times, with the default related streams.
func (t *teller) lone(dice *rand.Rand, troubles []trouble, count int, from, length sample.Time, crowd crowding) {
	turbines := make([][]int, t.Farms)
	for i := range turbines {
		turbines[i] = t.soundIn(i+1, dice)
	}
	for _, tr := range troubles {
		t.rule(tr.rule)
	}
	times := make([]sample.Time, count)
	for i := range times {
		times[i] = between(dice, from, from+length)
	}
	slices.Sort(times)
	for len(times) > 0 {
		farm, tr := dice.IntN(t.Farms), pick(dice, troubles...)
		among := turbines[farm]
		if dice.Float64() < crowd.share {
			among = among[:min(crowd.few, len(among))]
		}
		turbine, sensor := pick(dice, among...), 0
		if tr.sensors > 0 {
			sensor = 1 + dice.IntN(t.sensorsOf(tr.sensors))
		}
		key, at := alertKey{tr.rule.Name, farm, turbine, sensor}, times[0]-tr.after
		episode := sample.Span{From: at, To: at + tr.rest()}
		// A rule with a window gets the time to fill it, however late it came into force.
		if t.episodes[key].Meets(episode) || tr.after > 0 && at < 7*second {
			continue
		}
		t.episodes[key] = t.episodes[key].Add(episode)
		t.cause(tr, farm+1, turbine, sensor, at)
		times = times[1:]
	}
}

// storm adds a grid fault that trips a detector on every grid and converter module voltage of a farm.
// Each alert saves the whole farm, unless some sources fail: that would make them all partial.
func (t *teller) storm(class Class, farm int, at sample.Time) {
	saved, from := "grid voltages, converter module voltages, power", "whole farm"
	if class == WholeFarm {
		saved = "everything"
	}
	if len(t.spared) > 0 {
		from = "this turbine"
	}
	t.Events = append(t.Events, sim.Event{Type: sim.GridFault, Farm: farm, At: at})
	for i, kind := range []string{"grid voltage", "converter module voltage"} {
		name := "low " + kind
		t.rule(Rule{Name: name, Class: class, Text: fmt.Sprintf("read %ss | critical if below 620 V | snapshot only %s from %s", kind, saved, from)})
		for turbine := 1; turbine <= t.Site(farm).Turbines; turbine++ {
			if slices.Contains(t.spared, turbine) {
				continue
			}
			for sensor := range t.sensorsOf([]int{3, 64}[i]) {
				t.Alerts = append(t.Alerts, Alert{name, farm, turbine, kind, sensor + 1, at, 300 * milli, Complete})
			}
		}
	}
}

// wide adds one alert on farm 1 that saves 37 streams of every turbine of the first farms.
func (t *teller) wide(farms int, at sample.Time, outcome Outcome) {
	from := "whole farm"
	if farms > 1 {
		ids := make([]int, farms)
		for i := range ids {
			ids[i] = i + 1
		}
		from = "farms " + list(ids)
	}
	gust := overLimit("wind speed", 1, 50, 60)
	gust.rule = Rule{Name: "extreme gust", Class: Wide, Text: "read wind speed | only farm 1 | critical if above 50 m/s" +
		" | snapshot only vibration, pitch angles, power, wind speed, rotor speed, nacelle temp from " + from}
	t.cause(gust, 1, t.sound(t.dice(drawPlace))[0], 1, at).Outcome = outcome
}

// flapper adds a sensor that crosses its limit, and comes back, every two seconds.
func (t *teller) flapper(from, length sample.Time) {
	const kind, period = "slip ring temp", 2 * second
	rule := Rule{Name: "loose probe", Class: Flapper, Text: "read slip ring temp | warn if above 150 | clear below 100"}
	t.rule(rule)
	turbine := t.sound(t.dice(drawPlace))[1]
	length -= length % period
	t.Events = append(t.Events, sim.Event{Type: sim.Flap, Farm: 1, Turbine: turbine, Kind: kind, Value: 170, At: from, For: length, Period: period})
	for at := from; at < from+length; at += period {
		t.Alerts = append(t.Alerts, Alert{Rule: rule.Name, Farm: 1, Turbine: turbine, Kind: kind, Sensor: 1, At: at, Within: slowestSample})
	}
}

// list writes numbers as a rule does: "1, 2 and 3".
func list(numbers []int) string {
	words := make([]string, len(numbers))
	for i, n := range numbers {
		words[i] = strconv.Itoa(n)
	}
	last := len(words) - 1
	return strings.Join(words[:last], ", ") + " and " + words[last]
}
