package keep

import (
	"context"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// loneStrays is the entries that may never have had a second disk.
//
// Unless they are of a time without a quorum, a read takes one edge that is away for no loss, and doesn't know that it lacks them. So each is
// listed again once the census has given it a second disk, and until then whenever this edge has become live.
type loneStrays struct {
	// They all lie between these stamps. from is zero if there are none.
	from, through log.Stamp
	abandoned     []state.Late
	copied        []state.Late // Not yet listed again.
	member        state.Member // This edge's standing at the last audit.
}

func (l *loneStrays) add(h *held) {
	l.abandoned = AddLate(l.abandoned, h.asStray())
	l.suspect(h.stamp, h.stamp)
}

// has reports whether entries of a group in a span have found no second disk, and no census has copied them.
func (l *loneStrays) has(g sample.Group, span sample.Span) bool {
	return slices.ContainsFunc(l.abandoned, func(late state.Late) bool {
		return late.Turbine == g.Turbine && late.Kinds.Has(g.Kind) && !late.Span.Clip(span).Empty()
	})
}

func (l *loneStrays) suspect(from, through log.Stamp) {
	if l.from == 0 || from < l.from {
		l.from = from
	}
	l.through = max(l.through, through)
}

// given takes entries that the census has found on one disk, and has put on a second.
func (l *loneStrays) given(entries []log.Header) {
	for i := range entries {
		if e := &entries[i]; l.from != 0 && l.from <= e.Stamp && e.Stamp <= l.through {
			l.copied = AddLate(l.copied, strayOf(&e.Entry))
		}
	}
}

// counted takes the census's word that all between two stamps is on a second disk.
func (l *loneStrays) counted(from, through log.Stamp) {
	if from <= l.from && l.through <= through {
		l.copied = append(l.copied, l.abandoned...)
		l.from, l.through, l.abandoned = 0, 0, nil
	}
}

// holdBack keeps the ledger's stamp short of them, so that they are found again after a restart.
func (l *loneStrays) holdBack(stamp int64) int64 {
	if l.from == 0 {
		return stamp
	}
	return min(stamp, int64(l.from)-1)
}

// listAgain adds to an audit's strays.
func (l *loneStrays) listAgain(strays []state.Late, self state.Member) []state.Late {
	again := l.copied
	if self != l.member && self.Role == state.Live {
		again = append(again, l.abandoned...)
	}
	l.member, l.copied = self, nil
	for _, stray := range again {
		strays = AddLate(strays, stray)
	}
	return strays
}

// loneOutOfReach takes the disks of the edges that have answered a read.
func (k *Keeper) loneOutOfReach(table *route.Table, disks map[string]disk) (missing []Missing) {
	for _, edge := range table.Edges() {
		disk, answered := disks[edge]
		if answered && !isNew(table, edge, disk) {
			continue
		}
		var spans sample.Spans
		k.Read(func(farm *state.State) { spans = farm.KeptSingly(edge) })
		if answered {
			missing = appendMissing(missing, spans.Clip(sample.Span{To: disk.Born}), Missing{Reason: records.CopiesLost})
		} else {
			missing = appendMissing(missing, spans, Missing{Reason: records.EdgesAway})
		}
	}
	return missing
}

// noteLoneLost has a new log say that for good. The ledger forgets it with this edge's next report.
func (k *Keeper) noteLoneLost(table *route.Table) {
	var spans sample.Spans
	k.Read(func(farm *state.State) { spans = farm.KeptSingly(k.Self) })
	for _, span := range spans.Clip(sample.Span{To: k.log.Born()}) {
		losses := map[int][]log.Loss{}
		for turbine, lanes := range table.Lanes {
			for _, lane := range lanes {
				losses[turbine] = append(losses[turbine], log.Loss{Kinds: lane.Kinds, Span: span, Reason: records.CopiesLost})
			}
		}
		_ = k.log.NoteLost(losses) // If the disk fails, the span is still missing, for a less exact reason.
	}
}

// hasLone is for the edge's status.
func (k *Keeper) hasLone() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return len(k.audit.lone.abandoned) > 0 && !k.count.stuck
}

// copyLone gives them a second disk, without waiting for an edge that is down. Snapshots wait for those that were abandoned.
// Those from before a restart would else be listed again a minute after the rest, and all their rules judged once more.
func (k *Keeper) copyLone(ctx context.Context, table *route.Table) {
	k.mu.Lock()
	lone, count := k.audit.lone, k.count
	k.mu.Unlock()
	if lone.from == 0 || count.stuck || len(k.others(table, route.Lane{})) == 0 {
		return
	}
	p := &pass{isOfLone: true, isAwaited: true, before: lone.through + 1, after: lone.from - 1}
	for p.before != 0 {
		if k.walk(ctx, table, p) != nil {
			return // The next poll tries again.
		}
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.count.copying, k.count.stuck = count.copying, p.stuck; !p.stuck {
		k.audit.lone.counted(lone.from, lone.through)
	}
}
