package trending

import (
	"context"

	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/trend"
)

const (
	// inMemory is how long the log has an entry at hand.
	inMemory = 40 * sample.Second
	// slice is how much is summed at one go, once the group's entries have gone beyond it by slack.
	slice = 20 * sample.Second
	slack = 5 * sample.Second
	// quiet is how long a period must have had no entry before its row is made. None of these times bears on what finally stands.
	quiet = 15 * sample.Second
)

// isRipe reports whether it is time to make an account's row, if that takes some calm.
func (a *account) isRipe(id pageID, now, calm sample.Time) bool {
	const longestWait = 10 * sample.Minute // A gateway may repeat an old sample without end.
	end := id.period.End()
	return now >= end+calm && (now >= a.changed+calm || now >= max(end, a.opened)+longestWait)
}

// sliceAfter returns the end of the slice that follows a time. Turbines take turns.
func (id pageID) sliceAfter(t sample.Time) sample.Time {
	turn := sample.Time(id.turbine*7%10+id.turbine/10) * sample.Time(roundEvery)
	return min(t+slice-(t+turn)%slice, spanOf(id.period, minuteOf(id.period, t+1)).To)
}

// beginTally has an account summed from some minute on, if this edge is its primary. The caller holds m.mu.
func (m *Maker) beginTally(table *route.Table, id pageID, a *account, minute int) {
	if table.LaneOf(id.group(a.Kind)).Primary != m.Self {
		return
	}
	a.tally = newTally(table, rowID{id, a.Kind})
	if a.tally.mayLack = true; !a.tally.shape.OnChange {
		a.tally.through, a.tally.spoilt = spanOf(id.period, minute).From, 1<<minute-1
	}
}

// sumLive moves on the tallies of the lanes whose primary this edge is, and stores the rows of those that are done.
func (m *Maker) sumLive(ctx context.Context, table *route.Table) {
	var done []*tally
	for _, id := range m.pageIDs() {
		for due := m.nextDue(table, id); len(due) > 0 && ctx.Err() == nil; due = m.nextDue(table, id) {
			sched.Do(ctx, func() { m.sumSlice(table, id, due) })
		}
		for _, t := range m.ripe(id) {
			if t.shape.OnChange && m.sumHeld(ctx, t, m.lateAt()) != nil {
				m.endTallies([]*tally{t}, nil)
			} else if t.isDone() {
				done = append(done, t)
			}
		}
	}
	proofs, _ := m.publish(ctx, done) // Those that have failed are summed again when somebody asks.
	m.endTallies(done, proofs)
}

func (m *Maker) sumSlice(table *route.Table, id pageID, due []*tally) {
	through := id.sliceAfter(due[0].through)
	found := m.Keeper.Local(query(due, through))
	for _, t := range due {
		if t.cede(table); len(found.Lost) > 0 || t.through < t.sharedThrough {
			t.spoilt |= 1 << minuteOf(id.period, through)
		}
	}
	advance(due, through, found.Entries)
}

func (m *Maker) lateAt() (index uint64) {
	m.Read(func(farm *state.State) { index = farm.LateAt })
	return index
}

// nextDue returns those of a page's periodic tallies that can go on, and are furthest behind.
func (m *Maker) nextDue(table *route.Table, id pageID) (due []*tally) {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := sample.Now()
	for a := range m.page(id).each {
		t := a.tally
		switch {
		case t == nil && trend.PeriodOf(now+sample.Minute) == id.period: // It may have just taken the lane over.
			m.beginTally(table, id, a, minuteOf(id.period, now+sample.Minute))
		case t == nil:
		case table.LaneOf(id.group(a.Kind)).Primary != m.Self, table.Catalog.Kinds[a.Kind].Places() != t.shape.Sensors:
			a.tally = nil
		case t.shape.OnChange || t.isDone():
		case id.sliceAfter(t.through)+slack > a.reached && !a.isRipe(id, now, quiet):
		case len(due) == 0 || t.through < due[0].through:
			due = append(due[:0], t)
		case t.through == due[0].through:
			due = append(due, t)
		}
	}
	return due
}

func (m *Maker) ripe(id pageID) (tallies []*tally) {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := sample.Now()
	for a := range m.page(id).each {
		if a.tally != nil && a.isRipe(id, now, quiet) {
			tallies = append(tallies, a.tally)
		}
	}
	return tallies
}

// endTallies takes some from their accounts. Those with proofs cover what the accounts have, but for spoilt minutes.
func (m *Maker) endTallies(tallies []*tally, proofs map[rowID]proof) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, t := range tallies {
		a := m.pages[t.pageID].find(t.kind)
		if a == nil || a.tally != t {
			continue
		}
		a.tally = nil
		p, isMade := proofs[t.rowID]
		if !isMade || p.version == uncovered && p.stored != 0 { // An earlier row may have had entries that this log lacks.
			continue
		}
		for minute, digest := range a.Digests {
			if !t.spoilt.has(minute) {
				p.digests[minute] = digest
			}
		}
		m.made[t.rowID] = p
		m.askToRedo(t.rowID, t.spoilt)
	}
}
