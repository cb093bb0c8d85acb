package keep

import (
	"cmp"
	"slices"
	"sync"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// A twin gateway sends everything to two edges, so a lane's primary is offered each sample twice. It logs the first, and
// acknowledges the second once that is on two disks. A repeat that it has forgotten is logged, and read as a resend (oldtwins.go).

// A turbine's entries are remembered for twinsFor, up to mostTwinBytes.
const twinsFor, mostTwinBytes = 30 * sample.Second, 8 << 20

// twinBit is set in an offer's patience if its entry is a twin's.
const twinBit = 0x80

// twins has the turbines' memories.
type twins struct {
	mu        sync.Mutex
	byTurbine map[int]*firsts
	swept     sample.Time
}

// firsts is the entries of one turbine's twins that this edge has logged as their primary, or has recalled, by rising stamp.
type firsts struct {
	mu     sync.Mutex // Held from a look at those until what is new has joined them.
	logged []first
	bytes  int
	others unremembered
	life   series.ShownLife
	// lifeFrom is when it last saw a lane move. Only the log has the signs of life from before.
	lifeFrom sample.Time
	placedAt uint64
}

type first struct {
	entry *log.Entry
	held  *held
	span  sample.Span // The entry's, for a quick search.
	lane  sample.Kinds
	// mayDiffer says that an earlier one may have another sample for some sensor and time of its.
	mayDiffer bool
}

// of also forgets the turbines whose lanes have gone elsewhere.
func (t *twins) of(turbine int, now sample.Time) *firsts {
	t.mu.Lock()
	defer t.mu.Unlock()
	if now-t.swept > twinsFor {
		t.swept = now
		for _, f := range t.byTurbine {
			if f.mu.TryLock() {
				f.forget(now)
				f.mu.Unlock()
			}
		}
	}
	if t.byTurbine[turbine] == nil {
		t.byTurbine[turbine] = new(firsts)
	}
	return t.byTurbine[turbine]
}

func (f *firsts) forget(now sample.Time) {
	for len(f.logged) > 0 && (f.bytes > mostTwinBytes || sample.Time(f.logged[0].held.stamp) < now-twinsFor) {
		f.others.forget(f.logged[0])
		f.bytes -= len(f.logged[0].entry.Data)
		f.logged[0], f.logged = first{}, f.logged[1:]
	}
}

// holdTwin is hold for a twin's entry, at its primary, or at the standby to which it has been diverted (rescue.go).
func (k *Keeper) holdTwin(e *log.Entry, h *held) {
	now := sample.Now()
	f := k.twins.of(e.Turbine, now)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.forget(now)
	table := k.table.Load()
	if e.Flags != 0 {
		k.logAndCopy(withID(k.withCopiedLifeUnheard(f, table, e, h.patience), e), h, nil)
		return
	}
	isRounded := f.isRounded(table, e)
	rest, awaited, differs := withoutRepeats(e, k.near(f, e), isRounded)
	var old log.Found
	if rest != nil {
		if old = k.oldCopies(&f.others, table, rest, h.primary); k.recall(f, old, h) {
			rest, awaited, differs = withoutRepeats(e, k.near(f, e), isRounded)
		}
	}
	if rest != nil {
		rest = withID(k.withCopiedLifeUnheard(f, table, withOldCopiesUnheard(rest, e.ID, old.Entries), h.patience), e)
		f.keepInOrder(rest, k.Mesh.FarmTime())
		own := h
		if awaited != nil { // Its sender waits for those too.
			own = new(*h)
			own.from, own.kinds, awaited = sender{}, rest.Kinds, append(awaited, own)
		}
		if !k.logAndCopy(rest, own, nil) {
			return
		}
		k.remember(f, rest, own, differs || len(old.Entries) > 0)
	}
	if awaited != nil {
		k.answer(k.follow(h, awaited))
	}
}

// withID returns a copy of what is logged in an entry's place, since its ticket may be this edge's own.
func withID(rest, e *log.Entry) *log.Entry {
	if rest = new(*rest); !series.Repeats(rest, e) {
		rest.ID = e.ID.OfPart(rest.Data)
	}
	return rest
}

// remember takes an entry that is in the log, and is on its way to a second disk.
func (k *Keeper) remember(f *firsts, e *log.Entry, h *held, mayDiffer bool) {
	one := first{e, h, e.Span, laneOf(k.table.Load(), e).Kinds, mayDiffer}
	place, _ := f.placeOf(h.stamp)
	f.logged, f.bytes = slices.Insert(f.logged, place, one), f.bytes+len(e.Data)
}

func (f *firsts) placeOf(stamp log.Stamp) (place int, has bool) {
	return slices.BinarySearchFunc(f.logged, stamp, func(one first, stamp log.Stamp) int { return cmp.Compare(one.held.stamp, stamp) })
}

// keepInOrder has an entry arrive no earlier than the samples that it follows. Its edge may have read it first, and been slower to offer it.
// Samples that arrive out of their order look like a clock's step. But all that followed a fast edge's arrival would not be heard until then,
// so one that lies in the farm's future is set back. The farm's time may be too early, so it goes no further than its samples' own.
func (f *firsts) keepInOrder(e *log.Entry, now sample.Time) {
	if now = max(now, e.Span.To); e.Arrived > now+series.Timely {
		e.Arrived = now
	}
	for i := range f.logged { // The last may be of a backlog that comes beside live samples, or the other way round.
		if one := &f.logged[i]; one.span.From < e.Span.To && one.entry.Arrived >= e.Arrived && one.entry.Kinds.Meets(e.Kinds) {
			e.Arrived = one.entry.Arrived + 1
		}
	}
}

// near returns the entries that may have some of another's samples, and are on two disks or on their way there.
func (k *Keeper) near(f *firsts, e *log.Entry) (near []first) {
	for i := range f.logged {
		if one := &f.logged[i]; one.span.To > e.Span.From && one.span.From < e.Span.To && one.held.kinds.Meets(e.Kinds) {
			near = append(near, *one)
		}
	}
	if near == nil {
		return nil
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	return slices.DeleteFunc(near, func(one first) bool { return one.held.abandoned })
}

// isRounded reports whether an entry has a fast kind, and times that are rounded to seconds. An exact one may be a whole second too, but the one before is not.
func (f *firsts) isRounded(table *route.Table, e *log.Entry) bool {
	if (e.Span.Len()-1)%sample.Second != 0 { // Most need no decoding.
		return false
	}
	for kind := range e.FieldSections {
		if table == nil || int(kind) >= len(table.Catalog.Kinds) || !table.Shape(sample.Group{Turbine: e.Turbine, Kind: kind}).SharesSeconds() {
			continue
		}
		if !series.HasWholeSeconds(e) {
			return false
		}
		for _, one := range slices.Backward(f.logged) {
			if one.span.To < e.Span.To && one.entry.Kinds.Has(kind) {
				return series.HasWholeSeconds(one.entry)
			}
		}
		return true
	}
	return false
}

// withoutRepeats returns what is new in an entry, or nil, and the entries that have the rest.
// With rounded times all is left, since only their count shows that some are missing.
func withoutRepeats(e *log.Entry, near []first, isRounded bool) (rest *log.Entry, having []*held, differs bool) {
	if len(near) == 0 {
		return e, nil, false
	}
	// An entry's span commonly meets those of its neighbours, since each sensor has its own times.
	if !isRounded && (len(near) == 1 || !slices.ContainsFunc(near, func(one first) bool { return one.mayDiffer })) {
		if i := slices.IndexFunc(near, func(one first) bool { return series.Repeats(e, one.entry) }); i >= 0 {
			return nil, []*held{near[i].held}, false
		}
	}
	earlier := make([]*log.Entry, len(near))
	for i, one := range near {
		earlier[i] = one.entry
	}
	if isRounded {
		return series.WithLaggingMarked(e, earlier), nil, true
	}
	rest, used, differs := series.WithoutRepeats(e, earlier)
	for _, i := range used {
		having = append(having, near[i].held)
	}
	return rest, having, differs
}

// follow has an entry that is not logged acknowledged once some others are safe. If one of those is given up, its sender tries again.
func (k *Keeper) follow(h *held, awaited []*held) []answer {
	k.mu.Lock()
	defer k.mu.Unlock()
	if slices.ContainsFunc(awaited, func(other *held) bool { return other.abandoned }) {
		return nil
	}
	for _, other := range awaited {
		if h.stamp = max(h.stamp, other.stamp); !other.safe {
			other.followers, h.awaits = append(other.followers, h), h.awaits+1
		}
	}
	if h.awaits == 0 {
		return k.acknowledge(h, nil)
	}
	k.holding[h.from] = true
	return nil
}

// settleFollowers adds the answers for those of an entry that has settled. The caller holds k.mu.
func (k *Keeper) settleFollowers(h *held, answers []answer) []answer {
	for _, follower := range h.followers {
		follower.abandoned = follower.abandoned || !h.safe
		if follower.awaits--; follower.awaits > 0 {
			continue
		}
		if delete(k.holding, follower.from); !follower.abandoned {
			answers = k.acknowledge(follower, answers)
		}
	}
	h.followers = nil
	return answers
}
