package simulation

import (
	"fmt"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// wantUnsure checks the reason that an alert and its record give for the switch, or that they give none.
func (r *run) wantUnsure(a api.Alert, want string) {
	r.Helper()
	var inAlert, inRecord string
	for _, skip := range a.Without {
		inAlert += skip.Unsure
	}
	for _, u := range r.picture(a).Unsure {
		inRecord += u.Reason
	}
	if inAlert != want || inRecord != want || strings.Contains(a.StandingReason, "may have changed") != (want != "") {
		r.Errorf("%s is unsure as %q (%s) and its record as %q, want %q", r.describe(a), inAlert, a.StandingReason, inRecord, want)
	}
}

// unsureInCoverage returns the reasons that a farm lists for its first rule.
func (r *run) unsureInCoverage() (reasons string) {
	rule, err := r.groups[1].api.Rule(r.ctx, 1)
	r.check(err)
	for _, in := range rule.Coverage.Farms[0].Unsure {
		reasons += in.Reason
	}
	return reasons
}

// A gateway drops 10 s of all that it reads, and in one world the gate shuts meanwhile. The alert comes several carries and a failover later.
func TestAGapLeavesAGateUnsureInBothWorlds(t *testing.T) {
	for _, during := range []float64{0, 1} {
		t.Run(fmt.Sprint("it goes to ", during), func(t *testing.T) {
			s := small(whileTapped)
			s.turbines, s.taps = 1, []tap{{-minute, 1}, {10 * second, during}, {130 * second, 2}}
			s.gateways = []habit{{protocol: line, components: append([]string{tapComponent}, components...), forgetful: true}}
			s.befall(0, sim.Silence, 5*second, 10*second, 0)
			for edge := range s.edges {
				s.add(fault{kind: kill, at: sample.Time(25+20*edge) * second, length: 2 * second, farm: 1, machine: 1 + edge})
			}
			s.trip(whileTapped, 1, 0, 90*second)
			s.trip(whileTapped, 1, 0, 170*second)
			play(t, s, func(r *run) {
				r.at(100*second, func() {
					if got := r.unsureInCoverage(); got != "gateway_paused" {
						r.Errorf("the rule's coverage has %q", got)
					}
				})
			}, func(r *run) {
				completeAlerts(2 * s.turbines)(r)
				for i, a := range r.alerts {
					r.wantUnsure(a, []string{"gateway_paused", ""}[i/s.turbines])
				}
			})
		})
	}
}

func TestABacklogLeavesNoGateUnsure(t *testing.T) {
	for _, backlog := range []order{oldestFirst, newestFirst, anyOrder} {
		t.Run(string(backlog), func(t *testing.T) {
			s := small(whileTapped)
			s.turbines, s.taps = 1, []tap{{-minute, 1}}
			s.gateways = []habit{{protocol: line, components: append([]string{tapComponent}, components...), backlog: backlog, roams: backlog == anyOrder}}
			s.befall(0, sim.Outage, 5*second, 70*second, 0)
			s.trip(whileTapped, 1, 0, 60*second)
			s.trip(whileTapped, 1, 0, 130*second)
			play(t, s, nil, func(r *run) {
				completeAlerts(2 * s.turbines)(r)
				for _, a := range r.alerts {
					r.wantUnsure(a, "")
				}
			})
		})
	}
}

// In one world the gate has shut since the disk images were taken. In the other the farm has only restarted. Only headquarters can tell.
func TestAGateIsUnsureAfterAllEdgesRestartUntilHeadquartersVouches(t *testing.T) {
	for _, edges := range []int{1, 3} {
		for how, since := range map[faultKind][]tap{oldDisk: {{10 * second, 0}}, powerOff: nil} {
			t.Run(fmt.Sprint(edges, " ", how), func(t *testing.T) {
				s := small(rule{name: "shut", text: "read tap position | alert if above 2.5"})
				s.edges, s.turbines, s.taps = edges, 1, append([]tap{{-minute, 1}}, since...)
				s.gateways = []habit{{protocol: line, components: []string{tapComponent}}, {protocol: line, components: components}}
				s.add(losing(how, 5*second, []int{1, 2, 3}[:edges]...)...)
				s.add(fault{kind: linkDown, at: 35 * second, length: 40 * second, farm: 1})
				play(t, s, func(r *run) {
					for at, want := range map[sample.Time]string{30 * second: "", 70 * second: "farm_restarted"} {
						r.at(at, func() {
							if got := r.unsureInCoverage(); got != want {
								r.Errorf("at %v s the rule's coverage has %q, want %q", at.Seconds(), got, want)
							}
						})
					}
				}, func(r *run) {
					r.sleepUntil(max(r.now(), 2*minute))
					want := ""
					if edges == 1 && how == powerOff {
						want = "edge_crashed"
					}
					if got := r.unsureInCoverage(); got != want {
						r.Errorf("with the link up, the rule's coverage has %q, want %q", got, want)
					}
				})
			})
		}
	}
}

func TestCoverageSaysThatAGatewayWithNoSignOfLifeIsNeverSilent(t *testing.T) {
	for _, dies := range []bool{true, false} {
		t.Run(fmt.Sprint("it dies ", dies), func(t *testing.T) {
			s := small(rule{name: "silent", text: "read tap position | alert if silent for 10m"})
			s.turbines, s.taps = 1, []tap{{-minute, 1}}
			s.gateways = []habit{{protocol: line, components: []string{tapComponent}}, {protocol: line, components: components, steady: true}}
			if dies {
				s.befall(0, sim.Reboot, 5*second, 40*second, 0)
			}
			play(t, s, func(r *run) {
				r.at(30*second, func() {
					if got := r.unsureInCoverage(); got != "no_sign_of_life" {
						r.Errorf("the rule's coverage has %q", got)
					}
				})
			}, nil)
		})
	}
}

// An OPC UA server dies behind a gateway that lives on.
func TestADeadSourceBehindALiveGatewayIsSilentAndMissing(t *testing.T) {
	for _, hasHeartbeat := range []bool{true, false} {
		t.Run(fmt.Sprint("with a heartbeat ", hasHeartbeat), func(t *testing.T) {
			s := small(rule{name: "silent", text: "read tap position | alert if silent for 10s | snapshot only power"})
			s.turbines, s.taps = 1, []tap{{-minute, 1}}
			s.gateways = []habit{{protocol: line, components: append([]string{tapComponent}, components...)}}
			play(t, s, nil, func(r *run) {
				died := r.playServer(r.sent.gateways[0].identity(), switchName, 40*second, hasHeartbeat)
				r.sleepUntil(r.now() + 6*minute)
				alerts := r.list(r.groups[0])
				if len(alerts) != 1 || distance(sample.Time(alerts[0].Time), died+11*second) > 3*second || alerts[0].State != api.Partial {
					r.Fatalf("the server died at %s, and the alerts are %+v", r.when(died), alerts)
				}
				rec, err := r.fetchAll(alerts[0])
				r.check(err)
				unknown := rec.listed(api.Stream{Farm: 1, Key: api.Key{Turbine: 1, Kind: len(r.whole.Kinds) - 1, Sensor: 1}})
				if !unknown.Covers(sample.Span{From: died + 3*second, To: window(alerts[0]).To}) || unknown[0].From < died {
					r.Errorf("the server died at %d, and the record lacks %+v", died, rec.Missing)
				}
				if problems := r.verify(client.SampleRequest{Alert: alerts[0].ID}); len(problems) > 0 {
					r.Errorf("the record doesn't verify: %v", problems)
				}
			})
		})
	}
}

// A kind's second switch has a gateway of its own, which pauses for less than the time that restatements may be apart.
func TestAShortPauseOfOneOfAKindsGatewaysIsListed(t *testing.T) {
	s := small()
	s.turbines, s.taps = 1, []tap{{-minute, 1}}
	s.gateways = []habit{{protocol: line, components: []string{tapComponent}}}
	play(t, s, func(r *run) {
		r.reimport(second, func(cat *catalog.Catalog) { cat.Kinds[len(cat.Kinds)-1].Count = 2 })
	}, func(r *run) {
		other := trust.Identity{Role: trust.Gateway, Farm: 1, Name: "other"}
		paused := r.playServer(other, switchName+" 2", 40*second, true)
		r.sleepUntil(r.now() + 3*second)
		r.playServer(other, switchName+" 2", 5*second, true)
		asked := r.ask(1, api.SnapshotRequest{Sensors: switchName, AfterSeconds: new(1.0)})
		r.playServer(other, switchName+" 2", 15*second, true)
		missing := r.picture(asked).Missing
		if len(missing) != 1 || missing[0].Stream.Sensor != 2 || distance(sample.Time(missing[0].After), paused) > second {
			r.Errorf("it paused at %v, and the record lacks %+v", api.Time(paused), missing)
		}
	})
}

// playServer sends a switch through a gateway for a while, as a subscription that sees it flicker. It returns when it last did.
func (r *run) playServer(gateway trust.Identity, sensor string, length sample.Time, hasHeartbeat bool) (last sample.Time) {
	var tags field.Tags
	tags.Note([]byte("id"), []byte("ns=2;s=Tap"))
	for n := range length / (second / 2) {
		r.sleepUntil(r.now() + second/2)
		w, err := r.groups[1].machines[n%3].process.edge.Inputs().NewWrite("influx", gateway)
		r.check(err)
		reading, part := field.Reading{Time: w.Arrived, Value: float64(n % 2), Source: tags.Source([]byte("opcua"))}, w.Turbine(0, []byte("1"))
		if w.Add(0, part, []byte(sensor), reading); hasHeartbeat {
			w.AddText(0, part, []byte(field.Heartbeat), reading)
		}
		_, _, err = w.Commit(r.ctx)
		r.check(err)
		last = w.Arrived
	}
	return last
}

// The edge that had the backlog's signs of life stops before a carry has summed them up.
func TestABacklogJustBeforeABlackoutLeavesNoGateUnsure(t *testing.T) {
	s := small(whileTapped)
	s.turbines, s.taps = 1, []tap{{-minute, 1}}
	s.gateways = []habit{{protocol: line, components: append([]string{tapComponent}, components...)}}
	s.befall(0, sim.Outage, 5*second, 28*second, 0)
	s.add(fault{kind: blackout, at: 36 * second, length: 5 * second, farm: 1})
	s.trip(whileTapped, 1, 0, 100*second)
	play(t, s, nil, func(r *run) {
		completeAlerts(1)(r)
		r.wantUnsure(r.alerts[0], "")
	})
}
