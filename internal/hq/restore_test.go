package hq_test

import (
	"context"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/snapshot/snapshottest"
	"github.com/windsnap/windsnap/internal/testbed/memdisk"
	"github.com/windsnap/windsnap/internal/web/model"
)

func (r *rig) backup() *memdisk.Disk {
	host, disk := r.world.Host("backup:1", trust.Identity{Role: trust.HQ}), memdisk.New()
	defer host.Close()
	dial := func(ctx context.Context, addr string) (net.Conn, error) { return host.Dial(ctx, addr, archive.Service) }
	_, err := archive.Backup(r.Context(), dial, slices.Collect(maps.Values(r.peers)), disk, "/backup")
	r.check(err)
	return disk
}

// startOn stops every machine, and starts the first on a disk and the others on empty ones.
func (r *rig) startOn(disk *memdisk.Disk) {
	r.powerOff(r.machines...)
	for _, m := range r.machines {
		m.disk, disk = disk, memdisk.New()
		r.boot(m)
	}
	r.settle()
}

func (r *rig) restore(backup *memdisk.Disk) {
	disk := backup.Crash(nil)
	_, err := archive.Restore(r.Context(), disk, "/backup", "/data/archive")
	r.check(err)
	r.startOn(disk)
}

func (r *rig) problems() string {
	time.Sleep(time.Second)
	fleet, err := r.any().Fleet(r.Context())
	r.check(err)
	var all []string
	for _, m := range fleet.HQ {
		all = append(all, m.Problems...)
	}
	return strings.Join(all, "\n")
}

func isConfig(d *records.Down) bool { return d.Config != nil }

func TestARestoreGivesNoNumberASecondMeaning(t *testing.T) {
	for _, machines := range []int{1, 3} {
		t.Run(fmt.Sprint(machines), func(t *testing.T) {
			inBubble(t, machines, 2, func(r *rig) {
				kept := r.rule(oilRule)
				had, backup := r.any().Config().Version, r.backup()
				for round := range sample.Time(2) { // The same backup, twice.
					lost := r.rule(gearboxRule)
					ran := r.any().Config()
					time.Sleep(5 * time.Minute)
					r.restore(backup)
					for _, m := range r.machines { // Before any farm has connected.
						if c := m.Config(); c.Floor <= ran.Version || c.Version != c.Floor || c.Catalog.Version != c.Floor || len(c.Rules) != 1 ||
							c.Rules[0].Version != c.Floor || c.Rules[0].Catalog != c.Floor || c.Rules[0].Text != oilRule {
							r.Fatalf("after version %d, %s has %+v", ran.Version, m.name, c)
						}
					}
					f := r.farm(1)
					r.farm(2).connect(r.any(), records.Hello{Config: had})
					f.connect(r.any(), records.Hello{Config: ran.Version, Waiting: []records.AlertID{7}})
					f.send(records.Up{Recital: ran.Recite()})
					f.awaitDown("the alert to be asked for", func(d *records.Down) bool { return slices.Equal(d.Unknown, []records.AlertID{7}) })
					if got := f.awaitDown("the configuration", isConfig).Config; got.Version <= ran.Version {
						r.Errorf("the farm ran %d and got %d", ran.Version, got.Version)
					}
					if said := r.problems(); !strings.Contains(said, fmt.Sprint("farm 1 had version ", ran.Version)) || strings.Contains(said, "farm 2") {
						r.Errorf("health says %q", said)
					}

					orphan, sound := r.alert(lost, 1, 1, sample.Now()+round), r.alert(kept, 1, 1, sample.Now()+round)
					f.send(records.Up{Alerts: []records.Alert{*orphan.Alert, *sound.Alert}, Pieces: r.pieces(sound, 1, always)})
					f.awaitVerdict(sound, records.Complete, 1, promptly)
					f.wait(9 * time.Second)
					f.send(records.Up{Answer: &records.Answer{N: f.awaitDown("the question for its rule", isAsk).Ask.N}})
					f.awaitVerdict(orphan, records.Partial, 1, promptly)
				}
				version := r.any().Config().Version
				r.powerOff(r.machines...)
				for _, m := range r.machines {
					r.boot(m)
				}
				if r.settle(); r.any().Config().Version != version || r.any().Config().Floor != version {
					r.Errorf("a restart changed version %d to %+v", version, r.any().Config())
				}
			})
		})
	}
}

