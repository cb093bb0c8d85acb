package hq_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/snapshot/snapshottest"
	"github.com/windsnap/windsnap/internal/web/access"
	"github.com/windsnap/windsnap/internal/web/model"
)

// goingBack runs a test with a backup, and with a disk image. keep takes one, and returns what goes back to it.
func goingBack(t *testing.T, test func(r *rig, keep func() (goBack func()))) {
	for _, way := range []string{"backup", "image"} {
		t.Run(way, func(t *testing.T) {
			inBubble(t, 1, 2, func(r *rig) {
				test(r, func() func() {
					disk, back := r.any().disk.Crash(nil), r.startOn
					if way == "backup" {
						disk, back = r.backup(), r.restore
					}
					time.Sleep(time.Minute)
					return func() { time.Sleep(time.Minute); back(disk); time.Sleep(time.Second) }
				})
			})
		})
	}
}

// gets connects as a farm that runs a configuration, or none, and returns the one that it is sent.
func (r *rig) gets(farm int, ran *records.Config) *records.Config {
	f := r.farm(farm)
	if ran == nil {
		f.connect(r.any(), records.Hello{Release: records.Release})
	} else {
		f.running(ran)
	}
	defer time.Sleep(time.Second)
	return f.awaitDown("the configuration", isConfig).Config
}

func (r *rig) accessState() *access.State { return must.Get(access.Decode(r.any().Config().Access)) }

func (r *rig) editAccess(change func(*access.State)) {
	state := r.accessState()
	change(state)
	r.edit(model.Edit{Access: state.Encode()})
}

func (r *rig) addGateway(name string, farm int) {
	r.editAccess(func(s *access.State) {
		r.check(s.Add(access.Account{Name: name, Role: api.Gateway, Farm: farm, Token: access.Digest(name), Created: sample.Now()}))
	})
}

func (r *rig) editPolicy(change func(*model.Policy)) {
	p := r.any().Policy()
	p.Version, p.Webhooks = p.Version+1, slices.Clone(p.Webhooks)
	change(&p)
	r.check(r.any().SetPolicy(r.Context(), p))
}

func accountsIn(config *records.Config) string {
	var names []string
	for _, a := range must.Get(access.Decode(config.Access)).Accounts {
		names = append(names, a.Name)
	}
	return strings.Join(names, " ")
}

func TestGoingBackCutsOffNoGateway(t *testing.T) {
	goingBack(t, func(r *rig, keep func() func()) {
		r.addGateway("old", 1)
		goBack := keep()
		r.addGateway("new", 1)
		r.addGateway("leaked", 1)
		r.addGateway("other", 2)
		r.changeAccess([]string{"boss"}, "old")
		first := r.gets(1, nil)
		r.changeAccess(nil, "leaked")
		r.addGateway("newest", 2)
		second := r.gets(2, nil)
		goBack()
		if got := accountsIn(r.gets(2, second)); got != "other newest" {
			r.Errorf("farm 2 gets %q", got)
		}
		if got := accountsIn(r.gets(1, first)); got != "other newest new" {
			r.Errorf("farm 1 gets %q", got)
		}
		r.changeAccess(nil, "new")
		if got := accountsIn(r.gets(1, first)); got != "other newest" {
			r.Errorf("after a revocation that it has missed, farm 1 gets %q", got)
		}
	})
}

func TestAFarmThatConnectsAfterTheConfirmationStillEndsARevokedToken(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		ran := r.revokeAndRestore()[2]
		r.editAccess((*access.State).Confirm)
		if got := accountsIn(r.gets(1, ran)); got != "kept" {
			r.Errorf("the farm gets %q", got)
		}
		r.admits("after the farm", "kept")
		emptied := copyOf(ran)
		emptied.Access = (&access.State{Seal: must.Get(access.Decode(ran.Access)).Seal}).Encode()
		r.gets(1, emptied)
		r.admits("after its second word", "kept")
	})
}

