package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

const (
	recordsHeat    = "read nacelle temp | record if above 70 | snapshot only power"
	recordsHealthy = "read nacelle temp | record if below 70 | at most every 1 min | snapshot only power"
)

// addRecording starts a rule that is none of the script's, so that any alert of it fails the audit.
func (r *run) addRecording(text string) int {
	id := must.Get(r.groups[0].api.AddRule(r.ctx, api.RuleRequest{Name: "routine", Text: text, Confirm: true})).ID
	r.recordings.Store(id, text)
	return id
}

// textOf returns that of any rule whose coverage is audited.
func (r *run) textOf(rule int) string {
	if text, ok := r.recordings.Load(rule); ok {
		return text.(string)
	}
	return r.rules[rule-1].text
}

// auditRecordings waits until each that is from before now has all that was kept, and returns those of farm 1 by turbine and rising time.
func (r *run) auditRecordings() (byTurbine map[int][]sample.Time) {
	var violations []string
	until := api.Time(sample.Now())
	for end := r.now() + deadline + 2*minute; r.now() < end; {
		time.Sleep(45 * time.Second)
		dates, a := r.readDates(), r.newAudit()
		r.sent.mu.Lock()
		a.takeDates(dates)
		r.sent.mu.Unlock()
		byTurbine = map[int][]sample.Time{}
		for _, saved := range slices.Backward(must.Get(r.groups[0].api.Alerts(r.ctx, client.AlertSearch{Reason: api.LinkRecorded, Until: until}))) {
			a.checkLinked(&api.Course{Snapshots: []api.Alert{saved}}, api.Link{ID: saved.ID, Snapshot: saved.Snapshot}, map[string]*record{})
			if around := plan.Window(sample.Time(saved.Time)); spanOf(saved.ByHand.Window).Clip(around) != around {
				a.fail("recording, window: %s has %+v", saved.Snapshot, saved.ByHand.Window)
			}
			if saved.Farm == 1 {
				byTurbine[saved.Turbine] = append(byTurbine[saved.Turbine], sample.Time(saved.Time)-r.origin)
			}
		}
		if violations = a.violations; len(violations) == 0 {
			break
		}
	}
	r.violated(violations)
	return byTurbine
}

// areApart wants no two recordings of a turbine closer than their rule allows.
func (r *run) areApart(byTurbine map[int][]sample.Time, every sample.Time) {
	for turbine := 1; turbine <= r.turbines; turbine++ {
		for i, times := 1, byTurbine[turbine]; i < len(times); i++ {
			if times[i]-times[i-1] < every {
				r.Errorf("recording, too soon: turbine %d has them at %v", turbine, times)
			}
		}
	}
}

func TestARuleRecordsEachEpisodeAndRingsNowhere(t *testing.T) {
	s := small()
	for _, at := range []sample.Time{10 * second, 40 * second, 70 * second} {
		s.trip(rawLimit, 1, 2, at)
	}
	s.events = append(s.events, sim.Event{Type: sim.Outage, Farm: 1, Turbine: 2, At: 35 * second, For: 20 * second})
	s.add(fault{kind: linkDown, at: 5 * second, length: 2 * minute, farm: 1}, fault{kind: powerOff, at: 45 * second, length: 20 * second, farm: 1, machine: leader})
	var id int
	play(t, s, func(r *run) { r.at(0, func() { id = r.addRecording(recordsHeat) }) }, func(r *run) {
		recorded := r.auditRecordings()
		isAt := func(got, want sample.Time) bool { return want <= got && got <= want+100*milli }
		if len(recorded) != 1 || !slices.EqualFunc(recorded[2], []sample.Time{10 * second, 40 * second, 70 * second}, isAt) || len(r.listed) > 0 {
			r.Errorf("it has recorded %v, and raised %+v", recorded, r.listed)
		}
		if farm := must.Get(r.groups[0].api.Rule(r.ctx, id)).Coverage.Farms[0]; farm.Recorded != 3 || farm.LeftOut+farm.WouldFire != 0 {
			r.Errorf("its coverage is %+v", farm)
		}
	})
}

