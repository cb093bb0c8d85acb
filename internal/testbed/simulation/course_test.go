package simulation

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/memdisk"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// A million seeds from this one on have faults that don't fit in their alerts' windows, and check their courses and linked snapshots.
const firstOfCourses = 620_000_000

var (
	warming = rule{"warming", "read gearbox oil temp | alert if above 95 for 40s | snapshot only power",
		sim.Event{Type: sim.Step, Kind: "gearbox oil temp", Value: 100, For: 90 * second}}
	slowMean = rule{"slow mean", "read gearbox bearing temps | group by turbine | rolling mean 5s | alert if above 90 for 35s",
		sim.Event{Type: sim.Overheat, For: 80 * second}}
	slowStorm = rule{"slow storm", "read grid voltages | warn if below 600 V for 32s | snapshot only grid voltages, power from whole farm",
		sim.Event{Type: sim.GridFault, For: 75 * second}}
	slowAcross = rule{"slow across", "read slip ring temp | rolling mean 1s | compare with farm | alert if below -45 | snapshot only power",
		sim.Event{Type: sim.Step, Kind: "slip ring temp", Value: -40, For: 50 * second}}
	longSilent = rule{"long silent", "read wind speed | group by turbine | warn if silent for 35s",
		sim.Event{Type: sim.Gap, Kind: "wind speed", For: 75 * second}}
)

// slowFaults adds some, and has other faults aim at their onsets, alerts and ends, and at the times when those are followed up.
func (d *drawer) slowFaults() {
	pool := []rule{warming, slowMean, slowStorm, slowAcross, longSilent}
	for _, n := range d.Perm(len(pool))[:pick(d, 1, 2)] {
		r, at, turbine := pool[n], d.between(second, 20*second), d.turbine()
		if r == slowStorm {
			turbine = 0
		}
		d.rules = append(d.rules, r)
		d.trip(r, d.farm(), turbine, at)
		end := at + r.anomaly.For
		d.moments = append(d.moments, at, at+40*second, at+d.between(70*second, 85*second), end, end+d.between(30*second, 45*second))
	}
}

func playCourses(t *testing.T, seed uint64, allowed []kind) {
	play(t, draw(seed, allowed), func(r *run) {
		if seed%2 == 0 {
			r.at(0, func() { r.addRecording(recordsHealthy) })
		}
		if seed%8 == 7 {
			r.at(0, func() { must.Get(r.groups[0].api.SetBudget(r.ctx, api.Budget{})) })
		}
	}, func(r *run) {
		if r.auditCourses(); seed%2 == 0 {
			recorded := r.auditRecordings()
			if r.areApart(recorded, minute); len(recorded) == 0 {
				r.Error("recording, missing: there is none")
			}
		}
	})
}

func TestCoursesAmidDrawnFaults(t *testing.T) {
	allowed := must.Get(parseKinds(""))
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(firstOfCourses+seed), func(t *testing.T) { playCourses(t, firstOfCourses+seed, allowed) })
	}
}

// warmsUp has an oil temp pass its limit at 10 s, peak at 120 s, and come back at 160 s.
func warmsUp() *script {
	s := small(warming)
	for _, e := range []sim.Event{
		{At: 10 * second, For: 110 * second, Value: 100}, {At: 120 * second, For: second, Value: 131}, {At: 121 * second, For: 39 * second, Value: 104},
	} {
		e.Type, e.Kind, e.Farm, e.Turbine = sim.Step, "gearbox oil temp", 1, 2
		s.events = append(s.events, e)
	}
	return s
}

// hasWholeStory checks that of warmsUp.
func hasWholeStory(r *run) {
	courses := r.auditCourses()
	if len(courses) != 1 {
		r.Fatalf("there are %d courses", len(courses))
	}
	a := courses[0].Alert
	isNear := func(t api.Time, want sample.Time) bool {
		return sample.Span{From: want - 1, To: want + second}.Has(sample.Time(t) - r.origin)
	}
	if !isAbout(a.Worst.Value, 131) || !isNear(a.Worst.Time, 120*second) || !isNear(a.Onset, 10*second) || len(a.Linked) != 2 || !isNear(a.Linked[1].Time, 160*second) {
		r.Errorf("it has the onset %s, the worst value %+v and the links %+v", r.when(sample.Time(a.Onset)), a.Worst, a.Linked)
	}
	if linked := r.linked(); len(linked) != 2 || slices.ContainsFunc(linked, func(a api.Alert) bool { return a.State != api.Complete }) {
		r.Errorf("the linked snapshots are %+v", linked)
	}
	r.byHand(0)
}

