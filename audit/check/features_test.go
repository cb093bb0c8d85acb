package check_test

import (
	"fmt"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/audit/record"
	"github.com/windsnap/windsnap/audit/story"
)

// withFeatures gives the faultless farm a slow fault, a recording, receivers, a case, events and new settings, and then changes it.
func withFeatures(change func(f farm)) func(farm) {
	return func(f farm) {
		f.Features = &record.Features{Courses: map[string]api.Course{}}
		f.addSlowFault()
		f.addRecording()
		f.addReceivers()
		f.Features.Case = record.Case{
			Added: []string{"limit"}, Attached: map[string]string{"relay.dat": "12"},
			Kept: api.CaseDetail{Case: api.Case{Files: []api.CaseFile{{Name: "relay.dat", SHA256: "12"}}}, Alerts: []api.Alert{{ID: "limit"}}},
		}
		live := slices.Repeat([]api.Machine{{State: "live"}}, story.Edges)
		f.Features.Reports = []record.Report{{At: at(100), Farm: api.Farm{Edges: live, Headroom: &api.Headroom{Spare: 0.5, CanLoseEdge: true}}}}
		f.Events = []api.EventLog{{Until: api.Time(at(ticks)), Events: []api.TurbineEvent{
			event(story.Pump, 370, 0), event(story.Pump, 400, 1), event(story.Door, 420, 1), event(story.Door, 430, 0),
		}}}
		f.Settings = &api.FarmSettings{
			Version: 1, Latest: 1, Edges: slices.Repeat([]api.EdgeSettings{{Version: 1}}, story.Edges), History: []api.SettingsVersion{{Version: 1}},
		}
		change(f)
	}
}

func event(sensor string, tick int, value api.Float) api.TurbineEvent {
	return api.TurbineEvent{Time: api.Time(at(tick)), Turbine: 1, Sensor: sensor, Value: value, Was: new(1 - value)}
}

// addSlowFault has turbine 1's winding at 130 from 36 s to 105 s, but for 140 at 50 s.
func (f farm) addSlowFault() {
	const id = 10
	f.Kinds = append(slices.Clone(f.Kinds), record.Kind{ID: id, Name: story.Winding, Count: 1})
	winding := signal{story.Winding, 1, 90, 130, [][2]int{{360, 1050}}}
	for tick, m := range f.Gateways[0].Messages {
		reading := record.Reading{Kind: story.Winding, Sensor: 1, Value: winding.value(tick)}
		if tick == 500 {
			reading.Value = 140
		}
		m.Readings = append(m.Readings, reading)
	}
	f.raise("slow", api.Key{Turbine: 1, Kind: id, Sensor: 1}, 710, 130)
	f.Downloads = f.Downloads[:len(f.Downloads)-1]
	f.Features.Linked = []api.Alert{linked("onset", 360), linked("end", 1050)}
	f.Features.Courses["slow"] = api.Course{
		Alert: api.Alert{
			Onset: api.Time(at(360)), Worst: &api.TestedValue{Time: api.Time(at(500)), Value: 140}, Latest: &api.TestedValue{Time: api.Time(at(1060)), Value: 90},
			Linked: []api.Link{{Reason: "onset", ID: "onset", Time: api.Time(at(360))}, {Reason: "end", ID: "end", Time: api.Time(at(1050))}},
		},
		StepSeconds: 1, Points: []api.CoursePoint{{Time: api.Time(at(500)), Low: 130, High: 140}, {Time: api.Time(at(501)), Low: 130, High: 130}},
	}
}

// linked returns a linked snapshot whose id is its reason.
func linked(reason string, tick int) api.Alert {
	return api.Alert{
		ID: reason, Key: api.Key{Turbine: 1}, Time: api.Time(at(tick)), State: api.Complete, Revision: 1,
		ByHand: &api.ByHand{Reason: reason, Window: api.Span{After: api.Time(at(tick-300) - 1), Through: api.Time(at(tick + 300))}},
	}
}

func (f farm) addRecording() {
	rule := f.Rules[slices.IndexFunc(f.Rules, func(r record.Rule) bool { return r.Records })]
	recording := linked("recorded", 400)
	recording.ByHand.Rule, recording.ByHand.Sensors = rule.ID, []api.Key{stream(1, story.Oil, 1).Key}
	f.Features.Linked = append(f.Features.Linked, recording)
	f.Downloads = append(f.Downloads, download(rule, record.Alert{ID: recording.ID, Key: recording.Key, Time: recording.Time}, 400))
}

func (f farm) addReceivers() {
	for _, event := range []string{api.HookAlertRaised, api.HookAlertCleared, api.HookSnapshotSaved} {
		for _, a := range f.Lists[0].Alerts {
			f.Features.Deliveries = append(f.Features.Deliveries,
				record.Delivery{Rule: a.Rule, ID: event + a.ID, Event: event, Signed: true, Accepted: true, Count: 1, Alerts: []string{a.ID}})
		}
	}
	f.Features.States = []record.State{{At: start, Topic: "windsnap/hq/status", Payload: "online"}}
	for _, g := range f.Gateways {
		f.publish(0, g.Turbine, api.StateOK)
	}
}