func TestAnEdgeThatWasReplacedSinceTheBackupIsStillGuarded(t *testing.T) {
	goingBack(t, func(r *rig, keep func() func()) {
		admit := func(host string) {
			r.editAccess(func(s *access.State) {
				r.check(s.Admit(&access.Holder{Identity: trust.Identity{Role: trust.Edge, Farm: 1, Name: "e1"}, Hosts: []string{"e1", host}, Joined: sample.Now()}, true))
			})
		}
		admit("old")
		goBack := keep()
		admit("bank.example")
		ran := r.gets(1, nil)
		goBack()
		r.gets(1, ran)
		state := r.accessState()
		if holder := state.FindHolder(1, "e1"); state.IsRevoked(holder.Identity) || !slices.Equal(holder.Hosts, []string{"e1"}) {
			r.Errorf("the register has %+v, and revokes %+v", holder, state.Revoked)
		}
		r.refused(r.any().MayReplace(r.Context(), 1, "e1", state, false), "only copy")
	})
}

func webhook(id string) model.Webhook {
	return model.Webhook{ID: id, URL: "https://good.example/" + id, Secret: "secret", Events: []string{api.HookAlertRaised}}
}

func (r *rig) webhooks() string {
	var ids []string
	for _, w := range r.any().Policy().Webhooks {
		ids = append(ids, w.ID)
	}
	slices.Sort(ids)
	return strings.Join(ids, " ")
}

func TestChangesOfWebhooksComeBackFromAFarm(t *testing.T) {
	goingBack(t, func(r *rig, keep func() func()) {
		r.editPolicy(func(p *model.Policy) {
			p.Webhooks = []model.Webhook{webhook("dropped"), webhook("kept"), webhook("contractor")}
		})
		goBack := keep()
		r.editPolicy(func(p *model.Policy) { p.Webhooks = append(p.Webhooks, webhook("brief")) })
		earlier := r.gets(2, nil)
		r.editPolicy(func(p *model.Policy) { p.Webhooks = append(p.Webhooks[:2], webhook("desk"), webhook("chat")) })
		ran := r.gets(1, nil)
		if bytes.Contains(records.Marshal(ran), []byte("good.example")) {
			r.Error("a farm can read a webhook's address")
		}
		if goBack(); r.any().Config().Floor != 0 && !strings.Contains(r.problems(), "webhooks list") {
			r.Errorf("before any farm has connected, health says %q", r.problems())
		}
		r.editPolicy(func(p *model.Policy) {
			p.Webhooks[0] = webhook("chat")
			p.Webhooks[0].ID = "again"
		})
		for farm, config := range []*records.Config{ran, earlier} {
			if r.gets(farm+1, config); r.webhooks() != "again desk kept" {
				r.Errorf("after farm %d the webhooks are %q", farm+1, r.webhooks())
			}
		}
	})
}

func TestAWebhookThatComesBackHearsOfTheAlertsThatCameFirst(t *testing.T) {
	goingBack(t, func(r *rig, keep func() func()) {
		rule, goBack := r.rule(oilRule), keep()
		desk := r.listen(api.HookAlertRaised)
		ran := r.gets(1, nil)
		goBack()
		f, scope := r.farm(1), r.alert(rule, 1, 1, sample.Now())
		scope.Alert.Cleared = sample.Now()
		f.connect(r.any(), records.Hello{Release: records.Release, Config: ran.Version})
		f.raise(scope)
		f.send(records.Up{Recital: ran.Recite()})
		if f.wait(20 * time.Second); len(desk.about(scope)) != 1 {
			r.Errorf("it heard %+v", desk.about(scope))
		}
	})
}