func TestHealthyMinutesAreRecordedAsOftenAsAskedWithinTheBudget(t *testing.T) {
	s := small()
	s.add(fault{kind: kill, at: 97 * second, length: 20 * second, farm: 1, machine: leader})
	var id int
	play(t, s, func(r *run) {
		r.at(0, func() { id = r.addRecording(recordsHealthy) })
		r.at(200*second, func() { must.Get(r.groups[0].api.SetBudget(r.ctx, api.Budget{})) })
		r.at(320*second, func() {})
	}, func(r *run) {
		recorded := r.auditRecordings()
		if r.areApart(recorded, minute); len(recorded[1]) != 3 || len(recorded[2]) != 3 || len(recorded[3]) != 3 {
			r.Errorf("it has recorded %v", recorded)
		}
		coverage := must.Get(r.groups[0].api.Rule(r.ctx, id)).Coverage
		if coverage.Farms[0].LeftOut != 3 || !strings.Contains(coverage.Summary, "the budget had no room") {
			r.Errorf("its coverage is %+v", coverage)
		}
		if _, err := r.groups[0].api.AddRule(r.ctx, api.RuleRequest{Text: recordsHeat, Confirm: true}); err == nil || !strings.Contains(err.Error(), "half of the budget") {
			r.Errorf("with no budget, another such rule gives %v", err)
		}
	})
}

// A rule's hidden alert stays active through a silence, and until it has cleared. Neither is a minute to spend "at most every" on.
func TestNoMinuteIsRecordedInWhichTheTestIsNotMet(t *testing.T) {
	s := small()
	s.events = append(s.events,
		sim.Event{Type: sim.Gap, Farm: 1, Turbine: 1, Kind: "nacelle temp", At: 40 * second, For: 100 * second},
		sim.Event{Type: sim.Step, Farm: 1, Turbine: 2, Kind: "nacelle temp", Value: 80, At: 40 * second, For: 100 * second})
	play(t, s, func(r *run) {
		r.at(0, func() { r.addRecording(recordsHealthy + " | clear after 10 min") })
		r.at(220*second, func() {})
	}, func(r *run) {
		recorded := r.auditRecordings()
		for _, times := range [][]sample.Time{recorded[1], recorded[2]} {
			if len(times) < 2 || times[0] > 40*second || times[1] < 140*second || times[1] > 165*second {
				r.Errorf("it has recorded %v", recorded)
			}
		}
		if r.areApart(recorded, minute); len(recorded[3]) < 3 {
			r.Errorf("the healthy turbine has %v", recorded[3])
		}
	})
}

// recordHeat plays a rule that records once a minute at most, and wants recordings of turbine 2 at about some times.
func recordHeat(t *testing.T, s *script, during func(*run), want ...sample.Time) {
	const text = recordsHeat + " | at most every 1 min"
	var id int
	play(t, s, func(r *run) {
		r.at(0, func() { id = r.addRecording(text) })
		r.at(220*second, func() {})
		during(r)
	}, func(r *run) {
		recorded, hq := r.auditRecordings(), r.groups[0].api
		isAt := func(got, want sample.Time) bool { return want <= got && got <= want+1100*milli }
		if r.areApart(recorded, minute); len(recorded) != 1 || !slices.EqualFunc(recorded[2], want, isAt) {
			r.Errorf("it has recorded %v", recorded)
		}
		if found := must.Get(hq.Alerts(r.ctx, client.AlertSearch{Reason: api.LinkRecorded, AlertFilter: client.AlertFilter{Rule: id}})); len(found) != len(want) {
			r.Errorf("a search by its rule finds %d", len(found))
		}
		leftOut := must.Get(hq.Rule(r.ctx, id)).Coverage.Farms[0].LeftOut
		if tried := must.Get(hq.TryRule(r.ctx, api.TryRequest{Text: text})); !tried.Records || tried.Places[1].Alerts != len(want)+leftOut {
			r.Errorf("with %d left out, a try gives %+v", leftOut, tried)
		}
	})
}

func hot(at, length sample.Time) sim.Event {
	return sim.Event{Type: sim.Step, Farm: 1, Turbine: 2, Kind: "nacelle temp", Value: 80, At: at, For: length}
}

func TestAFaultIsRecordedIfItLastsUntilItsTurn(t *testing.T) {
	s := small()
	s.events = append(s.events, hot(10*second, 3*second), hot(40*second, 3*second), hot(65*second, 10*second), hot(125*second, 2*second), hot(133*second, 3*second))
	recordHeat(t, s, func(*run) {}, 10*second, 70*second, 133*second)
}

