package simulation

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/windsnap/windsnap/internal/base/settings"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/net/satlink"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

const (
	milli  = sample.Millisecond
	second = sample.Second
	minute = sample.Minute
	// never is the length of a fault that doesn't end.
	never = sample.Forever / 4
)

// script is all that happens in one run. Its times count from the origin, which comes
// once the rules are in force.
type script struct {
	seed                       uint64
	hq, farms, edges, turbines int
	hz                         float64 // Of every sensor. Zero is 10.
	holdMB, outboxMB           *int64
	links                      []settings.Link // Of every farm, if it has two.
	// hasOneFastSensor keeps the nacelle's temperature at 10 Hz, whatever the others have.
	hasOneFastSensor bool
	// substation makes one of each farm's last turbine.
	substation bool
	// fresh gateways start with the farm. Otherwise they bring a minute of the past.
	fresh bool
	// startsAt is the time of day at which the machines start.
	startsAt sample.Time
	// jitter is the most that a message between neighbours is late, and sync the time that a healthy disk takes.
	jitter, sync time.Duration
	// gatewayBits, if set, limits what a gateway sends to one edge from the origin on, so that replays take time.
	gatewayBits float64
	// mendedBy, if set, is when an admin's offset must have moved the samples that are kept. What was said before went by their old times.
	mendedBy sample.Time
	// relentless stalls leave an eighth as much time between them.
	relentless bool
	rules      []rule
	events     []sim.Event
	// gateways describes those of each turbine. Nil is one that sends everything by the batch protocol.
	gateways []habit
	mishaps  []mishap
	// taps is the changes of each turbine's report-on-change sensor, by rising time. Nil leaves the sensor out.
	taps []tap
	// tapsApart makes each turbine's changes come so much later than the last one's.
	tapsApart sample.Time
	// hasCodes gives each turbine sensors with an event log.
	hasCodes bool
	// onCall, if set, sees each call between edges, and onLink stands between an edge and headquarters.
	onCall callTap
	onLink func(satlink.Conn) satlink.Conn
	// kinds names what a seed has drawn.
	kinds  []kind
	faults []fault
}

// small is the least that can lose a machine.
func small(rules ...rule) *script {
	return &script{seed: 1, hq: 1, farms: 1, edges: 3, turbines: 3, rules: rules}
}

var components = []string{"gearbox", "generator", "grid", "weather", "nacelle"}

// catalog has turbines with 14 of the reference sensors, in 5 components.
func (s *script) catalog() *catalog.Catalog {
	names := []string{"gearbox bearing temp", "gearbox oil temp", "slip ring temp", "grid voltage", "power", "wind speed", "nacelle temp"}
	cat := catalog.Reference(s.farms, s.turbines)
	cat.Models[0].Kinds = slices.DeleteFunc(cat.Models[0].Kinds, func(id sample.KindID) bool { return !slices.Contains(names, cat.Kinds[id].Name) })
	for _, farm := range cat.Farms {
		for i := range farm.Turbines {
			if farm.Turbines[i].Hz = cmp.Or(s.hz, 10); s.hasOneFastSensor {
				farm.Turbines[i].Hz = 0
			}
		}
	}
	for i := 0; s.hasOneFastSensor && i < len(cat.Kinds); i++ {
		if cat.Kinds[i].Hz = s.hz; cat.Kinds[i].Name == rawLimit.anomaly.Kind {
			cat.Kinds[i].Hz = 10
		}
	}
	if s.hasCodes {
		addStates(cat)
	}
	if s.substation {
		addSubstations(cat)
	}
	return cat
}

// rule is a rule, and an anomaly that trips it.
type rule struct {
	name, text string
	anomaly    sim.Event
}

