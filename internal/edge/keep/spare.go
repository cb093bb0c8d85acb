package keep

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// A field gateway can't send again what was acknowledged. So its taker keeps the entries
// for spareFor, up to spareBytes, in case both of their holders fail.
const (
	spareFor   = 45 * sample.Second
	spareBytes = 64 << 20
	// sparePatience is how long they then wait for two other disks.
	sparePatience = time.Minute
)

// spares is the field entries that this edge has lately taken, oldest first.
type spares struct {
	list  []spare
	bytes int
	// They were last looked through in the view of epoch, when the edges' logs had been begun at born.
	epoch uint64
	born  map[string]sample.Time
}

type spare struct {
	entry   log.Entry
	holders [2]holder
}

// holder is an edge with one of its logs. born is zero if the ledger had yet to hear of that.
type holder struct {
	edge string
	born sample.Time
}

// add keeps an entry that has just been acknowledged.
func (s *spares) add(e *log.Entry, lane route.Lane) {
	s.list = append(s.list, spare{*e, [2]holder{{lane.Primary, s.born[lane.Primary]}, {lane.Standby, s.born[lane.Standby]}}})
	s.bytes += len(e.Data)
}

func (s *spares) trim(now sample.Time) {
	for len(s.list) > 0 && (s.bytes > spareBytes || now-s.list[0].entry.Arrived > spareFor) {
		s.bytes -= len(s.list[0].entry.Data)
		s.list[0] = spare{}
		s.list = s.list[1:]
	}
}

// orphans takes out the entries of which each holder is down, or has another log by now.
func (s *spares) orphans(view state.View, born map[string]sample.Time) (entries []log.Entry) {
	if view.Epoch == s.epoch && maps.Equal(born, s.born) {
		return nil
	}
	s.epoch, s.born = view.Epoch, born
	isGone := func(h holder) bool {
		return view.Edges[h.edge].Role == state.Down || h.born != 0 && h.born != born[h.edge]
	}
	s.list = slices.DeleteFunc(s.list, func(one spare) bool {
		orphaned := isGone(one.holders[0]) && isGone(one.holders[1])
		if orphaned {
			entries = append(entries, one.entry)
			s.bytes -= len(one.entry.Data)
		}
		return orphaned
	})
	return entries
}

// offerSpares keeps again the entries that have lost both holders.
func (k *Keeper) offerSpares(ctx context.Context) {
	table := k.table.Load()
	if table == nil {
		return
	}
	born := map[string]sample.Time{}
	k.Read(func(farm *state.State) {
		for edge, disk := range farm.Disks {
			born[edge] = disk.Born
		}
	})
	k.mu.Lock()
	orphans := k.spares.orphans(table.View, born)
	k.spares.trim(sample.Now())
	k.mu.Unlock()
	if len(orphans) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, sparePatience)
	kept := afterAll(len(orphans), cancel)
	for _, e := range orphans {
		e.Copied = true
		k.issue(&ticket{entry: e, ctx: ctx, kept: kept})
	}
}