func TestAFarmThatIsAheadOfAnOldDiskIsOvertaken(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		image := r.any().disk.Crash(nil)
		r.rule(oilRule)
		ran, said := r.any().Config().Version, r.any().Config().Recite()
		time.Sleep(time.Minute)
		r.startOn(image)
		f := r.farm(1)
		f.connect(r.any(), records.Hello{Config: 1 << 40})
		if got := r.any().Config().Version; got >= ran {
			r.Errorf("an impossible version took headquarters to %d", got)
		}
		f.connect(r.any(), records.Hello{Config: ran})
		f.send(records.Up{Recital: said})
		if got := f.awaitDown("the configuration", isConfig).Config; got.Version <= ran || got.Floor != got.Version {
			r.Errorf("the farm ran %d and got %+v", ran, got)
		}
	})
}

func TestAnEmptyHeadquartersLeavesAFarmItsRulesAndSamples(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		r.rule(oilRule)
		ran := r.any().Config().Version
		time.Sleep(time.Minute)
		r.startOn(memdisk.New())
		f := r.farm(1)
		f.dial(r.any())
		f.post(records.Up{Hello: &records.Hello{Config: ran}})
		time.Sleep(time.Minute)
		heard, isWelcome := f.forget(), func(d *records.Down) bool { return d.Welcome != nil }
		if said := r.problems(); slices.ContainsFunc(heard, isConfig) || !strings.Contains(said, "until the catalogue here has the farm") {
			r.Errorf("the farm got a configuration without it, or health says %q", said)
		}
		if slices.ContainsFunc(heard, isWelcome) {
			r.Fatal("the farm was asked for its samples")
		}
		cat := *r.cat
		cat.Version = r.any().Config().Catalog.Version + 1
		r.edit(model.Edit{Catalog: &cat})
		f.awaitDown("the welcome", isWelcome)
	})
}

func TestARestorePutsActiveAlertsRightAndRepeatsOnlyWebhooksThatMayBeLost(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		hook := r.listen(api.HookAlertRaised, api.HookAlertCleared, api.HookSnapshotSaved)
		rule, f := r.rule(oilRule), r.connected(1)
		ended, steady, later := r.alert(rule, 1, 1, sample.Now()), r.alert(rule, 1, 2, sample.Now()), r.alert(rule, 1, 3, sample.Now())
		f.raise(ended, steady) // Their message is still to be made when the backup is taken.
		backup := r.backup()
		f.wait(5 * time.Second)
		ended.Alert.Rev, ended.Alert.Cleared = 1, sample.Now()
		f.raise(ended)
		f.wait(5 * time.Second)
		f.raise(later)
		f.wait(5 * time.Second)
		r.restore(backup)

		lost := records.Shelf{ID: "lost", Rule: rule.ID, Until: sample.Now() + sample.Hour, Changed: sample.Now()}
		f.connect(r.any(), records.Hello{Active: map[records.AlertID]int{steady.Alert.ID(): 0, later.Alert.ID(): 0}})
		asked := f.awaitDown("the question", func(d *records.Down) bool { return d.Unknown != nil }).Unknown
		if !slices.Equal(asked, []records.AlertID{ended.Alert.ID(), later.Alert.ID()}) {
			r.Errorf("it asked for %v", asked)
		}
		ended.Alert.Resent, later.Alert.Resent = true, true
		f.send(records.Up{Alerts: []records.Alert{*ended.Alert, *later.Alert}, Shelves: []records.Shelf{lost}})
		f.awaitDown("the lost shelf's end", func(d *records.Down) bool { return len(d.Shelves) == 1 && d.Shelves[0].Until <= sample.Now() })
		f.wait(20 * time.Second)

		active, err := r.any().Alerts(r.Context(), model.Query{Active: new(true)})
		if err != nil || len(active) != 2 || slices.ContainsFunc(active, func(a model.Alert) bool { return a.ID() == ended.Alert.ID() }) {
			r.Errorf("active: %+v, %v", active, err)
		}
		for scope, want := range map[*assemble.Scope]int{ended: 2, steady: 1, later: 2} {
			ids := map[string]bool{}
			for _, d := range hook.about(scope) {
				if isRepeat := scope == later && len(ids) == 1; strings.Contains(d.Text, "may be a repeat") != isRepeat {
					r.Errorf("turbine %d has the message %+v", scope.Alert.Key.Turbine, d)
				}
				ids[d.ID] = true
			}
			if len(ids) != want {
				r.Errorf("turbine %d's messages have %d ids, want %d", scope.Alert.Key.Turbine, len(ids), want)
			}
		}
	})
}