func TestGoingBackRevivesNoGrantOfCompanySignIn(t *testing.T) {
	goingBack(t, func(r *rig, keep func() func()) {
		grant := func(group string) {
			r.editPolicy(func(p *model.Policy) {
				p.Provider = &access.Provider{Grants: []access.Grant{{Group: group, Role: api.Admin}}}
			})
		}
		works := func(group string) bool {
			a := r.any().Policy().Provider.Account("ida", []string{group})
			return a != nil && !a.Unconfirmed
		}
		grant("duty")
		goBack := keep()
		grant("others")
		ran := r.gets(1, nil)
		if goBack(); r.any().Config().Floor != 0 && (works("duty") || !strings.Contains(r.problems(), "company sign-in")) {
			r.Errorf("the backup's grant works, or health says %q", r.problems())
		}
		grant("duty") // As a confirmation does.
		if r.gets(1, ran); works("duty") || works("others") || r.any().Policy().Provider.Grants[0].Group != "others" {
			r.Errorf("after the farm, it is %+v", r.any().Policy().Provider)
		}
	})
}

func TestGoingBackDeletesNothingByAnOldRetention(t *testing.T) {
	goingBack(t, func(r *rig, keep func() func()) {
		r.editPolicy(func(p *model.Policy) { p.RetentionDays, p.TrendsKept = 2, new(40) })
		scope, f := r.alert(r.rule(oilRule), 1, 1, sample.Now()), r.connected(1)
		scope.Alert.Cleared = sample.Now()
		f.send(records.Up{Alerts: []records.Alert{*scope.Alert}, Pieces: r.pieces(scope, 1, always)})
		f.awaitVerdict(scope, records.Complete, 1, promptly)
		goBack := keep()
		r.changeAccess([]string{"later"})
		r.check(r.any().Review(r.Context(), []records.AlertID{scope.Alert.ID()}, func(model.Review) (model.Review, error) { return model.Review{Hold: true}, nil }))
		ran := r.gets(1, nil)
		goBack()
		r.powerOff(r.machines...)
		time.Sleep(72 * time.Hour)
		r.boot(r.machines[0])
		r.settle()
		f = r.farm(1)
		f.running(r.gets(1, ran))
		f.send(records.Up{Status: &records.Status{At: sample.Now(), Config: r.any().Config().Version}})
		r.editAccess((*access.State).Confirm)
		isKept := func() bool {
			f.wait(3 * time.Minute)
			_, err := r.any().Alert(r.Context(), scope.Alert.ID())
			return err == nil
		}
		if !isKept() || r.any().Policy().TrendDays() != 0 || !strings.Contains(r.problems(), "retention of 2 days") {
			r.Fatalf("the alert has gone, the policy is %+v, or health says %q", r.any().Policy(), r.problems())
		}
		if r.editPolicy(func(p *model.Policy) { p.RetentionDays = 2 }); isKept() {
			r.Error("retention does not work once it is set again")
		}
	})
}

func textsIn(config *records.Config) (texts []string) {
	for _, rule := range config.Rules {
		texts = append(texts, fmt.Sprint(min(rule.ID, 9), " ", rule.Text))
	}
	return texts
}

func TestRulesComeBackFromAFarm(t *testing.T) {
	const tighter, sway = "read power | warn if above 2000", "read mast sway | warn if above 5"
	goingBack(t, func(r *rig, keep func() func()) {
		r.save(1, 1, model.RuleAdded, "read power | warn if above 3000")
		r.save(2, 1, model.RuleAdded, stateRule)
		goBack := keep()
		r.save(1, 2, model.RuleChanged, tighter)
		r.save(3, 1, model.RuleAdded, oilRule)
		r.check(r.importing("mast sway"))
		r.save(4, 1, model.RuleAdded, sway)
		ran := r.gets(1, nil)
		goBack()
		r.save(2, r.any().Config().Rules[1].Version+1, model.RuleRemoved, stateRule)

		forged := copyOf(ran)
		forged.Rules[0].Text = "read power | warn if above 1"
		if got := textsIn(r.gets(2, forged)); !slices.Equal(got, []string{"1 read power | warn if above 3000"}) {
			r.Errorf("on a farm's own word, the rules are %q", got)
		}
		for range 2 {
			got := r.gets(1, ran)
			if !slices.Equal(textsIn(got), []string{"1 " + tighter, "3 " + oilRule}) || !got.Rules[1].SharesOrigin(&ran.Rules[2]) || got.Rules[1].Version <= ran.Rules[2].Version {
				r.Fatalf("the farm gets %+v", got.Rules)
			}
		}
		if idle := must.Get(r.any().RuleHistory(r.Context(), 4)); len(idle) != 2 || idle[0].Rule.Text != sway || !strings.Contains(r.problems(), "can't run its rule 4") {
			r.Errorf("the rule on a lost sensor has the history %+v, and health says %q", idle, r.problems())
		}
	})
}

