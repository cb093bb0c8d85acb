package simulation

import (
	"bufio"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// These rules are split: their first steps run on each turbine's own edge.
var (
	// sharing begins like acrossTurbines.
	sharing = rule{"sharing", "read gearbox oil temp | rolling mean 1s | group by farm | take lowest | alert if below -30", acrossTurbines.anomaly}
	// mergedFirst has a gate, and a roll call of each turbine's sensors.
	mergedFirst = rule{"merged first", "read gearbox temps | only while wind speed below 45 m/s | group by turbine | rolling min 2s | compare with farm | alert if below -45",
		acrossTurbines.anomaly}
	// pairedFirst reads the gearbox only in its second step.
	pairedFirst = rule{"paired first", "read slip ring temp | rolling mean 1s | minus gearbox oil temp | compare with farm | alert if below -60", twoInputs.anomaly}
	// longFirst has a window that late samples stay in for a long time.
	longFirst = rule{"long first", "read gearbox oil temp | rolling min 40s | compare with farm | alert if below -45", acrossTurbines.anomaly}
)

// spread has enough turbines for a comparison, on three edges.
func spread(rules ...rule) *script {
	s := small(rules...)
	s.turbines = 5
	return s
}

// metric returns one of each edge's figures.
func (r *run) metric(name string) (values []float64) {
	for _, m := range r.groups[1].machines {
		request, err := http.NewRequestWithContext(r.ctx, http.MethodGet, "https://"+m.addr()+"/metrics", nil)
		r.check(err)
		request.Header.Set("Authorization", "Bearer "+r.token)
		answer, err := r.webTransport().RoundTrip(request)
		r.check(err)
		for lines := bufio.NewScanner(answer.Body); lines.Scan(); {
			if text, ok := strings.CutPrefix(lines.Text(), "windsnap_"+name+" "); ok {
				value, err := strconv.ParseFloat(text, 64)
				r.check(err)
				values = append(values, value)
			}
		}
		r.check(answer.Body.Close())
	}
	return values
}

// wantStages checks how many prefixes the edges calculate, the busiest edge first.
func (r *run) wantStages(want ...float64) {
	got := r.metric("prefix_stages")
	slices.Sort(got)
	slices.Reverse(got)
	if !slices.Equal(got, want) {
		r.Errorf("after %v s the edges calculate %v prefixes, want %v", r.now().Seconds(), got, want)
	}
}

func TestDerivedStreamsAndTheirMarkersCrossMachines(t *testing.T) {
	s := spread(mergedFirst)
	s.trip(mergedFirst, 1, 2, 5*second)
	play(t, s, func(r *run) {
		r.at(20*second, func() {
			r.wantStages(2, 2, 1)
			sent := r.metric("prefix_sent_bytes_total")
			if senders := slices.DeleteFunc(slices.Clone(sent), func(bytes float64) bool { return bytes == 0 }); len(senders) != 2 {
				r.Errorf("the edges have sent %v bytes of outputs, want some from the two that don't merge", sent)
			}
			probes, err := r.groups[1].api.Probe(r.ctx, 1, 1, 3)
			r.check(err)
			var steps []string
			for _, p := range probes {
				steps = append(steps, strings.Fields(p.Step)[0])
			}
			if steps = slices.Compact(steps); !slices.Equal(steps, []string{"read", "only", "rolling", "compare", "alert"}) {
				r.Errorf("a probe shows %v", steps)
			}
		})
	}, func(r *run) {
		completeAlerts(1)(r)
		seals := r.picture(r.alerts[0]).Provenance.Seals
		leading, merging := seals[0], seals[1]
		if len(strings.Split(leading.By, ", ")) != 3 || strings.Contains(merging.By, ",") {
			r.Errorf("the first step was sealed by %q, and the second by %q", leading.By, merging.By)
		}
		if leading.Opened == 0 || merging.Opened < leading.Opened || merging.Closed < leading.Closed {
			r.Errorf("the markers went from %+v to %+v", leading.Passage, merging.Passage)
		}
	})
}

func TestSharedPrefixIsCalculatedOnce(t *testing.T) {
	s := spread(acrossTurbines, sharing)
	s.trip(acrossTurbines, 1, 1, 5*second)
	play(t, s, func(r *run) { r.at(20*second, func() { r.wantStages(2, 2, 1) }) }, completeAlerts(2))
}

// A new rule's window must fill from its own start, as headquarters will calculate it. After that it needs no pass of its own.
func TestNewRuleComesToShareAPrefix(t *testing.T) {
	s := spread(rule{"old", "read gearbox oil temp | rolling min 3 min | group by farm | take highest | alert if above 200", sim.Event{}}, rawLimit)
	s.add(fault{kind: changeRule, at: 2 * minute, rule: 2, text: "read gearbox oil temp | rolling min 3 min | compare with farm | alert if below -45"})
	s.trip(acrossTurbines, 1, 1, 5*minute)
	play(t, s, func(r *run) {
		r.at(125*second, func() { r.wantStages(4, 4, 2) })
		r.at(310*second, func() { r.wantStages(2, 2, 1) })
	}, completeAlerts(1))
}

func TestSuppressedMarkerSpoilsOnlyItsTurbinesStages(t *testing.T) {
	s := spread(pairedFirst)
	s.trip(pairedFirst, 1, 1, 5*second)
	s.add(fault{kind: suppressMarkers, at: second, length: 310 * second, farm: 1, turbine: 2, component: "gearbox"})
	play(t, s, func(r *run) {
		r.at(308*second, func() {
			var lacks []string
			for _, m := range r.picture(r.list(r.groups[0])[0]).Missing {
				lacks = append(lacks, fmt.Sprintf("step %d of turbine %d: %s", m.Stream.Step, m.Stream.Turbine, m.Reason))
			}
			want := []string{"step 0 of turbine 2: marker_not_arrived", "step 2 of turbine 2: marker_not_arrived", "step 3 of turbine 1: marker_not_arrived"}
			if !slices.Equal(lacks, want) {
				r.Errorf("it lacks %q, want %q", lacks, want)
			}
		})
	}, allComplete)
}

// Two turbines' channels are held up from just after the alert. They start on different edges, so at least one leads to another machine.
func TestMarkerWaitsBehindDataOnItsWayToAnotherMachine(t *testing.T) {
	const stalledAt, stall = 10 * second, 45 * second
	for turbine := 2; turbine <= 3; turbine++ {
		t.Run(fmt.Sprint("turbine ", turbine), func(t *testing.T) {
			s := spread(acrossTurbines)
			s.trip(acrossTurbines, 1, 1, 5*second)
			s.add(fault{kind: stallChannels, at: stalledAt, length: stall, farm: 1, turbine: turbine, component: "gearbox"})
			play(t, s, nil, func(r *run) {
				completeAlerts(1)(r)
				p := r.picture(r.alerts[0])
				merging := p.Provenance.Seals[1]
				if closed := sample.Time(merging.Closed) - r.origin; closed < stalledAt+stall || p.Alert.Revision != 1 {
					r.Errorf("the merging step had its closing markers at %.1f s, and revision %d is the last", closed.Seconds(), p.Alert.Revision)
				}
				sources := map[int]string{}
				for _, c := range p.Provenance.Channels {
					if c.Kind == p.Alert.Kind {
						sources[c.Turbine] = c.Markers[0].By
					}
				}
				if sources[2] == sources[3] {
					r.Errorf("both turbines' channels start on %q", sources[2])
				}
			})
		})
	}
}

func TestSplitRuleTakesLateInput(t *testing.T) {
	s := spread(longFirst, mergedFirst)
	s.trip(longFirst, 1, 2, 20*second)
	s.events = append(s.events, sim.Event{Type: sim.Outage, Farm: 1, Turbine: 2, At: 15 * second, For: 15 * second})
	play(t, s, func(r *run) { r.at(2*minute, func() { r.wantStages(4, 4, 2) }) }, completeAlerts(2))
}

func TestSplitRuleOutlivesEachOfItsEdges(t *testing.T) {
	for machine := 1; machine <= 3; machine++ {
		for _, at := range []sample.Time{18 * second, 35 * second} {
			t.Run(fmt.Sprintf("edge %d at %v s", machine, at.Seconds()), func(t *testing.T) {
				s := spread(longFirst)
				s.trip(longFirst, 1, 2, 20*second)
				s.add(fault{kind: powerOff, at: at, length: 20 * second, farm: 1, machine: machine})
				play(t, s, nil, completeAlerts(1))
			})
		}
	}
}

func TestSplitRuleSaysWhyATurbineIsNotWatched(t *testing.T) {
	s := spread(acrossTurbines)
	s.events = append(s.events, sim.Event{Type: sim.Death, Farm: 1, Turbine: 2, At: second})
	play(t, s, func(r *run) {
		r.at(20*second, func() {
			got, err := r.groups[1].api.Rule(r.ctx, 1)
			r.check(err)
			want := []api.Blind{{Reason: "no data is arriving", Turbines: []int{2}}}
			if len(got.Coverage.Farms) != 1 || fmt.Sprint(got.Coverage.Farms[0].Blind) != fmt.Sprint(want) {
				r.Errorf("its coverage is %+v", got.Coverage.Farms)
			}
		})
	}, nil)
}
