package hq_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/snapshot/snapshottest"
	"github.com/windsnap/windsnap/internal/web/model"
)

func TestAFarmWritesOnlyAsItself(t *testing.T) {
	inBubble(t, 1, 2, func(r *rig) {
		scope := r.alert(r.rule(oilRule), 2, 1, sample.Now())
		one, two := r.connected(1), r.connected(2)
		two.raise(scope)
		one.send(records.Up{Pieces: r.pieces(scope, 2, always), Shelves: []records.Shelf{{ID: "all", Until: sample.Forever}, {ID: "two", Farm: 2, Until: sample.Forever}}})
		forged := *scope.Alert
		forged.Rev, forged.Cleared = 5, sample.Now()
		n := one.post(records.Up{Alerts: []records.Alert{forged}})
		r.await("the connection to end", time.Second, one.pipe.isClosed)
		two.noVerdict(scope)
		if a, _ := r.any().Alert(r.Context(), scope.Alert.ID()); one.isSaved(n) || a.Cleared != 0 || len(r.any().Shelves()) > 0 {
			r.Errorf("farm 1 changed farm 2's alert to %+v, or the shelves to %+v", a, r.any().Shelves())
		}

		gateway := r.farm(2)
		gateway.identity.Role = trust.Gateway
		gateway.dial(r.any())
		r.await("a gateway to be refused", time.Second, gateway.pipe.isClosed)
		two.send(records.Up{})
	})
}

func TestAlertsThatMakeNoSenseAreKeptAndHarmNothing(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		rule, f := r.rule(oilRule+" from neighbours"), r.connected(1)
		for i, spoil := range []func(*records.Alert){
			func(a *records.Alert) { a.Version = 7 },
			func(a *records.Alert) { a.Key.Turbine = 99 },
			func(a *records.Alert) { a.Key.Kind = 999 },
		} {
			scope := r.alert(rule, 1, 1, sample.Now()+sample.Time(i))
			spoil(scope.Alert)
			f.raise(scope)
			f.awaitVerdict(scope, records.Partial, 1, promptly)
			if _, err := r.any().Picture(r.Context(), scope.Alert.ID(), 0); !errors.Is(err, model.ErrNotFound) {
				r.Errorf("its picture: %v", err)
			}
		}
		f.pipe.up <- []byte("\x01not a message")
		r.await("the connection to end", time.Second, f.pipe.isClosed)
	})
}

func TestAlertsArriveInAnyOrder(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		scope, f := r.alert(r.rule(oilRule), 1, 1, sample.Now()), r.connected(1)
		pending, committed, cleared := *scope.Alert, *scope.Alert, *scope.Alert
		pending.Snapshot, cleared.Rev, cleared.Cleared = "", 1, sample.Now()
		renamed := cleared
		renamed.Rev, renamed.Snapshot = 2, "another"
		f.send(records.Up{Alerts: []records.Alert{pending}})
		for _, a := range []records.Alert{committed, cleared, renamed, committed, pending} {
			f.post(records.Up{Alerts: []records.Alert{a, pending}})
			if a.Rev == 0 {
				f.wait(time.Second)
			}
		}
		all, _ := r.any().Alerts(r.Context(), model.Query{Snapshot: scope.Alert.Snapshot})
		if len(all) != 1 || all[0].Cleared == 0 || all[0].Rev != 2 {
			r.Errorf("the alerts are %+v", all)
		}
	})
}

func TestAPendingAlertIsShownAtOnceAndJudgedAsCommitted(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		scope, f := r.alert(r.rule(oilRule), 1, 1, sample.Now()), r.connected(1)
		scope.Alert.Seals = snapshottest.Seals(scope, always, scope.Window.To)
		pending := *scope.Alert
		pending.Snapshot, pending.DataFrom = "", pending.Time-sample.Second // Another edge's finding is committed.
		f.send(records.Up{Alerts: []records.Alert{pending}, Pieces: r.pieces(scope, 1, always)})
		shown, err := r.any().Alert(r.Context(), pending.ID())
		r.check(err)
		f.wait(time.Minute)
		f.noVerdict(scope)

		f.raise(scope)
		f.awaitVerdict(scope, records.Complete, 1, time.Second)
		got, err := r.any().Alert(r.Context(), pending.ID())
		if err != nil || got.Snapshot != scope.Alert.Snapshot || got.DataFrom != scope.Alert.DataFrom || got.Received != shown.Received {
			r.Errorf("it was shown as %+v, and is %+v (%v)", shown, got, err)
		}
	})
}