func TestAPlaceInASetWithTwoMeaningsReachesNoFarm(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		r.check(r.importingDoors("A", "B"))
		r.farm(1).running(copyOf(r.any().Config()))
		image := r.any().disk.Crash(nil)
		r.check(r.importingDoors("A", "B", "C"))
		ran := copyOf(r.any().Config())
		time.Sleep(time.Minute)
		r.startOn(image)
		r.check(r.importingDoors("A", "B", "D"))
		f := r.farm(1)
		f.running(ran)
		time.Sleep(time.Minute)
		if said := r.problems(); slices.ContainsFunc(f.forget(), isConfig) || !strings.Contains(said, `whose last tag is "C"`) {
			r.Errorf("the farm got a configuration, or health says %q", said)
		}
		r.check(r.importing())
		f.awaitDown("the configuration", isConfig)
		if r.check(r.importingDoors("A", "B", "D")); idOf(r.any().Config(), "door") <= idOf(ran, "door") {
			r.Error("the doors have their id again")
		}
	})
}

func TestAWebhookHearsOfWhatItsLostFilterWouldHaveLetThrough(t *testing.T) {
	goingBack(t, func(r *rig, keep func() func()) {
		first, second, desk := r.rule(oilRule), r.rule(stateRule), r.listen(api.HookAlertRaised)
		r.editPolicy(func(p *model.Policy) { p.Webhooks[0].Rules = []int{first.ID} })
		goBack := keep()
		r.editPolicy(func(p *model.Policy) { p.Webhooks[0].Rules = []int{first.ID, second.ID} })
		ran := r.gets(1, nil)
		goBack()
		f, heard, missed := r.farm(1), r.alert(first, 1, 1, sample.Now()), r.alert(second, 1, 1, sample.Now())
		f.connect(r.any(), records.Hello{Release: records.Release, Config: ran.Version})
		f.raise(heard, missed)
		f.send(records.Up{Recital: ran.Recite()})
		if f.wait(20 * time.Second); len(desk.about(heard)) != 1 || len(desk.about(missed)) != 1 {
			r.Errorf("it heard %+v and %+v", desk.about(heard), desk.about(missed))
		}
	})
}

func TestAFarmThatMissedAnUndoBringsNoRuleBack(t *testing.T) {
	for _, order := range [][]int{{1, 2}, {2, 1}} {
		goingBack(t, func(r *rig, keep func() func()) {
			r.save(1, 1, model.RuleAdded, oilRule)
			goBack := keep()
			r.save(1, 2, model.RuleChanged, gearboxRule)
			r.save(2, 1, model.RuleAdded, stateRule)
			ran := map[int]*records.Config{2: r.gets(2, nil)}
			r.save(1, 3, model.RuleChanged, oilRule)
			r.save(2, 2, model.RuleRemoved, stateRule)
			ran[1] = r.gets(1, nil)
			goBack()
			for _, farm := range order {
				r.gets(farm, ran[farm])
			}
			if got := textsIn(r.any().Config()); !slices.Equal(got, []string{"1 " + oilRule}) {
				r.Errorf("after farms %v, the rules are %q", order, got)
			}
		})
	}
}

func (r *rig) save(id, version int, what, text string) {
	rule := snapshottest.Rule(r, r.any().Config().Catalog, id, text)
	rule.Version, rule.Name = version, fmt.Sprint("rule ", id)
	r.edit(model.Edit{Rules: []model.RuleChange{{Rule: *rule, What: what, At: sample.Now()}}})
}

