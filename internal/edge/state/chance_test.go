package state_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

var seeds = flag.Uint64("seeds", 24, "how many ledgers of chance to apply")

var rulesOfChance = []string{
	"read oil temp | alert if above 95 | snapshot power from feeder",
	"read temps | warn if above 90 | critical if above 95 | clear manually",
	"read oil temp | compare with neighbours | alert if above 8",
	"read bearing temp | compare with farm | alert if silent for 10s",
	"read oil temp | group by feeder | take highest | alert if above 95",
	"read power | group by farm | take total | alert if below 5000",
	"read bearing temp | only while power above 10 | rolling mean 5s | alert if above 95",
}

// chance draws commands. Their findings and notices may be of any version that the farm has had.
type chance struct {
	*ledger
	*rand.Rand
	now     sample.Time
	configs []*records.Config
}

func pick[T any](c *chance, from ...T) T { return from[c.IntN(len(from))] }

func (c *chance) drawCatalog() *catalog.Catalog {
	sensors := fmt.Sprintf("name,component,count,unit,hz,on change\noil temp,%s,1,°C,%d,%s\nbearing temp,gearbox,%d,°C,10,\npower,grid,1,kW,10,\n",
		pick(c, "gearbox", "gearbox", "sump"), pick(c, 10, 10, 1), pick(c, "", "", "yes"), pick(c, 2, 2, 3))
	layout := "farm,turbine,feeder,neighbours\n1,1,1,\n"
	for turbine := 2; turbine <= 4; turbine++ {
		if c.IntN(4) > 0 {
			layout += fmt.Sprintf("1,%d,%d,%s\n", turbine, pick(c, 1, 1, 2, 3), pick(c, "", "1"))
		}
	}
	cat, err := catalog.Import(c.Catalog(), strings.NewReader(sensors), strings.NewReader(layout))
	if err != nil {
		c.t.Fatal(err)
	}
	return cat
}

func (c *chance) drawConfig() *records.Config {
	cat := c.Catalog()
	if cat == nil || c.IntN(4) > 0 {
		cat = c.drawCatalog()
	}
	config := &records.Config{Version: c.ConfigVersion() + 1, Catalog: cat}
	for i, text := range rulesOfChance {
		checked := lang.Check(strings.Replace(text, "95", pick(c, "95", "95", "95", "96"), 1), cat, nil)
		if checked.Plan != nil && c.IntN(10) > 0 {
			config.Rules = append(config.Rules, records.Rule{ID: i + 1, Version: config.Version, Text: checked.Tidy, Catalog: cat.Version, Plan: *checked.Plan})
		}
	}
	c.configs = append(c.configs, config)
	return config
}

// drawFinding returns one that some version of a rule could have made, at any time.
func (c *chance) drawFinding() (state.Finding, *records.Rule) {
	config := pick(c, c.configs[len(c.configs)-1], pick(c, c.configs...))
	rule := new(pick(c, config.Rules...))
	turbine := config.Catalog.Farm(1).Turbine(pick(c, rule.Plan.Watched(config.Catalog, 1)...))
	kind := pick(c, rule.Plan.Read...).Kind
	key := plan.Key{Turbine: turbine.ID, Kind: kind, Sensor: 1 + c.IntN(config.Catalog.Kinds[kind].Count)}
	if rule.Plan.Uses(plan.Feeder) {
		key = plan.Key{Feeder: turbine.Feeder}
	} else if strings.Contains(rule.Text, "group by farm") {
		key = plan.Key{}
	}
	at := t0 + max(1, c.now/second-sample.Time(c.IntN(20)))*second
	return state.Finding{
		Slot: state.SlotOf(0, stage.PartitionOf(&rule.Plan.Condition, config.Catalog, key)), Key: key, Severity: pick(c, rule.Plan.Tests...).Severity,
		Time: at, Ended: pick(c, 0, at+sample.Time(1+c.IntN(20))*second), Standing: pick(c, records.Provisional, records.Confirmed, records.Confirmed),
	}, rule
}

