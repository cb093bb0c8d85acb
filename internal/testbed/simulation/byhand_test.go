package simulation

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/sample"
)

// ask takes a snapshot by hand at headquarters (0) or at a farm.
func (r *run) ask(where int, req api.SnapshotRequest) api.Alert {
	order, err := r.groups[where].api.TakeSnapshot(r.ctx, req)
	r.check(err)
	return *order.Alert
}

// byHand returns what headquarters lists, which must be some number of snapshots by hand.
func (r *run) byHand(count int) []api.Alert {
	found, err := r.groups[0].api.Alerts(r.ctx, client.AlertSearch{ByHand: true})
	r.check(err)
	if len(found) != count {
		r.Fatalf("headquarters has %d snapshots by hand, want %d: %+v", len(found), count, found)
	}
	return found
}

// wantByHand checks a record. It must be of a number of sensors, and lack only what reasons explain.
func (r *run) wantByHand(asked api.Alert, sensors int, reasons ...string) *record {
	a := r.newAudit()
	rec := a.checkByHand(asked)
	r.violated(a.violations)
	var given []string
	for _, m := range rec.Missing {
		given = append(given, m.Reason)
	}
	slices.Sort(given)
	isSame := rec.Alert.Snapshot == asked.Snapshot && rec.Window == asked.ByHand.Window
	if !isSame || rec.Alert.Revision == 0 || rec.Progress.Streams != sensors || !slices.Equal(slices.Compact(given), reasons) {
		r.Errorf("%s is %s with %d streams, and lacks %+v; want %d, and the reasons %v", asked.Snapshot, rec.Alert.State, rec.Progress.Streams, rec.Missing, sensors, reasons)
	}
	if isComplete := rec.Alert.State == api.Complete; isComplete != (len(reasons) == 0) {
		r.Errorf("%s is %s", asked.Snapshot, rec.Alert.State)
	}
	return rec
}

// checkByHand holds a record against what the gateways sent.
func (a *audit) checkByHand(asked api.Alert) *record {
	rec, err := a.fetchAll(asked)
	a.check(err)
	a.sent.mu.Lock()
	defer a.sent.mu.Unlock()
	a.identify(rec)
	for _, part := range rec.Raw {
		for _, s := range a.sensorsOf(part) {
			a.checkKept(rec, s, spanOf(part.Span))
			a.checkHoles(rec, s, spanOf(part.Span))
		}
	}
	return rec
}

const sensorsEach = 14

// The audit of every story also shows that no list or feed has taken one for an alert, and that no sample crossed twice.
func TestByHandNowAndInThePast(t *testing.T) {
	s := small(rawLimit)
	s.trip(rawLimit, 1, 1, 5*second)
	var now, past, more api.Alert
	play(t, s, func(r *run) {
		r.at(20*second, func() { now = r.ask(0, api.SnapshotRequest{Turbines: []int{2}}) })
		r.at(200*second, func() {
			past = r.ask(1, api.SnapshotRequest{Sensors: "power, wind speed", At: api.Time(r.origin + 40*second)})
			alert := r.list(r.groups[0])[0]
			before := r.picture(alert)
			more = r.ask(0, api.SnapshotRequest{MoreOf: alert.Snapshot, Sensors: "slip ring temp", AfterSeconds: new(150.0)})
			r.at(215*second, func() {
				r.wantByHand(now, sensorsEach)
				r.wantByHand(past, 6)
				r.wantByHand(more, before.Progress.Streams+1)
				if more.Time != alert.Time || more.ByHand.Window.After != before.Window.After || r.picture(alert).Alert.Revision != 1 {
					r.Errorf("%+v is not more of %+v, or has changed it", more, alert)
				}
				if problems := r.verify(client.SampleRequest{Alert: more.ID}); len(problems) > 0 {
					r.Errorf("its export fails: %v", problems)
				}
				r.byHand(3)
			})
		})
	}, completeAlerts(1))
}

func TestByHandWaitsForTheLink(t *testing.T) {
	s := small()
	s.hq = 3
	s.add(fault{kind: linkDown, at: second, length: 6 * minute, farm: 1})
	s.add(fault{kind: powerOff, at: 25 * second, length: 20 * second, farm: 0, machine: 1}, fault{kind: blackout, at: 100 * second, length: second, farm: 1})
	req := api.SnapshotRequest{Key: "once", Turbines: []int{1}}
	var atHQ, atFarm api.Alert
	play(t, s, func(r *run) {
		r.at(20*second, func() { atHQ, atFarm = r.ask(0, req), r.ask(1, req) })
		r.at(35*second, func() {
			if again := r.ask(0, req); again.Snapshot != atHQ.Snapshot || again.Time != atHQ.Time || !again.WaitsForFarm {
				r.Errorf("asked again, %+v became %+v", atHQ, again)
			}
		})
		r.at(20*second+deadline, func() {
			r.wantByHand(atHQ, sensorsEach, "farm_unreachable")
			if !r.byHand(1)[0].WaitsForFarm {
				r.Error("it is shown as delivered")
			}
		})
		r.at(7*minute, func() {
			r.wantByHand(atHQ, sensorsEach)
			r.wantByHand(atFarm, sensorsEach)
			if slices.ContainsFunc(r.byHand(2), func(a api.Alert) bool { return a.WaitsForFarm }) {
				r.Error("it is still shown as not delivered")
			}
		})
	}, nil)
}

