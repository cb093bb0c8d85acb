package trending

import (
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/trend"
)

type pageID struct {
	turbine int
	period  trend.Period
}

func (id pageID) group(kind sample.KindID) sample.Group {
	return sample.Group{Turbine: id.turbine, Kind: kind}
}

func oldestFirst(a, b pageID) int {
	return cmp.Or(cmp.Compare(a.period, b.period), cmp.Compare(a.turbine, b.turbine))
}

type rowID struct {
	pageID
	kind sample.KindID
}

// page is the open accounts of one turbine and period. The maker's mutex guards it.
type page struct {
	accounts []*account // By kind, or nil.
}

// account is the entries of one group and period that no stored row is yet known to include.
type account struct {
	debt
	claimed debt // Those of them for which it has asked.
	first   log.Stamp
	reached sample.Time // The end of the latest.
	// opened and changed are by this edge's clock, which stamps outrun if it is put back.
	opened, changed sample.Time
	tally           *tally // Nil unless this edge is summing them as they come.
}

// each ranges over the open accounts.
func (p *page) each(yield func(*account) bool) {
	for _, a := range p.accounts {
		if a != nil && !yield(a) {
			return
		}
	}
}

func (p *page) find(kind sample.KindID) *account {
	if p == nil || int(kind) >= len(p.accounts) {
		return nil
	}
	return p.accounts[kind]
}

// enter adds to a kind's account, and reports whether that has opened it.
func (p *page) enter(kind sample.KindID, in minutes, hash uint64, stamp log.Stamp, now sample.Time) (a *account, isNew bool) {
	if a = p.find(kind); a == nil {
		a, isNew = &account{debt: debt{Kind: kind}, first: stamp, opened: now}, true
		p.accounts = append(p.accounts, make([]*account, max(0, int(kind)+1-len(p.accounts)))...)
		p.accounts[kind] = a
	}
	for a.changed = now; in != 0; in &= in - 1 {
		minute := bits.TrailingZeros16(uint16(in))
		a.Digests[minute], a.Last[minute] = a.Digests[minute]+hash, stamp
	}
	return a, isNew
}

// page returns one, and begins it if need be. The caller holds m.mu.
func (m *Maker) page(id pageID) *page {
	if m.pages[id] == nil {
		m.pages[id] = new(page)
	}
	return m.pages[id]
}

func (m *Maker) pageIDs() []pageID {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.SortedFunc(maps.Keys(m.pages), oldestFirst)
}

// enterNew enters what has been logged since the last round.
func (m *Maker) enterNew(ctx context.Context, table *route.Table) {
	now, made := sample.Now(), map[rowID]sample.Time{}
	for stamp, e := range m.Samples.Since(m.read) {
		if ctx.Err() != nil {
			return
		}
		isDue := e.Flags&log.Unsent == 0 && !e.IsParked() && (!e.Copied || !m.hasRowSince(ctx, &e, made))
		m.mu.Lock()
		if isDue {
			m.enter(table, stamp, &e, now)
		}
		m.read = stamp
		m.mu.Unlock()
	}
}

// hasRowSince reports whether an entry's last row was made after it arrived. Until then, a copy must be answered for too,
// since the edge that it is from may leave. made keeps the times that have been looked up.
func (m *Maker) hasRowSince(ctx context.Context, e *log.Entry, made map[rowID]sample.Time) bool {
	for kind := range e.Kinds.All() {
		id := rowID{pageID{e.Turbine, trend.PeriodOf(e.Span.To)}, kind}
		if _, isKnown := made[id]; !isKnown {
			row, _ := m.Store.Row(ctx, m.Farm, id.group(kind), id.period) // One that can't be read has no version.
			made[id] = sample.Time(row.Version) * sample.Millisecond
		}
		if made[id] > e.Arrived { // A turbine's kinds are summed together, and some may have no row.
			return true
		}
	}
	return false
}

func (m *Maker) enter(table *route.Table, stamp log.Stamp, e *log.Entry, now sample.Time) {
	var name [24]byte
	binary.LittleEndian.PutUint64(name[:], e.ID.Taker)
	binary.LittleEndian.PutUint64(name[8:], e.ID.Number)
	binary.LittleEndian.PutUint64(name[16:], uint64(e.Span.To))
	hash := xxhash.Sum64(name[:])

	// A first batch begins with its oldest value in force, which may be years old.
	own := sample.Span{From: max(e.Span.From, e.Span.To-trend.FarmKeeps.Start()), To: e.Span.To + series.NudgeRoom}
	around := series.Around(series.Shape{OnChange: true}, own)
	for period := trend.PeriodOf(around.From); period <= trend.PeriodOf(around.To); period++ {
		id, in, isOwn := pageID{e.Turbine, period}, minutesOf(period, own), !own.Clip(period.Span()).Empty()
		var p *page
		for kind := range e.Kinds.All() {
			isKnown := int(kind) < len(table.Catalog.Kinds)
			onChange := isKnown && table.Catalog.Kinds[kind].OnChange
			if !isOwn && !onChange {
				continue
			}
			if p == nil {
				p = m.page(id)
			}
			a, isNew := p.enter(kind, in, hash, stamp, now)
			if a.reached = max(a.reached, e.Span.To); isNew && sample.Time(stamp) > now-inMemory {
				m.beginTally(table, id, a, 0)
			}
			if t := a.tally; t != nil && t.hasPassed(own.From) {
				t.spoilt |= in
			}
		}
	}
}

// noteClash has a period summed again, since the row that counts may lack what another had.
func (m *Maker) noteClash(g sample.Group, p trend.Period) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.askToRedo(rowID{pageID{g.Turbine, p}, g.Kind}, allMinutes)
}