func TestConfigurationReachesFarmsAndKeepsItsHistory(t *testing.T) {
	inBubble(t, 3, 2, func(r *rig) {
		old, f := r.rule(oilRule), r.farm(1)
		f.connect(r.machines[2], records.Hello{})
		if config := f.awaitDown("the configuration", isConfig).Config; len(config.Rules) != 1 || len(config.Catalog.Farms) != 2 {
			r.Fatalf("the farm got %+v", config)
		}
		version := f.awaitDown("it to be sent again", isConfig).Config.Version
		f.send(records.Up{Status: &records.Status{At: sample.Now(), Config: version, Rules: []records.RuleStatus{{Rule: 1, Watched: 3}}}})
		time.Sleep(time.Minute)
		if slices.ContainsFunc(f.forget(), isConfig) {
			r.Error("a farm that runs the configuration got it again")
		}

		scope := r.alert(old, 1, 3, sample.Now())
		smaller := catalog.Reference(2, 2)
		smaller.Version = 3
		next := snapshottest.Rule(r, smaller, 1, oilRule)
		next.Version = 2
		r.edit(model.Edit{Catalog: smaller, Rules: []model.RuleChange{{Rule: *next, What: model.RuleRechecked, By: "bo", At: sample.Now()}}})
		if config := f.awaitDown("the new configuration", isConfig).Config; config.Version != version+1 || config.Rules[0].Version != 2 {
			r.Errorf("the farm got %+v", config)
		}
		if err := r.any().Edit(r.Context(), model.Edit{Base: version}); !errors.Is(err, model.ErrConflict) {
			r.Errorf("an edit of an old version: %v", err)
		}
		// The turbine has left the catalogue, but not the one that the alert's rule ran with.
		f.send(records.Up{Alerts: []records.Alert{*scope.Alert}, Pieces: r.pieces(scope, 1, always)})
		f.awaitVerdict(scope, records.Complete, 1, promptly)
		f.send(records.Up{Status: &records.Status{At: sample.Now(), Config: version}})
		time.Sleep(promptly)
		for _, m := range r.machines {
			history, _ := m.RuleHistory(r.Context(), 1)
			fleet, _ := m.Fleet(r.Context())
			if len(history) != 2 || history[1].By != "bo" || len(fleet.HQ) != 3 || len(fleet.Farms) != 1 ||
				fleet.Farms[0].Config != version || fleet.Farms[0].Rules[0].Watched != 3 {
				r.Errorf("%s has history %+v and fleet %+v", m.name, history, fleet)
			}
		}
	})
}

func TestTheFleetShowsDeadLinksAndMachines(t *testing.T) {
	inBubble(t, 3, 1, func(r *rig) {
		leader, other := r.roles()
		f := r.farm(1)
		f.connect(other, records.Hello{})
		first := f.pipe
		f.connect(leader, records.Hello{})
		f.wait(20 * time.Second)
		if fleet, _ := other.Fleet(r.Context()); !fleet.Farms[0].LinkUp || !first.isClosed() {
			r.Errorf("the old connection is open, or the fleet is %+v", fleet)
		}
		r.powerOff(leader)
		time.Sleep(15 * time.Second)
		fleet, _ := other.Fleet(r.Context())
		for _, m := range fleet.HQ {
			if fleet.Farms[0].LinkUp || (m.State == "down") != (m.Name == leader.name) {
				r.Errorf("the fleet is %+v", fleet)
			}
		}
	})
}