func TestALongFaultInABacklogIsRecordedAtEachTurn(t *testing.T) {
	for name, c := range map[string]struct {
		cut, back, backlog sample.Time // Live samples stop at cut, and go on at back. The rest come at backlog.
		want               []sample.Time
	}{
		"oldest first":            {5, 250, 250, []sample.Time{10, 70, 130, 190}},
		"after a later recording": {5, 205, 260, []sample.Time{10, 70, 130, 210}},
		"after its turns":         {20, 205, 260, []sample.Time{10, 70, 130, 210}},
		"long after its alert":    {20, 1150, 1150, []sample.Time{10, 70, 130, 190}},
	} {
		t.Run(name, func(t *testing.T) {
			isHot := func(at sample.Time) bool { return 10 <= at && at < 195 || at == 210 }
			recordWind(t, isHot, c.cut, c.back, c.backlog, c.want)
		})
	}
}

// recordWind plays a gateway with a backlog, and wants recordings at some times. All are in seconds.
func recordWind(t *testing.T, isHigh func(sample.Time) bool, cut, back, backlog sample.Time, want []sample.Time) {
	playHandFedAt(t, 10, false, nil, func(h *handFed) {
		h.addRecording("read wind speed | record if above 30 | at most every 1 min | snapshot only wind speed")
		send := func(from, to sample.Time) {
			var lines []string
			for at := from * second; at < to*second; at += 100 * milli {
				speed := map[bool]int{false: 7, true: 37}[isHigh(at/second)]
				lines = append(lines, fmt.Sprintf(`{"time":%d,"value":%d.%04d}`, (h.origin+at)/milli, speed, at/(100*milli)))
			}
			h.publish("windsnap/1/wind_speed", strings.Join(lines, "\n"), false)
		}
		for at := sample.Time(1); at < backlog+50; at++ {
			if h.sleepUntil(at * second); at == backlog {
				send(cut, back)
			}
			if at <= cut || at > back {
				send(at-1, at)
			} else { // The connection stays open.
				h.publish("windsnap/1/power", fmt.Sprintf(`{"time":%d,"value":%d}`, (h.origin+at*second)/milli, at), false)
			}
		}
		var times []sample.Time
		for _, saved := range slices.Backward(must.Get(h.groups[0].api.Alerts(h.ctx, client.AlertSearch{Reason: api.LinkRecorded}))) {
			times = append(times, (sample.Time(saved.Time)-h.origin)/second)
		}
		if !slices.Equal(times, want) {
			h.Errorf("it has recorded %v, want %v", times, want)
		}
	})
}

// The gateway sends what is live at once, and its backlog slowly.
func TestABacklogsFaultIsRecordedAfterALaterOne(t *testing.T) {
	playHandFedAt(t, 10, false, nil, func(h *handFed) {
		h.addRecording("read wind speed | record if above 30 | at most every 1 min | snapshot only wind speed")
		send := func(from, to sample.Time) {
			var lines []string
			for at := from; at < to; at += 100 * milli {
				speed := 7
				if slices.Contains([]sample.Time{10, 50, 85}, at/second) {
					speed = 37
				}
				lines = append(lines, fmt.Sprintf(`{"time":%d,"value":%d.%04d}`, (h.origin+at)/milli, speed, at/(100*milli)))
			}
			h.publish("windsnap/1/wind_speed", strings.Join(lines, "\n"), false)
		}
		for at := second; at < 260*second; at += second {
			if h.sleepUntil(at); at <= 5*second || at > 80*second {
				send(at-second, at)
			}
			if at == 140*second {
				send(5*second, 80*second)
			}
		}
		var times []sample.Time
		for _, saved := range must.Get(h.groups[0].api.Alerts(h.ctx, client.AlertSearch{Reason: api.LinkRecorded})) {
			times = append(times, (sample.Time(saved.Time)-h.origin)/second)
		}
		if !slices.Equal(times, []sample.Time{85, 10}) {
			h.Errorf("it has recorded %v", times)
		}
	})
}

func TestARaisedBudgetRecordsTheNextFault(t *testing.T) {
	s := small()
	s.events = append(s.events, hot(10*second, 3*second), hot(80*second, 3*second), hot(150*second, 3*second))
	recordHeat(t, s, func(r *run) {
		r.at(5*second, func() { must.Get(r.groups[0].api.SetBudget(r.ctx, api.Budget{})) })
		r.at(130*second, func() { must.Get(r.groups[0].api.SetBudget(r.ctx, api.Budget{DailyMB: 200})) })
	}, 150*second)
}