func TestARecordThatWasCollectingInADiskImageIsAskedForAgain(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		scope, f := r.alert(r.rule(oilRule), 1, 1, sample.Now()), r.connected(1)
		f.raise(scope)
		image := r.any().disk.Crash(nil)
		f.send(records.Up{Pieces: r.pieces(scope, 1, always)})
		f.awaitVerdict(scope, records.Complete, 1, promptly)
		f.wait(time.Minute)
		r.startOn(image)
		f.connect(r.any(), records.Hello{})
		f.awaitDown("its cut", func(d *records.Down) bool { return d.Relay != nil && len(d.Relay.Cuts) == 1 })
	})
}

func TestAnEmptyHeadquartersShowsNoAlertUnderANewRuleWithItsNumbers(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		image := r.any().disk.Crash(nil)
		ran := r.rule(oilRule)
		r.startOn(image)
		if other := r.rule("read power | warn if above 3000"); other.ID != ran.ID || other.Version != ran.Version {
			r.Fatalf("the new rule is %+v", other)
		}
		f, scope := r.connected(1), r.alert(ran, 1, 1, sample.Now())
		scope.Alert.RuleSum = ran.Sum()
		f.send(records.Up{Alerts: []records.Alert{*scope.Alert}, Pieces: r.pieces(scope, 1, always)})
		if shown, _ := r.any().RuleOf(scope.Alert); shown != nil {
			r.Fatalf("it is shown under %q", shown.Text)
		}
		f.giveBack(ran)
		f.awaitVerdict(scope, records.Complete, 2, time.Minute)
		if shown := r.picture(r.any(), scope, 2).Rule; shown.Text != oilRule {
			r.Errorf("its record has the rule %q", shown.Text)
		}
	})
}

func TestMoreOfASnapshotCanHaveACatalogueThatOnlyItsFarmKept(t *testing.T) {
	inBubble(t, 1, 1, func(r *rig) {
		r.cat = new(*r.cat)
		r.cat.Version++
		ran := snapshottest.Rule(r, r.cat, 1, oilRule)
		f, scope := r.connected(1), r.alert(ran, 1, 1, sample.Now())
		f.send(records.Up{Alerts: []records.Alert{*scope.Alert}, Pieces: r.pieces(scope, 1, always)})
		f.giveBack(ran)
		more := byHand(1, scope)
		more.Alert.Checking = false
		r.check(r.any().TakeSnapshot(r.Context(), *more.Alert))
		f.raise(more)
		f.awaitVerdict(more, records.Complete, 1, time.Minute)
	})
}

// giveBack answers the questions for a rule and its catalogue.
func (f *farm) giveBack(ran *records.Rule) {
	for _, answer := range []records.Answer{{Rule: ran}, {Catalog: f.r.cat}} {
		f.wait(9 * time.Second)
		answer.N = f.awaitDown("a question", isAsk).Ask.N
		f.send(records.Up{Answer: &answer})
	}
}
