package simulation

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/datadir"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/edge"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/backup"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/memdisk"
)

// Seeds that draw the runbook's operations, on a fleet that has one of everything.

// From sameDiskSeeds on, a ledger is dropped with the word that its disks are whole. Each seed that drops one is played again so.
const sameDiskSeeds = 1_000_000

var operationSeeds = flag.Uint64("operations", 5, "how many seeds to play with the runbook's operations")

// operations each begin at 60 s, and end by 100 s. A fault strikes during each, and the tools that work on a disk first lose power at a drawn write.
var operations = []struct {
	name string
	plan func(r *run, dice *rand.Rand)
}{
	{"restore", func(r *run, dice *rand.Rand) {
		disk := r.emptyDisk()
		r.at(sample.Time(1+dice.IntN(58))*second, func() {
			host := r.net.Host("backup:1", trust.Identity{Role: trust.HQ})
			defer host.Close()
			dial := func(ctx context.Context, addr, service string) (net.Conn, error) {
				return host.Dial(ctx, addr, service)
			}
			var addrs []string
			for _, m := range r.groups[0].machines {
				addrs = append(addrs, m.addr())
			}
			disk = r.cutShort(dice, disk, func(fs vfs.FS) error { _, err := backup.ToFolder(r.ctx, dial, addrs, fs, "/backup"); return err })
			disk = r.cutShort(dice, disk, func(fs vfs.FS) error {
				if isDone, _ := archive.Restored(fs, dataDir+"/archive"); isDone {
					return nil
				}
				_, err := backup.Restore(r.ctx, fs, "/backup", time.Time{}, dataDir+"/archive")
				return err
			})
		})
		r.putBack(65*second, 75*second, func() *memdisk.Disk { return disk })
	}},
	{"drop-ledger", func(r *run, dice *rand.Rand) {
		r.at(60*second, func() {
			for _, m := range r.groups[1].machines {
				defer r.stop(m, kill)()
			}
			for _, m := range r.groups[1].machines {
				whole := 0
				if r.seed > sameDiskSeeds {
					whole = r.edges
				}
				m.disk = r.cutShort(dice, m.disk, func(fs vfs.FS) error { _, err := edge.DropOnlyLedger(fs, dataDir, 1, false, whole); return err })
			}
		})
	}},
	{"retire an edge", func(r *run, dice *rand.Rand) {
		r.add(fault{kind: retire, at: 60 * second, length: never, farm: 1, machine: 2 + dice.IntN(3)})
	}},
	{"retire at headquarters", func(r *run, dice *rand.Rand) {
		r.add(fault{kind: retire, at: 60 * second, length: never, machine: 2 + dice.IntN(2)})
	}},
	{"replace disks", func(r *run, dice *rand.Rand) {
		for farm := range 2 {
			r.add(fault{kind: wipe, at: 60 * second, length: second, farm: farm, machine: 1 + dice.IntN(3)})
		}
	}},
}

// cutShort runs a tool until a drawn write, cuts the power, and runs it again.
func (r *run) cutShort(dice *rand.Rand, disk *memdisk.Disk, tool func(vfs.FS) error) *memdisk.Disk {
	var left atomic.Int64
	left.Store(dice.Int64N(1 << dice.IntN(8)))
	crashed := sync.OnceValue(func() *memdisk.Disk { return disk.Crash(nil) })
	r.check(tool(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && left.Add(-1) < 0 {
			crashed()
		}
		return nil
	}))))
	r.check(tool(crashed()))
	return crashed()
}

// holdings describes all that people have made, as a group's API gives it.
func (r *run) holdings(g *group) (all []string) {
	note := func(kind string, facts ...any) { all = append(all, fmt.Sprintln(kind, facts)) }
	for _, byHand := range []bool{false, true} {
		for _, a := range must.Get(g.api.Alerts(r.ctx, client.AlertSearch{ByHand: byHand})) {
			if g.farm == 0 { // A new ledger lists none that headquarters has saved.
				note("record", a.ID, a.Snapshot, a.State, a.Ack != nil)
			}
		}
	}
	for _, rule := range must.Get(g.api.Rules(r.ctx)) {
		note("rule", rule.ID, rule.Text)
	}
	for _, shelf := range must.Get(g.api.Shelves(r.ctx)) {
		note("shelf", shelf.ID, shelf.Until)
	}
	for _, token := range must.Get(g.api.Tokens(r.ctx)) {
		note("token", token.Name, token.Role)
	}
	if g.farm == 0 {
		for _, hook := range must.Get(g.api.Webhooks(r.ctx)) {
			note("webhook", hook.ID)
		}
		search := client.TrendSearch{Sensors: []string{"gearbox bearing temp 2"}, Until: api.Time(r.origin - sample.Hour), Since: api.Time(r.origin - 24*sample.Hour)}
		note("trends", len(must.Get(g.api.Trends(r.ctx, search)).Rows))
	}
	slices.Sort(all)
	return all
}

