package source

import (
	"context"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// This file works out which marks each channel owes. In a storm that is much work, so it is
// done on a goroutine of its own, which holds no lock for longer than one channel takes.

// After each thousand marks, changes gather for restPerThousand, up to longestRest. A storm's seals bring one with every commit.
const restPerThousand, longestRest = 5 * time.Millisecond, time.Second

// Up to fewUnsealed alerts' marks take no time worth a wait.
const fewUnsealed = 256

// unsealed is an alert whose stages await markers.
type unsealed struct {
	Mark
	rule    *records.Rule
	catalog *catalog.Catalog
	farm    int
}

// SetUnsealed tells the source stages of the alerts for which they owe markers to tasks.
func (s *Stages) SetUnsealed(farm *state.State) {
	list := make([]unsealed, 0, len(farm.Unsealed))
	for id, edition := range farm.Unsealed {
		alert := farm.Alerts[id]
		rule, cat := farm.RuleOf(alert.Watch)
		m := Mark{Alert: id, Slot: alert.Slot, Watch: alert.Watch, Key: alert.Key, Time: alert.Time, DataFrom: alert.DataFrom, Edition: edition}
		list = append(list, unsealed{Mark: m, rule: rule, catalog: cat, farm: farm.Farm})
	}
	s.unsealed.Store(&list)
	chans.Signal(s.owing)
}

// runOwing keeps the channels' marks in step with SetUnsealed.
func (s *Stages) runOwing(ctx context.Context) {
	var known causes
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.owing:
		}
		table := s.table.Load()
		if table == nil {
			continue
		}
		var owed map[sample.Group][]mark
		class := sched.Snapshots
		if len(*s.unsealed.Load()) <= fewUnsealed { // Lone pictures wait for their seals.
			class = sched.Live
		}
		sched.Do(sched.As(ctx, class), func() { owed, known = s.findOwed(*s.unsealed.Load(), table, known) })
		if thousands := s.setOwed(owed) / 1000; thousands > 0 {
			chans.Sleep(ctx, min(time.Duration(thousands)*restPerThousand, longestRest))
		}
	}
}

// causes has, under one routing, the channels here that alert keys descend from.
type causes struct {
	table  *route.Table
	groups map[ruleKey][]sample.Group
}

type ruleKey struct {
	rule *records.Rule
	key  plan.Key
}

// findOwed returns the marks of some alerts by channel, and their causes for the next time.
func (s *Stages) findOwed(list []unsealed, table *route.Table, known causes) (map[sample.Group][]mark, causes) {
	owed, byRule := map[sample.Group][]mark{}, map[*records.Rule]*ways{}
	next := causes{table: table, groups: map[ruleKey][]sample.Group{}}
	for i := range list {
		alert := &list[i]
		if byRule[alert.rule] == nil {
			byRule[alert.rule] = waysOf(alert, table)
		}
		key := ruleKey{alert.rule, alert.Key}
		groups, isKnown := known.groups[key]
		if !isKnown || known.table != table {
			groups = s.ownCauses(alert, table)
		}
		next.groups[key] = groups
		for _, g := range groups {
			owed[g] = byRule[alert.rule].appendMarks(owed[g], alert.Mark, g, table)
		}
	}
	return owed, next
}

func (s *Stages) ownCauses(alert *unsealed, table *route.Table) (groups []sample.Group) {
	part := alert.rule.Plan.Causes(alert.catalog, alert.farm, alert.Key, plan.Window(alert.Time), alert.DataFrom)
	for _, g := range part.Groups(alert.catalog) {
		if table.LaneOf(g).Primary == s.Self {
			groups = append(groups, g)
		}
	}
	return groups
}

// setOwed gives each channel its marks, sends those that are due, and counts them all.
func (s *Stages) setOwed(owed map[sample.Group][]mark) (count int) {
	for _, c := range s.channels(func(c *channel) bool { return len(c.marks) > 0 || owed[c.group] != nil }) {
		count += len(owed[c.group])
		c.lock()
		if !c.hasEnded() {
			c.owe(owed[c.group])
			c.markPassed()
		}
		c.unlock()
	}
	return count
}

// owe replaces a channel's marks, and remembers what it has sent of those that stay.
func (c *channel) owe(marks []mark) {
	type debt struct {
		alert records.AlertID
		to    reader
	}
	had := make(map[debt]*mark, len(c.marks))
	for i := range c.marks {
		m := &c.marks[i]
		had[debt{m.Alert, m.to}] = m
	}
	for i := range marks {
		if old := had[debt{marks[i].Alert, marks[i].to}]; old != nil && old.Mark == marks[i].Mark {
			marks[i] = *old
		}
	}
	c.marks = marks
}