func (f farm) publish(tick, turbine int, state string) {
	f.Features.States = append(f.Features.States, record.State{
		At: at(tick), Topic: fmt.Sprint("windsnap/hq/farms/1/turbines/", turbine), Payload: fmt.Sprintf(`{"turbine":%d,"state":%q}`, turbine, state),
	})
}

func changeCourse(change func(*api.Course)) func(farm) {
	return withFeatures(func(f farm) {
		course := f.Features.Courses["slow"]
		change(&course)
		f.Features.Courses["slow"] = course
	})
}

// listDown has a blackout end at 56 s, nothing acknowledged until a tick, and a first revision call the farm down until 61 s.
func (f farm) listDown(acknowledged int) {
	f.suffer(record.Fault{Type: record.Kill, Machines: edges(1, 2, 3, 4, 5)}, 500, 560)
	for _, g := range f.Gateways {
		for _, m := range g.Messages {
			if m.Time >= at(500) {
				m.Taken = max(m.Taken, at(acknowledged))
			}
		}
	}
	f.listForAWhile("farm_down")
}

// doubtDoor makes turbine 1 a Sparkplug node, and lists its door as unknown for the half second before a tick.
func (f farm) doubtDoor(tick int) {
	f.Gateways[0].Protocol = record.SparkplugQoS1
	for _, d := range f.Downloads {
		d.Picture.Numbered = append(d.Picture.Numbered, api.TurbineKinds{Turbine: 1, Kinds: []int{0, 1, 2, 3, 4, 5, 6, 7}})
	}
	f.list("switch", tick-5, tick, "source_silent")
}

// moveBridge gives one of turbine 1's messages a twin that is sent to two edges in turn, and never taken.
func (f farm) moveBridge(message int, from, to string) {
	m := f.Gateways[0].Messages[message]
	m.Twin = &record.Message{Sends: []record.Send{{At: m.Sends[0].At, Edge: from}, {At: m.Sends[0].At, Edge: to}}}
}