func TestGoingBackShrinksNoSet(t *testing.T) {
	goingBack(t, func(r *rig, keep func() func()) {
		r.check(r.importingDoors("A", "B"))
		goBack := keep()
		r.check(r.importingDoors("A", "B", "C"))
		ran := r.gets(1, nil)
		goBack()
		if doors := r.gets(1, ran).Catalog.Kinds[idOf(ran, "door")]; doors.Count != 3 || !slices.Equal(doors.Tags, []string{"A", "B", "C"}) {
			r.Errorf("the farm gets %+v", doors)
		}
	})
}

// Farm 2 has missed the last import, and may connect first.
func TestGoingBackGrowsNoSetThatHadShrunkAgain(t *testing.T) {
	for last, want := range map[string]string{"A B": "A B", "A B C": "A B C", "A": "A", "A D": "A B"} { // The last has another id, which is lost.
		for _, order := range [][]int{{1}, {1, 2}, {2, 1}} {
			goingBack(t, func(r *rig, keep func() func()) {
				r.check(r.importingDoors("A", "B"))
				r.save(1, 1, model.RuleAdded, "read door | warn if above 5")
				id, goBack := idOf(r.any().Config(), "door"), keep()
				r.check(r.importingDoors("A", "B", "C", "D"))
				ran := map[int]*records.Config{2: r.gets(2, nil)}
				r.check(r.importingDoors(strings.Fields(last)...))
				ran[1] = r.gets(1, nil)
				goBack()
				for _, farm := range order {
					r.gets(farm, ran[farm])
				}
				got := r.any().Config()
				doors := got.Catalog.Kinds[id]
				if strings.Join(doors.Tags, " ") != want || doors.TagAt(3) != "D" || int(got.Catalog.InUse()[0]) != id || int(got.Rules[0].Plan.Read[0].Kind) != id {
					r.Errorf("after %q and farms %v, it has %v, with %+v, and a rule on %v", last, order, got.Catalog.InUse(), doors, got.Rules[0].Plan.Read)
				}
			})
		}
	}
}

func TestAFarmsLostCountUndoesNoLaterImport(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		r.check(r.importingDoors("A", "B"))
		r.farm(1).running(copyOf(r.any().Config()))
		backup := r.backup()
		r.check(r.importingDoors("A", "B", "C", "D"))
		ran := r.gets(1, nil)
		time.Sleep(time.Minute)
		r.restore(backup)
		r.check(r.importingDoors("A"))
		if doors := r.gets(1, ran).Catalog.Kinds[idOf(ran, "door")]; doors.Count != 1 || !slices.Equal(doors.Retired, []string{"B", "C", "D"}) {
			r.Errorf("the farm gets %+v", doors)
		}
	})
}

func TestNoSensorIsRetiredBesideAFarmOfAnEarlierRelease(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		r.check(r.importingDoors("A", "B"))
		for _, release := range []int{5, records.Release} {
			f := r.farm(1)
			f.connect(r.any(), records.Hello{Release: release})
			if f.wait(time.Minute); release < records.Release6 {
				r.refused(r.importingDoors("A"), "a smaller count for door needs release 0.6.0. Upgrade farm 1")
				r.check(r.importingDoors("A", "B", "C"))
			}
		}
		r.check(r.importingDoors("A"))
	})
}

func TestARewordingThatAFarmGaveBackGoesWithItsRule(t *testing.T) {
	goingBack(t, func(r *rig, keep func() func()) {
		r.save(1, 1, model.RuleAdded, oilRule)
		goBack := keep()
		r.check(r.importing("mast sway"))
		r.save(1, 2, model.RuleChanged, "read mast sway | warn if above 5")
		ran := r.gets(1, nil)
		goBack()
		r.save(1, r.gets(1, ran).Rules[0].Version+1, model.RuleRemoved, oilRule)
		if r.check(r.importing("mast sway")); len(r.any().Config().Rules) > 0 {
			r.Errorf("the rules are %q", textsIn(r.any().Config()))
		}
	})
}

