package trending

import (
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/base/durable"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/trend"
)

const (
	settleEvery = 10 * time.Second
	// proofLife is how long a primary remembers what a row covers. It sums again for anybody who asks later.
	proofLife = 15 * sample.Minute
	tallyLife = 3 * sample.Minute
	// uncovered answers a debt that no row is known to cover.
	uncovered = ^uint64(0)
	// settledFile has a format, a stamp up to which the log's entries are in stored rows, and a hash of those.
	settledFile   = "settled"
	settledFormat = 1
)

// claim asks for the versions of the rows that cover some debts.
type claim struct {
	_       struct{} `cbor:",toarray"`
	Edge    string
	Turbine int
	Period  trend.Period
	Debts   []debt
}

// makerOf returns the edge that makes a group's rows. For a turbine that the catalogue has dropped, any will do.
func makerOf(table *route.Table, g sample.Group) string {
	return cmp.Or(table.LaneOf(g).Primary, table.Self)
}

func (m *Maker) answerClaim(_ context.Context, c claim) ([]uint64, error) {
	audited, _ := m.audited()
	m.mu.Lock()
	defer m.mu.Unlock()
	versions := make([]uint64, len(c.Debts))
	for i, d := range c.Debts {
		id := rowID{pageID{c.Turbine, c.Period}, d.Kind}
		p := m.made[id]
		lacking := p.lacks(c.Edge, &d)
		if lacking == 0 {
			versions[i] = p.version
			continue
		}
		versions[i] = uncovered
		if own := m.pages[id.pageID].find(d.Kind); (own == nil || own.tally == nil) && m.redoing != id.pageID && audited[c.Edge] >= slices.Max(d.Last[:]) {
			m.askToRedo(id, lacking)
		}
	}
	return versions, nil
}

func (m *Maker) runSettling(ctx context.Context) {
	unsaved := false
	for chans.Sleep(ctx, chans.UntilNext(settleEvery)) {
		table := m.Table()
		if table == nil {
			continue
		}
		for _, id := range m.pageIDs() {
			claims := m.claims(table, id)
			for _, maker := range slices.Sorted(maps.Keys(claims)) {
				unsaved = m.present(ctx, maker, claim{Edge: m.Self, Turbine: id.turbine, Period: id.period, Debts: claims[maker]}) || unsaved
			}
		}
		if settled := m.tidy(); unsaved {
			unsaved = m.saveSettled(settled) != nil
		}
	}
}

// claims returns the debts of a page that are due, by their makers. An account goes on claiming the same until that is
// covered, since a row could never catch up with one that keeps growing.
func (m *Maker) claims(table *route.Table, id pageID) map[string][]debt {
	m.mu.Lock()
	defer m.mu.Unlock()
	claims, now := map[string][]debt{}, sample.Now()
	for a := range m.page(id).each {
		if a.claimed == (debt{}) && a.tally == nil && a.isRipe(id, now, 2*quiet) {
			a.claimed = a.debt
		}
		if a.claimed != (debt{}) {
			maker := makerOf(table, id.group(a.Kind))
			claims[maker] = append(claims[maker], a.claimed)
		}
	}
	return claims
}

// present settles the debts whose rows this edge now has, and reports whether there were any.
func (m *Maker) present(ctx context.Context, maker string, c claim) (settled bool) {
	versions, err := m.settle.Call(ctx, maker, c)
	if err != nil || len(versions) != len(c.Debts) {
		return false
	}
	id := pageID{c.Turbine, c.Period}
	for i, d := range c.Debts {
		if versions[i] == uncovered {
			continue
		}
		if row, err := m.Store.Row(ctx, m.Farm, id.group(d.Kind), id.period); err != nil || row.Version < versions[i] {
			continue
		}
		m.mu.Lock()
		if a := m.pages[id].accounts[d.Kind]; a.debt == d {
			m.pages[id].accounts[d.Kind] = nil
		} else {
			for minute, digest := range d.Digests {
				a.Digests[minute] -= digest
			}
			a.first, a.opened, a.claimed = slices.Max(d.Last[:])+1, sample.Now(), debt{}
		}
		m.mu.Unlock()
		settled = true
	}
	return settled
}

// tidy forgets what has been dealt with, and returns the stamp up to which no account is open.
func (m *Maker) tidy() log.Stamp {
	m.mu.Lock()
	defer m.mu.Unlock()
	settled, now := m.read, sample.Now()
	for id, p := range m.made {
		if now > p.at+proofLife {
			delete(m.made, id)
		} else if now > p.at+tallyLife {
			p.tally = nil
			m.made[id] = p
		}
	}
	maps.DeleteFunc(m.pages, func(_ pageID, p *page) bool {
		isEmpty := true
		for a := range p.each {
			settled, isEmpty = min(settled, a.first-1), false
		}
		return isEmpty
	})
	return settled
}

func (m *Maker) saveSettled(stamp log.Stamp) error {
	if err := durable.MakeDir(m.FS, m.Dir); err != nil {
		return err
	}
	content := binary.LittleEndian.AppendUint64([]byte{settledFormat}, uint64(stamp))
	f, err := durable.Replace(m.FS, m.FS.PathJoin(m.Dir, settledFile), binary.LittleEndian.AppendUint64(content, xxhash.Sum64(content)))
	if err != nil {
		return err
	}
	return f.Close()
}

// loadSettled returns zero if the file is missing or damaged. All that the log has is then accounted for again.
func (m *Maker) loadSettled() log.Stamp {
	content, _ := durable.Read(m.FS, m.FS.PathJoin(m.Dir, settledFile))
	if len(content) != 17 || content[0] != settledFormat || xxhash.Sum64(content[:9]) != binary.LittleEndian.Uint64(content[9:]) {
		return 0
	}
	return min(log.Stamp(binary.LittleEndian.Uint64(content[1:])), m.Samples.Last())
}