func (c *chance) drawProgress() *state.Progress {
	f, rule := c.drawFinding()
	if len(c.Order) > 0 && c.IntN(2) == 0 {
		old := c.Alerts[pick(c, c.Order...)]
		ended := pick(c, 0, old.Time+sample.Time(1+c.IntN(20))*second)
		f, rule = old.Finding(), &records.Rule{ID: old.Rule}
		f.Ended, f.Standing = ended, pick(c, records.Confirmed, records.Withdrawn)
	}
	p := c.waiver(c.now, "a")
	for _, slot := range slices.SortedFunc(maps.Keys(c.Tasks), func(x, y state.Slot) int { return strings.Compare(fmt.Sprint(x), fmt.Sprint(y)) }) {
		if c.Lines[slot.Line].Rule == rule.ID && slot.Partition() == f.Slot.Partition() {
			f.Slot = slot
			p.Findings = append(p.Findings, f)
		}
	}
	return p
}

func (c *chance) drawCommand() (command state.Command) {
	switch n := c.IntN(10); {
	case n == 0:
		command.Config = c.drawConfig()
	case n <= 2:
		f, rule := c.drawFinding()
		command.Notices = []state.Notice{{Finding: f, Alert: f.Alert(1, rule, 0)}}
	case n == 3 && len(c.Order) > 0:
		command.Actions = []records.Action{{Alert: pick(c, c.Order...), Clear: true, Ack: records.Ack{By: "ada", At: t0 + c.now - second}}}
	case n == 4:
		late := state.Late{Turbine: 1 + c.IntN(4), Kinds: sample.KindsOf(0, 1, 2, 3), Span: between(0, c.now)}
		command.Report = &state.Report{Edge: "a", As: c.View.Edges["a"], Late: []state.Late{late}}
	default:
		command.Progress = c.drawProgress()
	}
	return command
}

// Each command is also applied to a state that has been through a snapshot.
func TestNoCommandStopsTheLedgerWhateverIsImported(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := &chance{ledger: &ledger{State: state.New(1), t: t}, Rand: rand.New(rand.NewPCG(seed, 2))}
			view := &state.ViewChange{Edges: map[string]state.Member{"a": edgetest.Live("a")}, Incarnation: "x"}
			c.apply(0, state.Command{View: view, Config: c.drawConfig()})
			const commands = 120
			for range commands {
				c.now += sample.Time(c.IntN(3)) * second
				command := c.drawCommand()
				c.apply(c.now-sample.Time(c.IntN(2))*second, command)
				c.wantAlertsInTheirOwnTime()
			}
			c.ship(c.now)
			for _, at := range []sample.Time{c.now + 2*state.LateLimit, c.now + 4*state.LateLimit} {
				c.waive(at, "a")
				c.idle(at)
				c.apply(at, state.Command{Config: c.drawConfig()})
				c.now = at
				c.apply(at, c.drawCommand())
			}
		})
	}
}

// wantAlertsInTheirOwnTime checks that each alert has causes under its version, and that a running task follows each active one.
func (c *chance) wantAlertsInTheirOwnTime() {
	followed := map[records.AlertID]bool{}
	for slot, task := range c.Tasks {
		for _, dated := range task.Alerts {
			alert := c.Alerts[dated.ID]
			rule, cat := c.RuleOf(task.Watch)
			followed[dated.ID] = followed[dated.ID] || task.Span.To == sample.Forever && c.Follows(slot, alert) && rule.Plan.HasKey(cat, 1, alert.Key)
		}
	}
	for id, alert := range c.Alerts {
		_, cat := c.RuleOf(alert.Watch)
		if causes := c.CausesOf(alert); len(causes.Groups(cat)) == 0 {
			c.t.Fatalf("%+v has no causes", alert)
		}
		if alert.Cleared == 0 && !followed[id] {
			c.t.Fatalf("%+v is active, and nothing could end it", alert)
		}
	}
}

func TestTurningBackStopsNoLedger(t *testing.T) {
	for seed := range *seeds {
		c := &chance{ledger: &ledger{State: state.New(1), t: t}, Rand: rand.New(rand.NewPCG(seed, 3))}
		view := &state.ViewChange{Edges: map[string]state.Member{"a": edgetest.Live("a")}, Incarnation: "x"}
		c.apply(0, state.Command{View: view, Config: c.drawConfig()})
		for i := range 45 {
			command := c.drawCommand()
			switch c.now += second; i {
			case 15:
				c.now += sample.Hour
			case 30:
				c.now, command = c.now-sample.Hour, state.Command{TurnBack: true}
			}
			c.apply(c.now, command)
		}
	}
}
