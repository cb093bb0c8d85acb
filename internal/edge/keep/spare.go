package keep

import (
	"context"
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
	epoch uint64 // Of the view in which they were last looked through.
}

type spare struct {
	entry   log.Entry
	holders [2]string
}

// add keeps an entry that has just been acknowledged.
func (s *spares) add(e *log.Entry, lane route.Lane) {
	s.list = append(s.list, spare{*e, [2]string{lane.Primary, lane.Standby}})
	s.bytes += len(e.Data)
}

func (s *spares) trim(now sample.Time) {
	for len(s.list) > 0 && (s.bytes > spareBytes || now-s.list[0].entry.Arrived > spareFor) {
		s.bytes -= len(s.list[0].entry.Data)
		s.list[0] = spare{}
		s.list = s.list[1:]
	}
}

// orphans takes out the entries whose holders are both down in a new view.
func (s *spares) orphans(view state.View) (entries []log.Entry) {
	if view.Epoch == s.epoch {
		return nil
	}
	s.epoch = view.Epoch
	s.list = slices.DeleteFunc(s.list, func(one spare) bool {
		orphaned := view.Edges[one.holders[0]].Role == state.Down && view.Edges[one.holders[1]].Role == state.Down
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
	k.mu.Lock()
	orphans := k.spares.orphans(table.View)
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
