package keep

import (
	"context"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	// goneAfter is how long an edge may be down before the others do without its copies.
	goneAfter = sample.Minute
	// pollEvery is also how long an entry gets to reach its standby in the usual way, before it is looked for.
	pollEvery = time.Second
	// retryAfter is the pause after a pass in which some entries found no second disk.
	retryAfter = time.Minute
)

// count is how far this edge has come with its census. Keeper.mu guards it.
type count struct {
	// clean is the basis of the last pass that left nothing on one disk. again says that an entry may be so all the same.
	clean basis
	again bool
	// copying says that the pass has found entries on no other disk, and stuck that some have found no room.
	copying, stuck bool
	// expiredThrough is that of the last clean pass.
	expiredThrough sample.Time
	reached        reached

	askedToLeave time.Time
	handover     handover
}

// reached says that a pass in some view has gone back to a stamp.
type reached struct {
	Epoch uint64
	Stamp log.Stamp
}

// pass is one walk through the log, newest first.
type pass struct {
	basis   basis
	through log.Stamp
	before  log.Stamp // What is left. Zero at the end.
	// A handover needs no look at the entries up to after. Nor does a pass that is only for the lone ones.
	isHandover, isOfLone bool
	after                log.Stamp
	// isAwaited says that snapshots wait for some of its entries, which have never had a second disk.
	isAwaited bool
	// short is the edges that have refused entries. stuck says that all the others did.
	short   []string
	stuck   bool
	endedAt time.Time
	// expiredThrough is how far the entries bear that were too old for another log.
	expiredThrough sample.Time
}

// runCensus keeps every entry of this log on a second disk, and tells the ledger when all edges have done so.
func (k *Keeper) runCensus(ctx context.Context) {
	ctx = sched.As(ctx, sched.Upkeep)
	current := &pass{}
	for rest := pollEvery; chans.Sleep(ctx, rest); {
		rest = pollEvery
		p, err := k.poll(ctx, tallyRequest{})
		if err != nil {
			continue
		}
		_ = k.record(ctx, p) // The next poll tries again.
		switch {
		case awaitsReturn(p.table):
			k.copyLone(ctx, p.table)
		case k.needsPass(current, p.basis):
			current = k.beginPass(p.basis)
		case current.before != 0 && k.walk(ctx, p.table, current) == nil:
			rest = 0
		}
	}
}

// awaitsReturn reports whether an edge has only just gone down.
func awaitsReturn(table *route.Table) bool {
	return slices.ContainsFunc(table.View.With(state.Down), func(edge string) bool {
		return sample.Now()-table.View.Edges[edge].Since < goneAfter
	})
}

// needsPass lets one come to its end unless the view has changed, so that the oldest entries have their turn.
func (k *Keeper) needsPass(last *pass, now basis) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	isOutdated := last.basis != now || k.count.again || last.stuck && time.Since(last.endedAt) > retryAfter
	return last.basis.Epoch != now.Epoch || last.before == 0 && isOutdated
}

func (k *Keeper) beginPass(on basis) *pass {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.count.clean, k.count.again = basis{}, false
	last := k.log.Last()
	return &pass{basis: on, through: last, before: last + 1, isAwaited: len(k.audit.lone.abandoned) > 0}
}

// recountIfGrown is for an entry that was taken as the only copy. A pass may have begun without it.
func (k *Keeper) recountIfGrown(table *route.Table) {
	if k.table.Load().View.Epoch == table.View.Epoch {
		return
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.count.again = true
}

// walk goes on with a pass for about pollEvery. After an error, it does that segment again.
func (k *Keeper) walk(ctx context.Context, table *route.Table, p *pass) error {
	for began := time.Now(); p.before != 0 && time.Since(began) < pollEvery; {
		var parts [][]log.Header
		var next log.Stamp
		if len(table.View.Edges) > 1 {
			sched.Do(ctx, func() { parts, next = k.log.Before(p.before) })
		}
		for _, part := range parts {
			part = slices.DeleteFunc(part, func(h log.Header) bool { return h.Stamp <= p.after })
			for headers := range slices.Chunk(part, mostAsked) {
				if err := k.spread(ctx, table, p, headers); err != nil {
					return err
				}
			}
		}
		if p.before = next; next <= p.after {
			p.before = 0
		}
		if !p.isHandover && !p.isOfLone {
			k.noteProgress(p)
		}
	}
	return nil
}

func (k *Keeper) noteProgress(p *pass) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if !p.stuck {
		k.audit.lone.counted(p.before, p.through)
		k.count.reached = reached{p.basis.Epoch, p.before}
	}
	if p.before != 0 {
		return
	}
	p.endedAt = time.Now()
	k.count.copying, k.count.stuck = false, p.stuck
	if !p.stuck {
		k.count.clean, k.count.expiredThrough = p.basis, p.expiredThrough
	}
}

// Problem says in plain words why some samples may be on one disk alone, as far as this edge has a part in that. Or it is "".
func (k *Keeper) Problem() string {
	const advice = " Replace or retire no machine until this notice has gone."
	table := k.table.Load()
	if table == nil || table.Member.Role == state.Down || len(table.View.Edges) == 1 {
		return ""
	}
	k.mu.Lock()
	count := k.count
	k.mu.Unlock()
	isCounting := count.clean.Epoch != table.View.Epoch
	switch {
	case count.stuck:
		return "Some of its samples are on no other disk, and no other edge machine has room for them."
	case count.copying:
		return "Some of its samples are on no other disk, so it is copying them." + advice
	case isNew(table, k.Self, k.disk()):
		return "Its disk is new, so what the old one held may have only one copy until the others have made a second." + advice
	case isCounting && (table.Census.Sole == k.Self || len(retiredSince(table)) > 0):
		return "A machine has been added or retired, so it is checking that its samples have a second disk." + advice
	}
	return ""
}