func TestCutsCrossFarms(t *testing.T) {
	inBubble(t, 3, 3, func(r *rig) {
		rule := r.rule("read wind speed | critical if above 50 | snapshot only power from all farms")
		farms := []*farm{r.farm(1), r.farm(2), r.farm(3)}
		relay := func(f *farm) *records.Relay {
			time.Sleep(promptly)
			f.forget()
			return f.awaitDown("a relay", func(d *records.Down) bool { return d.Relay != nil }).Relay
		}
		farms[0].connect(r.machines[0], records.Hello{})
		farms[1].connect(r.machines[1], records.Hello{})
		start := sample.Now()
		farms[2].connect(r.machines[2], records.Hello{})
		r.check(farms[2].pipe.Close())

		first, second := r.alert(rule, 1, 1, start+1), r.alert(rule, 1, 2, start+sample.Second/2)
		second.Alert.Snapshot = first.Alert.Snapshot
		farms[0].raise(first)
		rev := relay(farms[1]).Cuts[0].Rev
		farms[0].raise(second)
		got := relay(farms[1])
		if len(got.Cuts) != 1 || got.Cuts[0].Rev <= rev ||
			len(got.Cuts[0].Parts) != 1 || got.Cuts[0].Parts[0].Farm != 2 || got.Cuts[0].Parts[0].Span != first.Window.Hull(second.Window) {
			r.Fatalf("the relay is %+v", got)
		}
		farms[1].forget()
		for i, f := range farms[:2] {
			f.send(records.Up{Pieces: slices.Concat(r.pieces(first, i+1, always), r.pieces(second, i+1, always))})
		}
		farms[1].send(records.Up{Cuts: []records.CutAnswer{{ID: got.Cuts[0].ID, Rev: got.Cuts[0].Rev}}})
		farms[1].awaitDown("a relay with no cuts", func(d *records.Down) bool { return d.Relay != nil && len(d.Relay.Cuts) == 0 })

		farms[0].awaitVerdict(first, records.Partial, 1, 297*time.Second)
		missing := r.picture(r.any(), first, 1).Missing
		if len(missing) != 3 || missing[0].Farm != 3 || !strings.Contains(missing[0].Detail, "Farm 3's link has been down") {
			r.Errorf("missing %+v", missing)
		}
		farms[2].connect(r.machines[0], records.Hello{})
		if got = relay(farms[2]); len(got.Cuts) != 1 {
			r.Fatalf("the farm that came back got %+v", got)
		}
		farms[2].send(records.Up{Pieces: r.pieces(first, 3, always), Cuts: []records.CutAnswer{{ID: got.Cuts[0].ID, Rev: got.Cuts[0].Rev}}})
		farms[0].awaitVerdict(first, records.Complete, 2, promptly)
	})
}