func TestASlowFaultHasItsOnsetAndOutcome(t *testing.T) {
	play(t, warmsUp(), func(r *run) {
		r.at(150*second, func() {
			for _, g := range r.groups {
				if a := r.list(g)[0]; !a.Active || !isAbout(a.Value, 100) || !isAbout(a.Worst.Value, 131) || !isAbout(a.Latest.Value, 104) || len(a.Linked) != 1 {
					r.Errorf("while it lasts, group %d has %+v, with %+v and %+v", g.farm, a, a.Worst, a.Latest)
				}
			}
		})
	}, func(r *run) {
		hasWholeStory(r)
		for _, a := range append(r.linked(), r.alerts[0]) {
			if problems := r.verify(client.SampleRequest{Alert: a.ID}); len(problems) > 0 {
				r.Errorf("the export of %s fails: %v", a.Snapshot, problems)
			}
		}
	})
}

func TestACourseOutlastsEachEdgeAndTheLink(t *testing.T) {
	s := warmsUp()
	s.add(fault{kind: linkDown, at: 20 * second, length: 4 * minute, farm: 1})
	for edge := range s.edges {
		s.add(fault{kind: powerOff, at: sample.Time(84+40*edge) * second, length: 25 * second, farm: 1, machine: 1 + edge})
	}
	play(t, s, nil, hasWholeStory)
}

// The peak is in a backlog, which comes after the curve has passed it.
func TestACourseTakesInLateSamples(t *testing.T) {
	s := warmsUp()
	s.events = append(s.events, sim.Event{Type: sim.Outage, Farm: 1, Turbine: 2, At: 115 * second, For: 35 * second})
	play(t, s, func(r *run) {
		r.at(149*second, func() {
			course := must.Get(r.groups[0].api.Course(r.ctx, r.list(r.groups[0])[0].ID))
			if !isAbout(course.Alert.Worst.Value, 100) || sample.Time(course.Span.Through) < r.origin+121*second {
				r.Errorf("before the backlog, the worst is %+v through %s", course.Alert.Worst, r.when(sample.Time(course.Span.Through)))
			}
		})
	}, hasWholeStory)
}

func TestACourseListsAGapInOneMemberOfItsGroup(t *testing.T) {
	acrossFarm := rule{"across the farm", "read gearbox oil temp | group by farm | take highest | alert if above 95 for 40s | snapshot only power", warming.anomaly}
	s := small(acrossFarm)
	s.trip(acrossFarm, 1, 2, 10*second)
	s.events = append(s.events, sim.Event{Type: sim.Gap, Farm: 1, Turbine: 3, Kind: "gearbox oil temp", At: 70 * second, For: 15 * second})
	play(t, s, nil, func(r *run) {
		if unread := r.auditCourses()[0].Alert.Unread; len(unread) != 1 || !spanOf(unread[0]).Has(r.origin+80*second) {
			r.Errorf("%+v is unread", unread)
		}
	})
}

func TestAStormSharesItsLinkedSnapshots(t *testing.T) {
	s := small(slowStorm)
	s.trip(slowStorm, 1, 0, 5*second)
	play(t, s, nil, func(r *run) {
		if courses, linked := r.auditCourses(), r.linked(); len(courses) != 9 || len(linked) != 2 {
			r.Errorf("%d courses have %d linked snapshots, want 9 and 2", len(courses), len(linked))
		}
	})
}

func TestTheBudgetListsWhatItLeavesOut(t *testing.T) {
	play(t, warmsUp(), func(r *run) {
		r.at(130*second, func() { must.Get(r.groups[0].api.SetBudget(r.ctx, api.Budget{})) })
	}, func(r *run) {
		a := r.auditCourses()[0].Alert
		if len(r.linked()) != 1 || a.Linked[0].ID == "" || a.Linked[1].LeftOut != api.OverBudget || !isAbout(a.Worst.Value, 131) {
			r.Errorf("it has the links %+v, and the worst value %+v", a.Linked, a.Worst)
		}
	})
}