func TestByHandOutlivesTheLeader(t *testing.T) {
	for where, name := range []string{"asked at headquarters", "asked at the farm"} {
		t.Run(name, func(t *testing.T) {
			s := small()
			s.add(fault{kind: powerOff, at: 10*second + 50*milli, length: 80 * second, farm: 1, machine: leader})
			req := api.SnapshotRequest{Key: "once", Sensors: "everything"}
			var asked api.Alert
			play(t, s, func(r *run) {
				r.at(10*second, func() { asked = r.ask(where, req) })
				r.at(20*second, func() { r.ask(where, req) })
				r.at(60*second, func() {
					r.wantByHand(asked, 3*sensorsEach)
					r.byHand(1)
				})
			}, nil)
		})
	}
}

func TestByHandNeedsItsMarkers(t *testing.T) {
	s := small()
	s.add(fault{kind: suppressMarkers, at: second, length: 310 * second, farm: 1})
	var asked api.Alert
	play(t, s, func(r *run) {
		r.at(5*second, func() { asked = r.ask(0, api.SnapshotRequest{Turbines: []int{1}}) })
		r.at(305*second, func() {
			if rec := r.wantByHand(asked, sensorsEach, "marker_not_arrived"); len(rec.samples) > 0 {
				r.Errorf("it has samples of %v", rec.streams())
			}
		})
		r.at(360*second, func() { r.wantByHand(asked, sensorsEach) })
	}, nil)
}

func TestByHandSaysWhatTheLogHasDropped(t *testing.T) {
	s := small()
	s.holdMB = new(int64(0))
	play(t, s, func(r *run) {
		r.at(3*minute, func() {
			order, err := r.groups[1].api.TakeSnapshot(r.ctx, api.SnapshotRequest{Turbines: []int{1}, BeforeSeconds: new(120.0), AfterSeconds: new(0.0)})
			r.check(err)
			reach := sample.Now() - sample.Time(order.LogFrom)
			if len(order.Warnings) != 1 || reach < 40*second || reach > 60*second {
				r.Errorf("the log is said to reach back %v s, with the warnings %q", reach.Seconds(), order.Warnings)
			}
			r.at(200*second, func() {
				for _, m := range r.wantByHand(*order.Alert, sensorsEach, "hold_full").Missing {
					if m.Through > order.LogFrom || m.Through < order.LogFrom-api.Time(15*second) {
						r.Errorf("%v is missing through %s, and the log was said to begin at %s", m.Stream, m.Through, order.LogFrom)
					}
				}
			})
		})
	}, nil)
}

// The link needs over a minute for what was asked for, which is older than the alert's window, and overlaps it.
func TestByHandGivesWayToAlerts(t *testing.T) {
	s := small(rawLimit)
	s.turbines, s.hz = 1, 100
	s.trip(rawLimit, 1, 1, 20*second)
	s.add(fault{kind: linkFade, at: second, length: 55 * second, farm: 1, value: 20_000})
	play(t, s, func(r *run) {
		r.at(15*second, func() {
			for ago := 5.0; ago < 65; ago += 10 {
				r.ask(1, api.SnapshotRequest{AgoSeconds: ago, Sensors: "everything", BeforeSeconds: new(5.0), AfterSeconds: new(5.0)})
			}
		})
		r.at(52*second, func() {
			waiting := slices.ContainsFunc(r.byHand(6), func(a api.Alert) bool { return a.State == api.Collecting })
			if alert := r.list(r.groups[0])[0]; alert.State != api.Complete || !waiting {
				r.Errorf("the alert is %s, and snapshots by hand are waiting: %t", alert.State, waiting)
			}
		})
		r.at(75*second, func() {
			for _, asked := range r.byHand(6) {
				r.wantByHand(asked, sensorsEach)
			}
		})
	}, completeAlerts(1))
}

// After an hour the uplink has forgotten what headquarters has. The audit fails if any of it crosses again.
func TestMoreOfAnOldSnapshot(t *testing.T) {
	s := small(rawLimit)
	s.edges, s.turbines = 1, 1
	s.trip(rawLimit, 1, 1, 5*second)
	later := quickOrLong(2*minute, 65*minute)
	play(t, s, func(r *run) {
		r.at(later, func() {
			more := r.ask(0, api.SnapshotRequest{MoreOf: r.list(r.groups[0])[0].ID, Sensors: "everything", AfterSeconds: new(60.0)})
			r.at(later+10*second, func() { r.wantByHand(more, sensorsEach) })
		})
	}, completeAlerts(1))
}
