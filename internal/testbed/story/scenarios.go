package story

import (
	"cmp"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

var stories = map[string]func(*teller){
	"demo":                demo,
	"single":              loaded(single),
	"storm":               loaded(func(t *teller) { t.storm(Storm, 1, t.onset()) }),
	"whole-farm":          loaded(func(t *teller) { t.storm(WholeFarm, 1, t.onset()) }),
	"busy":                loaded(busy),
	"slow-marker":         loaded(slowMarker),
	"slow-marker-no-hold": loaded(func(t *teller) { t.HoldMB = new(int64); slowMarker(t) }),
	"wide":                loaded(func(t *teller) { t.Farms = size(t, 6, 2); t.wide(t.Farms, t.onset(), Complete) }),
	"wide-faults":         loaded(wideFaults),
	"chaos":               loaded(chaos),
	"ingest":              func(t *teller) { ingest(t, everySensor()) },
	"ingest-one-rule":     func(t *teller) { ingest(t, hotGearbox()) },
	"fleet":               loaded(fleet),
	"fleet-faults":        loaded(fleetFaults),
	"mid-upload":          loaded(midUpload),
	"whole-farm-lossy":    loaded(wholeFarmLossy),
	"soak":                loaded(soak),
	"site":                loaded(site),
	"blackout":            loaded(blackout),
	"peak-failure":        loaded(peakFailure),
	"alert-rate":          loaded(alertRate),
	"rules":               manyRules,
	"flood":               loaded(flood),
	"backlog":             confined(backlog),
	"site-failure":        confined(onCores(siteFailure)),
	"dips":                confined(onCores(dips)),
	"returns":             loaded(onCores(returns)),
	"three-edges":         confined(onCores(threeEdges)),
	"dense":               confined(onCores(dense)),
	"last-two":            confined(onCores(lastTwo)),
	"low-orbit":           confined(onCores(lowOrbit)),
	"two-links":           confined(onCores(twoLinks)),
	"many-farms":          onCores(manyFarms),
	"starved":             recovering(starved),
	"slow-edge":           recovering(slowEdge),
	"long-backlog":        recovering(longBacklog),
	"stages":              recovering(stages),
	"after-overload":      recovering(afterOverload),
}

// loaded tells a story among the quiet rules of a working farm.
func loaded(tell func(*teller)) func(*teller) {
	return func(t *teller) {
		tell(t)
		t.wholeKindRules()
		t.fewTurbineRules(size(t, 500, 30))
	}
}

// onset is when a story's one event comes: at no fixed phase of any timer.
func (t *teller) onset() sample.Time { return between(t.dice(drawPlace), second, 2*second) }

func demo(t *teller) {
	t.Small, t.Edges, t.Turbines = true, 3, 6
	t.Wiring = sim.Split
	t.cause(hotGearbox(), 1, 4, 0, 0)
}

func single(t *teller) { t.singles(size(t, 200, 10), size(t, 240*second, 15*second)) }

// busy has the alerts of single, and a storm just before the first.
func busy(t *teller) {
	single(t)
	t.storm(WholeFarm, 1, 0)
}

// midUpload has the alerts of single while each kind of machine dies in turn. Some
// picture's window ends in almost every second.
func midUpload(t *teller) {
	single(t)
	t.HQ = 3
	gap := size(t, 35*second, 12*second)
	for i, f := range []Fault{{Farm: 1, Machine: 1 + t.dice(drawFaults).IntN(t.Edges)}, {Farm: 1, Machine: Leader}, {Machine: 1}, {Machine: 2}, {Machine: 3}} {
		f.Type, f.At, f.For = Kill, sample.Time(i+1)*gap, gap/2
		t.Faults = append(t.Faults, f)
	}
}

func wholeFarmLossy(t *teller) {
	t.storm(WholeFarm, 1, t.onset())
	t.Faults = []Fault{{Type: LinkLoss, Farm: 1, Value: 2}}
}

func everySensor() trouble {
	return trouble{
		rule:    Rule{Name: "any sensor", Class: Single, Text: "read all sensors | rolling mean 10s | alert if above 2000000"},
		event:   sim.Event{Type: sim.Step, Kind: "oil particle count", Value: 1e7, For: 5 * second},
		sensors: 1, after: second, within: 2 * second,
	}
}

// ingest has one anomaly, to show that the rule is doing its work.
func ingest(t *teller, tr trouble) {
	t.AllFast, t.Turbines, t.Length = true, cmp.Or(t.options.Turbines, size(t, 90, 3)), size(t, 60*second, 0)
	t.cause(tr, 1, t.sound(t.dice(drawPlace))[0], tr.sensors, 10*second)
}

// slowMarker stalls four places for 45 s, against 40 s of history. Each has its own alert and class.
func slowMarker(t *teller) {
	const stall, at = 45 * second, 12 * second
	turbines := t.sound(t.dice(drawPlace))
	for i, c := range []struct {
		class       Class
		kind, saved string
		fault       Fault
		lost        Outcome // With no hold.
	}{
		{"before-detector", "main bearing temp", "power", Fault{Type: StallChannels, Component: "drivetrain", At: at - second}, Partial},
		{"at-detector", "brake temp", "power", Fault{Type: StallRule, At: at - second}, Partial},
		{"after-detector", "transformer temp", "power", Fault{Type: StallRule, At: at + 4*second}, Either},
		{"related-stream", "slip ring temp", "vibration", Fault{Type: StallChannels, Component: "vibration", At: at - second}, Either},
	} {
		tr := trouble{
			rule: Rule{Name: string(c.class), Class: c.class,
				Text: "read " + c.kind + " | group by turbine | rolling max 2s | alert if above 150 | snapshot " + c.saved},
			event: sim.Event{Type: sim.Step, Kind: c.kind, Value: 170, For: 5 * second}, within: 2 * slowestSample,
		}
		alert := t.cause(tr, 1, turbines[i], 0, at+sample.Time(i)*300*milli)
		if t.HoldMB != nil {
			alert.Outcome = c.lost
		}
		c.fault.Farm, c.fault.For = 1, stall
		if c.fault.Type == StallRule {
			c.fault.Rule = tr.rule.Name
		}
		t.Faults = append(t.Faults, c.fault)
	}
}

func wideFaults(t *teller) {
	t.Farms = size(t, 6, 2)
	const at = 6 * second
	dice := t.dice(drawFaults)
	edge := func() int { return 1 + dice.IntN(t.Edges) }
	near := func() sample.Time { return between(dice, at-3*second, at+3*second) }
	t.Faults = []Fault{
		{Type: Kill, Farm: 1, Machine: edge(), At: near()},
		{Type: CutOff, Farm: 2, Machine: edge(), At: near(), For: 45 * second},
		{Type: LinkDown, Farm: size(t, 3, 2), At: at - 3*second, For: size(t, 90*second, 50*second)},
	}
	if t.Small {
		t.wide(t.Farms, at, Complete)
		return
	}
	t.Faults = append(t.Faults,
		Fault{Type: Pause, Farm: 4, Machine: edge(), At: near(), For: 45 * second},
		Fault{Type: Kill, Farm: 5, Machine: Leader, At: at + 10*second})
	// Three edges at once take both copies of some shards with them.
	for _, i := range dice.Perm(t.Edges)[:3] {
		t.Faults = append(t.Faults, Fault{Type: Kill, Farm: 6, Machine: i + 1, At: at - second})
	}
	t.wide(t.Farms, at, Either)
}

func fleet(t *teller) {
	t.HQ, t.Farms = 3, cmp.Or(t.options.Farms, size(t, 14, 2))
	length := size(t, 240*second, 15*second)
	t.singles(size(t, 200, 10), length)
	t.storm(Storm, t.Farms, length/4)
	t.wide(min(6, t.Farms), length*5/8, Complete)
}

// fleetFaults is ten minutes of the whole fleet with everything going wrong somewhere.
// With fewer than 14 farms, some farms have several of the faults.
func fleetFaults(t *teller) {
	t.HQ, t.Farms = 3, cmp.Or(t.options.Farms, size(t, 14, 2))
	farm := func(n int) int { return 1 + (n-1)%t.Farms }
	t.singles(size(t, 500, 30), 600*second)
	for n := max(1, t.Farms-2); n <= t.Farms; n++ {
		t.storm(Storm, n, 100*second)
	}
	t.storm(Storm, farm(7), 195*second) // Its farm loses power in mid-window.
	t.storm(Storm, farm(8), 455*second)
	t.wide(min(6, t.Farms), 300*second, Complete)
	slow := trouble{
		rule:  Rule{Name: "slow marker", Class: "slow-marker", Text: "read brake temp | group by turbine | rolling max 2s | alert if above 150 | snapshot power"},
		event: sim.Event{Type: sim.Step, Kind: "brake temp", Value: 170, For: 5 * second}, within: 2 * slowestSample,
	}
	t.cause(slow, 1, t.sound(t.dice(drawPlace))[1], 0, 31*second)
	dice := t.dice(drawFaults)
	edge := func() int { return 1 + dice.IntN(t.Edges) }
	killAt := 330 * second
	if farm(2) == farm(4) { // The paused edge must be back first.
		killAt = 360 * second
	}
	t.Faults = []Fault{
		{Type: StallRule, Farm: 1, Rule: slow.rule.Name, At: 30 * second, For: 45 * second},
		{Type: CutOff, Farm: t.Farms, Machine: edge(), At: 110 * second, For: 40 * second},
		{Type: Blackout, Farm: farm(7), At: 200 * second, For: 20 * second},
		{Type: LinkDown, Farm: farm(5), At: 290 * second, For: 90 * second},
		{Type: Pause, Farm: farm(2), Machine: edge(), At: 310 * second, For: 40 * second},
		{Type: Kill, Farm: farm(4), Machine: edge(), At: killAt, For: 80 * second},
		{Type: Kill, Machine: 1, At: 470 * second},
	}
}

// soak has a lone alert every 18 s on average, and a storm every quarter of an hour.
func soak(t *teller) {
	length := cmp.Or(t.options.Length, size(t, sample.Hour, sample.Minute))
	t.singles(max(1, int(length/(18*second))), length)
	for at := min(length/2, 5*sample.Minute); at < length; at += 15 * sample.Minute {
		t.storm(Storm, 1, at)
	}
	t.Length = length
}