func TestACourseOutlivesARestore(t *testing.T) {
	for _, backedUp := range []sample.Time{5 * second, 100 * second, 185 * second} {
		t.Run(fmt.Sprint(backedUp.Seconds()), func(t *testing.T) {
			playUnchecked(t, warmsUp(), func(r *run) {
				r.loseSite(backedUp, 240*second, 250*second)
				r.at(280*second, func() {})
			}, hasWholeStory)
		})
	}
}

// With no budget there is no linked snapshot, so the image has every record, and only the course shows that it is one.
// An acknowledgement meanwhile brings the alert's own row up to date.
func TestACourseOutlivesADiskImage(t *testing.T) {
	for _, isAcknowledged := range []bool{false, true} {
		t.Run(fmt.Sprint(isAcknowledged), func(t *testing.T) {
			playUnchecked(t, warmsUp(), func(r *run) {
				var image *memdisk.Disk
				r.at(0, func() { must.Get(r.groups[0].api.SetBudget(r.ctx, api.Budget{})) })
				r.at(185*second, func() { image = r.groups[0].machines[0].disk.Crash(nil) })
				r.putBack(215*second, 225*second, func() *memdisk.Disk { return image })
				if farm := r.groups[1]; isAcknowledged {
					r.at(220*second, func() { must.Get(farm.api.Acknowledge(r.ctx, api.Action{Alerts: []string{r.list(farm)[0].ID}})) })
				}
				r.at(260*second, func() {})
			}, func(r *run) {
				if atHQ, atFarm := r.list(r.groups[0])[0], r.list(r.groups[1])[0]; len(atFarm.Linked) != 2 || !reflect.DeepEqual(atHQ.Linked, atFarm.Linked) {
					r.Errorf("headquarters has the links %+v, and the farm %+v", atHQ.Linked, atFarm.Linked)
				}
			})
		})
	}
}

// isAbout allows for a sensor's noise.
func isAbout(v, want api.Float) bool { return want-1 < v && v < want+1 }

// The slip ring, which the rule does not save, jumps 8 s before the fault begins.
func TestACauseThatNobodyChoseIsSaved(t *testing.T) {
	for _, tripped := range []rule{rawLimit, warming} {
		t.Run(tripped.name, func(t *testing.T) {
			s := small(tripped)
			s.trip(tripped, 1, 2, 20*second)
			s.events = append(s.events, sim.Event{Type: sim.Step, Kind: "slip ring temp", Farm: 1, Turbine: 2, At: 12 * second, For: minute, Value: 90})
			s.add(fault{kind: linkDown, at: 15 * second, length: 2 * minute, farm: 1}, fault{kind: kill, at: 55 * second, length: 20 * second, farm: 1, machine: leader})
			play(t, s, nil, func(r *run) {
				r.auditCourses()
				look := must.Get(r.groups[0].api.Course(r.ctx, r.alerts[0].ID)).Oddest
				left := must.Get(r.groups[0].api.Departures(r.ctx, look.ID)).Left
				if len(left) < 2 || r.whole.Kinds[left[0].Stream.Kind].Name != "slip ring temp" || !isAbout(api.Float(left[0].At), -8) {
					r.Errorf("%s What moved first is %+v", look.Words, left)
				}
			})
		})
	}
}

func TestAStormGetsThreeLooksAndACalmTurbineNoSnapshot(t *testing.T) {
	s := small(storm, rawLimit)
	s.turbines = 5
	s.trip(storm, 1, 0, 5*second)
	s.trip(rawLimit, 1, 1, 80*second)
	play(t, s, nil, func(r *run) {
		r.auditCourses()
		looked := map[int]bool{}
		for _, a := range r.alerts {
			switch look := must.Get(r.groups[0].api.Course(r.ctx, a.ID)).Oddest; {
			case a.Rule == 1 && look != nil:
				looked[a.Turbine] = true
			case a.Rule == 2 && (look.ID != "" || look.LeftOut != "" || look.Judged != sensorsEach-3):
				r.Errorf("the lone alert has %+v", look)
			}
		}
		if len(looked) != 3 {
			r.Errorf("the farm looked at the turbines %v of the storm", looked)
		}
	})
}