var (
	rawLimit = rule{"raw", "read nacelle temp | alert if above 70 | snapshot power",
		sim.Event{Type: sim.Step, Kind: "nacelle temp", Value: 85, For: second}}
	rolling = rule{"rolling", "read gearbox temps | group by turbine | rolling mean 10s | alert if above 95",
		sim.Event{Type: sim.Overheat, For: 12 * second}}
	twoInputs = rule{"two inputs", "read slip ring temp | minus gearbox oil temp | rolling mean 1s | alert if below -90",
		sim.Event{Type: sim.Step, Kind: "slip ring temp", Value: -45, For: 4 * second}}
	acrossTurbines = rule{"across", "read gearbox oil temp | rolling mean 1s | compare with farm | alert if below -45",
		sim.Event{Type: sim.Step, Kind: "gearbox oil temp", Value: -40, For: 6 * second}}
	silent = rule{"silent", "read wind speed | group by turbine | alert if silent for 10s",
		sim.Event{Type: sim.Gap, Kind: "wind speed", For: 14 * second}}
	brieflySilent = rule{"briefly silent", "read nacelle temp | group by turbine | alert if silent for 5s",
		sim.Event{Type: sim.Gap, Kind: "nacelle temp", For: 8 * second}}
	farmTotal = rule{"farm total", "read power | group by farm | take total | change over 5s | alert if below -1500",
		sim.Event{Type: sim.Step, Kind: "power", Value: -2500, For: 3 * second}}
	otherFarms = rule{"other farms", "read wind speed | critical if above 50 m/s | snapshot only power from all farms",
		sim.Event{Type: sim.Step, Kind: "wind speed", Value: 60, For: second}}
	storm = rule{"storm", "read grid voltages | critical if below 620 V | snapshot only grid voltages, power from whole farm",
		sim.Event{Type: sim.GridFault, For: 2 * second}}
	everything = rule{"everything", "read nacelle temp | alert if above 70 | snapshot everything from whole farm", rawLimit.anomaly}
	flapper    = rule{"flapper", "read slip ring temp | warn if above 150 | clear below 100",
		sim.Event{Type: sim.Flap, Kind: "slip ring temp", Value: 170, For: 20 * second, Period: 2 * second}}
	// hotOrSilent and twoComponents run on the clock, and go on without a source that is late.
	hotOrSilent   = rule{"hot or silent", "read nacelle temp | critical if above 70 | warn if silent for 60s", rawLimit.anomaly}
	twoComponents = rule{"two components", "read nacelle temp, slip ring temp | group by turbine | critical if above 80", rawLimit.anomaly}
	held          = rule{"held", "read nacelle temp | alert if above 70 for 90s | snapshot only power",
		sim.Event{Type: sim.Step, Kind: "nacelle temp", Value: 85, For: 95 * second}}
	longMean = rule{"long mean", "read slip ring temp | rolling mean 80s | alert if below -20 | snapshot only power",
		sim.Event{Type: sim.Step, Kind: "slip ring temp", Value: -45, For: 90 * second}}
)

// habits describes each turbine's gateways. Unless the script has its own, the report-on-change sensor has one that never fails.
func (s *script) habits() []habit {
	switch {
	case s.gateways != nil:
		return s.gateways
	case s.taps != nil:
		return []habit{{protocol: batch, components: components}, {protocol: batch, components: []string{tapComponent}, steady: true}}
	}
	return []habit{{protocol: batch, components: components}}
}

func isAnomaly(e sim.Event) bool {
	return slices.Contains([]sim.Type{sim.Overheat, sim.Spike, sim.Step, sim.Flap, sim.GridFault}, e.Type)
}

// allMishaps adds the events that befall all of a turbine's gateways.
func (s *script) allMishaps() []mishap {
	all := slices.Clone(s.mishaps)
	for _, e := range s.events {
		if !isAnomaly(e) {
			all = append(all, mishap{Event: e})
		}
	}
	for i := range all {
		if all[i].Type == sim.Death {
			all[i].For = never
		}
	}
	return all
}

// trip causes a rule's anomaly on a turbine, or with zero on all of a farm.
func (s *script) trip(r rule, farm, turbine int, at sample.Time) {
	e := r.anomaly
	e.Farm, e.Turbine, e.At = farm, turbine, at
	s.events = append(s.events, e)
}

func (s *script) add(faults ...fault) { s.faults = append(s.faults, faults...) }

// String lists the script, for the report of a failure. A turbine or gateway of 0 is all of them.
func (s *script) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%d headquarters machines; %d farms of %d edges and %d turbines", s.hq, s.farms, s.edges, s.turbines)
	fmt.Fprintf(&b, "; jitter %v; sync %v; gateways at %g bit/s", s.jitter, s.sync, s.gatewayBits)
	if s.holdMB != nil {
		fmt.Fprintf(&b, "; hold %d MB", *s.holdMB)
	}
	if s.outboxMB != nil {
		fmt.Fprintf(&b, "; outbox %d MB", *s.outboxMB)
	}
	if s.kinds != nil {
		fmt.Fprintf(&b, "\ndrawn: %v", s.kinds)
	}
	for i, h := range s.habits() {
		fmt.Fprintf(&b, "\ngateway %d: %v", i+1, h)
	}
	for _, t := range s.taps {
		fmt.Fprintf(&b, "\n%7.3f s: the tap goes to %g", t.at.Seconds(), t.value)
	}
	for i, r := range s.rules {
		fmt.Fprintf(&b, "\nrule %d: %s", i+1, r.text)
	}
	for _, e := range s.events {
		if isAnomaly(e) {
			fmt.Fprintf(&b, "\n%7.3f s for %.1f s: %s %s on farm %d turbine %d", e.At.Seconds(), e.For.Seconds(), e.Type, e.Kind, e.Farm, e.Turbine)
		}
	}
	for _, m := range s.allMishaps() {
		fmt.Fprintf(&b, "\n%7.3f s for %.1f s: %s %s (value %g) on farm %d turbine %d gateway %d",
			m.At.Seconds(), (m.For % never).Seconds(), m.Type, m.Kind, m.Value, m.Farm, m.Turbine, m.gateway)
	}
	for _, f := range s.faults {
		fmt.Fprintf(&b, "\n%v", f)
	}
	return b.String()
}