var featurePlants = []plant{
	{"every feature works", "", withFeatures(func(farm) {})},

	{"a farm is down until it acknowledges", "", func(f farm) { f.listDown(615) }},
	{"a farm is called down long after its return", "4 false-reason", func(f farm) {
		f.listDown(615)
		f.Faults[len(f.Faults)-1].From, f.Faults[len(f.Faults)-1].To = at(400), at(500)
	}},
	{"a farm is called down after it has acknowledged", "4 false-reason", func(f farm) { f.listDown(570) }},
	{"a Sparkplug switch is unknown for nothing", "4 needless-partial", func(f farm) { f.doubtDoor(600) }},
	{"it is unknown after one of two bridges has moved", "4 needless-partial", func(f farm) {
		f.doubtDoor(600)
		f.moveBridge(0, "edge-1", "edge-2")
		f.moveBridge(1, "edge-2", "edge-1")
	}},
	{"it is unknown after both have", "", func(f farm) {
		f.doubtDoor(600)
		f.moveBridge(0, "edge-1", "edge-2")
		f.moveBridge(1, "edge-3", "edge-4")
	}},
	{"both have, and an alert is missed though its gate is known", "8 missed", func(f farm) {
		f.doubtDoor(600)
		f.moveBridge(0, "edge-1", "edge-2")
		f.moveBridge(1, "edge-3", "edge-4")
		f.erase("gate")
	}},
	{"it is unknown until a birth shows its change", "", func(f farm) {
		f.doubtDoor(430)
		f.Gateways[0].Births = []record.Time{at(0), at(430)}
	}},
	{"it is unknown before a change that no birth overtook", "4 needless-partial", func(f farm) {
		f.doubtDoor(430)
		f.Gateways[0].Births = []record.Time{at(0), at(500)}
	}},
	{"two edges are away while one crawls", "", func(f farm) {
		f.listForAWhile("edges_away")
		f.suffer(record.Fault{Type: record.Crawl, Machines: edges(1)}, 480, 620)
		f.suffer(record.Fault{Type: record.Kill, Machines: edges(2)}, 500, 550)
	}},
	{"edges are called away while one crawls", "4 false-reason", func(f farm) {
		f.listForAWhile("edges_away")
		f.suffer(record.Fault{Type: record.Crawl, Machines: edges(1)}, 480, 620)
	}},

	{"a linked snapshot is never saved", "3 linked-unsaved", withFeatures(func(f farm) { f.Features.Linked[0].State = api.Collecting })},
	{"a recording lacks samples", "4 false-complete, 6 undeclared-jump, 10 acknowledged-but-lost", withFeatures(func(f farm) { f.drop("recorded", 300, 310) })},
	{"a recording changes in the crash", "2 revision-changed", withFeatures(func(f farm) { f.download("recorded").DigestAfterCrash = "other" })},
	{"an episode is not recorded", "8 unrecorded", withFeatures(func(f farm) { f.Features.Linked = f.Features.Linked[:2] })},
	{"a healthy minute is recorded", "8 false-recording", withFeatures(func(f farm) {
		extra := linked("extra", 600)
		extra.ByHand.Rule = f.Features.Linked[2].ByHand.Rule
		f.Features.Linked = append(f.Features.Linked, extra)
	})},
	{"an onset is late", "8 wrong-course", changeCourse(func(c *api.Course) { c.Alert.Onset = api.Time(at(361)) })},
	{"the worst value is overlooked", "8 wrong-course", changeCourse(func(c *api.Course) { c.Alert.Worst = &api.TestedValue{Time: api.Time(at(499)), Value: 130} })},
	{"a course stops short", "8 wrong-course", changeCourse(func(c *api.Course) { c.Alert.Latest = c.Alert.Worst })},
	{"a step has the wrong range", "8 wrong-course", changeCourse(func(c *api.Course) { c.Points[1].High = 140 })},
	{"input stays unread", "8 wrong-course", changeCourse(func(c *api.Course) {
		c.Alert.Unread = []api.Span{{After: api.Time(at(600)), Through: api.Time(at(610))}}
	})},
	{"an end has no snapshot", "8 wrong-link", changeCourse(func(c *api.Course) { c.Alert.Linked = c.Alert.Linked[:1] })},
	{"an onset's window is short", "8 wrong-link", withFeatures(func(f farm) { f.Features.Linked[0].ByHand.Window.Through-- })},

	{"a change is no event", "12 missed-event", withFeatures(func(f farm) { f.Events[0].Events = f.Events[0].Events[1:] })},
	{"an event is misdated", "12 false-event", withFeatures(func(f farm) { f.Events[0].Events[0].Time++ })},
	{"one machine has an event too many", "12 false-event", withFeatures(func(f farm) {
		f.Events = append(f.Events, api.EventLog{Events: []api.TurbineEvent{event(story.Door, 600, 1)}})
	})},

	{"a message is badly signed", "12 false-message", withFeatures(func(f farm) { f.Features.Deliveries[0].Signed = false })},
	{"a repeat has other bytes", "12 false-message", withFeatures(func(f farm) {
		f.Features.Deliveries[0].Digest = "first"
		f.Features.Deliveries = append(f.Features.Deliveries, f.Features.Deliveries[0])
		f.Features.Deliveries[len(f.Features.Deliveries)-1].Digest = "second"
	})},
	{"ends are told before raises", "12 false-message", withFeatures(func(f farm) { slices.Reverse(f.Features.Deliveries) })},
	{"a refused message is not repeated", "12 untold", withFeatures(func(f farm) { f.Features.Deliveries[len(f.Features.Deliveries)-1].Accepted = false })},
	{"a flood counts an alert", "", withFeatures(func(f farm) { f.Features.Deliveries[0].Alerts = nil })},
	{"a turbine's state sticks", "12 false-state", withFeatures(func(f farm) { f.publish(900, 1, api.StateUnknown) })},
	{"the publisher stays offline", "12 false-state", withFeatures(func(f farm) { f.Features.States[0].Payload = "offline" })},
	{"a turbine is ok in its alert", "12 false-state", withFeatures(func(f farm) {
		for i := range 3 {
			f.sightings("slow")[i].Alert.Active = true
		}
		f.publish(900, 1, api.StateOK)
	})},

	{"a case loses an alert", "12 left-case", withFeatures(func(f farm) { f.Features.Case.Kept.Alerts = nil })},
	{"a case's file changes", "12 left-case", withFeatures(func(f farm) { f.Features.Case.Kept.Files[0].SHA256 = "13" })},
	{"a true export fails", "12 false-verdict", withFeatures(func(f farm) { f.Features.Case.Refusal = "Words." })},
	{"a forgery passes", "12 false-verdict", withFeatures(func(f farm) { f.Features.Case.ForgeryPassed = true })},
	{"a farm that is behind has headroom", "12 false-headroom", withFeatures(func(f farm) { f.Features.Reports[0].Behind = &api.Behind{} })},
	{"a bare quorum can lose an edge", "12 false-headroom", withFeatures(func(f farm) { f.Features.Reports[0].Edges = f.Features.Reports[0].Edges[:3] })},
	{"an edge keeps its old settings", "12 settings-differ", withFeatures(func(f farm) { f.Settings.Edges[2].Version = 0 })},
	{"settings are undone for nothing", "12 settings-differ", withFeatures(func(f farm) { f.Settings.Latest, f.Settings.History[0].Undone = 2, "Words." })},
}