func TestActionsAndShelvesGoUntilTheFarmShowsThem(t *testing.T) {
	inBubble(t, 3, 2, func(r *rig) {
		scope, f := r.alert(r.rule(oilRule), 1, 1, sample.Now()), r.connected(1)
		f.raise(scope)
		r.check(f.pipe.Close())
		ack := records.Ack{By: "ada", Note: "crew sent", At: sample.Now()}
		shelf := records.Shelf{ID: "crew", Turbine: 1, Until: sample.Now() + sample.Hour, Changed: sample.Now()}
		m := r.machines[1]
		time.Sleep(promptly)
		r.check(m.Act(r.Context(), 1, []records.Action{{Alert: scope.Alert.ID(), Ack: ack}}))
		r.check(m.Shelve(r.Context(), shelf))
		r.check(m.Shelve(r.Context(), records.Shelf{ID: "elsewhere", Farm: 2, Until: shelf.Until, Changed: 1}))
		if acked, _ := m.Alerts(r.Context(), model.Query{Acked: new(true)}); len(acked) != 1 || *acked[0].Ack != ack {
			r.Errorf("acknowledged: %+v", acked)
		}

		f.connect(r.machines[2], records.Hello{})
		isAction := func(d *records.Down) bool { return len(d.Actions) == 1 && d.Actions[0].Ack == ack }
		isShelf := func(d *records.Down) bool { return len(d.Shelves) > 0 }
		for range 2 {
			f.awaitDown("the action", isAction)
			if got := f.awaitDown("the shelf", isShelf).Shelves; !slices.Equal(got, []records.Shelf{shelf}) {
				r.Errorf("the farm got shelves %+v", got)
			}
		}
		scope.Alert.Rev, scope.Alert.Ack = 1, &ack
		own := records.Shelf{ID: "own", Farm: 1, Until: shelf.Until, Changed: sample.Now()}
		f.send(records.Up{Alerts: []records.Alert{*scope.Alert}, Shelves: []records.Shelf{shelf, own}})
		f.forget()
		f.wait(time.Minute)
		if heard := f.forget(); slices.ContainsFunc(heard, isAction) || slices.ContainsFunc(heard, isShelf) || !slices.Contains(m.Shelves(), own) {
			r.Errorf("the farm heard %+v, and the shelves are %+v", heard, m.Shelves())
		}
		if fleet, err := m.Fleet(r.Context()); err != nil || fleet.Farms[0].Shelves["crew"].Changed != shelf.Changed {
			r.Errorf("another machine knows this of the farm's shelves: %+v, %v", fleet.Farms, err)
		}
	})
}

func TestAnyMachineCanAskAFarm(t *testing.T) {
	inBubble(t, 3, 2, func(r *rig) {
		f := r.connected(1)
		time.Sleep(promptly)
		go func() {
			ask := f.awaitDown("the question", func(d *records.Down) bool { return d.Ask != nil }).Ask
			f.post(records.Up{Answer: &records.Answer{N: ask.N, Probes: []records.Probe{{Value: float64(ask.Turbine)}}}})
		}()
		if probes, err := r.machines[2].Probe(r.Context(), 1, 5, 3); err != nil || len(probes) != 1 || probes[0].Value != 3 {
			r.Errorf("probes %+v: %v", probes, err)
		}
		for farm := 1; farm <= 2; farm++ { // One stays silent, and one has no link.
			if _, err := r.any().Probe(r.Context(), farm, 5, 3); !errors.Is(err, model.ErrRefused) {
				r.Errorf("farm %d: %v", farm, err)
			}
		}
	})
}

// A farm dials every machine at once, and more than one may answer.
func TestAConnectionThatSaysNothingReplacesNone(t *testing.T) {
	inBubble(t, 3, 1, func(r *rig) {
		f := r.farm(1)
		f.connect(r.machines[0], records.Hello{})
		for _, m := range r.machines {
			r.farm(1).dial(m)
		}
		f.wait(20 * time.Second)
		if f.pipe.isClosed() {
			r.Error("the connection in use was closed")
		}
	})
}

func TestAMachineThatHasLostItsQuorumLetsAMessengerGo(t *testing.T) {
	inBubble(t, 3, 1, func(r *rig) {
		f := r.farm(1)
		f.dial(r.machines[0])
		f.send(records.Up{Hello: &records.Hello{Messenger: true}})
		r.powerOff(r.machines[1:]...)
		r.await("the connection's end", 10*time.Second, f.pipe.isClosed)
	})
}

func TestOnlyAMachineThatIsCutOffLetsItsFarmsGoAtOnce(t *testing.T) {
	for _, isCutOff := range []bool{true, false} {
		t.Run(fmt.Sprint(isCutOff), func(t *testing.T) {
			inBubble(t, 3, 1, func(r *rig) {
				leader, other := r.roles()
				f := r.farm(1)
				f.connect(other, records.Hello{})
				time.Sleep(time.Second)
				r.powerOff(slices.DeleteFunc(r.live(), func(m *machine) bool { return m == other || m != leader && !isCutOff })...)
				if time.Sleep(2 * time.Second); f.pipe.isClosed() != isCutOff {
					r.Errorf("its connection is closed: %t", f.pipe.isClosed())
				}
			})
		})
	}
}