func TestTheRunbooksOperationsKeepEverything(t *testing.T) {
	var seeds []uint64
	for seed := range *operationSeeds {
		if seeds = append(seeds, seed); operations[seed%uint64(len(operations))].name == "drop-ledger" {
			seeds = append(seeds, seed+sameDiskSeeds*uint64(len(operations)))
		}
	}
	for _, seed := range seeds {
		operation, dice := operations[seed%uint64(len(operations))], rand.New(rand.NewPCG(seed, 45))
		t.Run(fmt.Sprint(seed, " ", operation.name), func(t *testing.T) {
			s := small(rawLimit)
			s.seed, s.hq, s.edges, s.turbines = seed+1, 3, 4, 4
			s.trip(rawLimit, 1, 1, 5*second)
			trouble := fault{at: 60*second + sample.Time(dice.IntN(20_000))*milli, length: sample.Time(1+dice.IntN(15)) * second, farm: dice.IntN(2), machine: 1}
			if trouble.kind = []faultKind{kill, powerOff, pause, isolate, linkDown}[dice.IntN(5)]; trouble.kind == linkDown {
				trouble.farm = 1
			}
			s.add(trouble)
			var asked api.Alert
			before := map[int][]string{}
			playUnchecked(t, s, func(r *run) {
				r.importDrift(0)
				r.at(15*second, func() { asked = r.makeOneOfEverything() })
				r.at(59*second, func() { before[0], before[1] = r.holdings(r.groups[0]), r.holdings(r.groups[1]) })
				operation.plan(r, dice)
			}, func(r *run) {
				for _, g := range r.groups {
					if after := r.holdings(g); !slices.Equal(after, before[g.farm]) || len(after) < 5 {
						r.Errorf("with %v, group %d had\n%s\nand has\n%s", trouble, g.farm, before[g.farm], after)
					}
					for _, m := range g.machines {
						r.wantOnlyListedNames(m)
					}
				}
				r.wantByHand(asked, sensorsEach)
			})
		})
	}
}

// makeOneOfEverything returns its snapshot by hand.
func (r *run) makeOneOfEverything() api.Alert {
	hq, farm := r.groups[0].api, r.groups[1].api
	must.Get(farm.Acknowledge(r.ctx, api.Action{Alerts: []string{r.list(r.groups[1])[0].ID}}))
	must.Get(farm.Shelve(r.ctx, api.Shelf{Farm: 1, Turbine: 3, Reason: "crew", Until: api.Time(r.origin + 60*minute)}))
	quiet := must.Get(hq.AddRule(r.ctx, api.RuleRequest{Text: rolling.text, Confirm: true}))
	must.Get(hq.AddWebhook(r.ctx, api.Webhook{URL: "http://127.0.0.1:1/", HookFilter: api.HookFilter{Rules: []int{quiet.ID}}, Events: []string{api.HookAlertRaised}}))
	must.Get(hq.AddToken(r.ctx, api.Token{Name: "plc", Role: api.Gateway, Farm: 1}))
	return r.ask(1, api.SnapshotRequest{Turbines: []int{2}})
}

// wantOnlyListedNames fails if a machine stores something that the tools don't know of.
func (r *run) wantOnlyListedNames(m *machine) {
	for _, name := range must.Get(m.disk.List(dataDir)) {
		if !slices.Contains(datadir.All(), strings.TrimSuffix(name, ".new")) {
			r.Errorf("%s has %q, which package datadir lacks", m.name, name)
		}
	}
}

func TestOnlyAnEdgeThatHasHandedOverMayBeWipedFreely(t *testing.T) {
	s := small(rawLimit)
	s.edges = 5
	playUnchecked(t, s, func(r *run) {
		edges := r.groups[1].machines
		r.at(20*second, func() { r.insist(func() error { return edges[0].api.Retire(r.ctx, edges[4].name) }) })
		r.at(100*second, func() { r.insist(func() error { return edges[0].api.RetireLosingData(r.ctx, edges[3].name) }) })
	}, func(r *run) {
		r.wantOnlyListedNames(r.groups[0].machines[0])
		for i, m := range r.groups[1].machines {
			r.wantOnlyListedNames(m)
			if _, err := m.disk.Stat(dataDir + "/" + datadir.HandedOver); (err == nil) != (i == 4) {
				r.Errorf("the receipt of %s: %v", m.name, err)
			}
		}
	})
}