func TestARuleThatAFarmGaveBackRunsOnceTheCatalogueAllows(t *testing.T) {
	const one, both, own = "read power | only farm 1 | warn if above 1", "read power | only farms 1, 2 | warn if above 1", "read power | only farm 2 | warn if above 2"
	goingBack(t, func(r *rig, keep func() func()) {
		setFarms := func(n int) {
			cat := *r.any().Config().Catalog
			cat.Version, cat.Farms = cat.Version+1, r.cat.Farms[:n]
			r.edit(model.Edit{Catalog: &cat})
		}
		setFarms(1)
		r.save(1, 1, model.RuleAdded, one)
		goBack := keep()
		setFarms(2)
		r.save(1, 2, model.RuleChanged, both)
		r.save(2, 1, model.RuleAdded, own)
		ran, f := r.gets(2, nil), r.farm(2)
		goBack()
		f.dial(r.any())
		f.post(records.Up{Hello: &records.Hello{Release: records.Release, Config: ran.Version}})
		f.send(records.Up{Recital: ran.Recite()})
		time.Sleep(time.Second)
		setFarms(2)
		got := f.awaitDown("the configuration", isConfig).Config
		if !slices.Equal(textsIn(got), textsIn(ran)) {
			r.Fatalf("the farm ran %q, and gets %q", textsIn(ran), textsIn(got))
		}
		r.save(2, got.Rules[1].Version+1, model.RuleRemoved, own)
		if setFarms(2); len(r.any().Config().Rules) != 1 {
			r.Errorf("after a removal and another import, the rules are %q", textsIn(r.any().Config()))
		}
	})
}

func TestAGatewaysTokenThatCameBackUnderAnotherNameStays(t *testing.T) {
	goingBack(t, func(r *rig, keep func() func()) {
		goBack := keep()
		r.addGateway("gw", 1)
		ran := r.gets(1, nil)
		goBack()
		r.editAccess(func(s *access.State) {
			r.check(s.Add(access.Account{Name: "gw", Role: api.Gateway, Farm: 1, Token: access.Digest("another"), Created: sample.Now()}))
		})
		if first, second := accountsIn(r.gets(1, ran)), accountsIn(r.gets(2, ran)); !strings.HasPrefix(first, "gw gw-") || second != first {
			r.Errorf("the accounts are %q after one farm, and %q after the other", first, second)
		}
	})
}

func TestAnUpgradedFarmGetsTheSealThatItHadDropped(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		r.rule(oilRule)
		f, ran, ledger := r.farm(1), copyOf(r.any().Config()), state.New(1)
		f.connect(r.any(), records.Hello{Config: ran.Version, Digest: ran.Recite().Config.Digest, Unsealed: true})
		for i, config := range []*records.Config{ran, f.awaitDown("the configuration", isConfig).Config} {
			ledger.Apply(uint64(i+1), &state.Command{Now: sample.Now(), Config: config, Logic: state.Logic5})
		}
		if got := ledger.InForce(); got.Version != ran.Version || got.Seal.At == 0 {
			r.Errorf("it has version %d, with the seal %v", got.Version, got.Seal)
		}
	})
}

func TestADiskImageThatLacksOnlyAHoldTurnsRetentionOff(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		r.editPolicy(func(p *model.Policy) { p.RetentionDays = 2 })
		scope := r.alert(r.rule(oilRule), 1, 1, sample.Now())
		r.connected(1).raise(scope)
		image := r.any().disk.Crash(nil)
		time.Sleep(time.Minute)
		r.check(r.any().Review(r.Context(), []records.AlertID{scope.Alert.ID()}, func(model.Review) (model.Review, error) { return model.Review{Hold: true}, nil }))
		ran := r.gets(1, nil)
		r.startOn(image)
		if r.farm(1).running(ran); r.any().Policy().RetentionDays != 0 {
			r.Error("retention goes on without the hold")
		}
	})
}
