package history

import (
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// maxQueued bounds the bytes that wait for a slow or failing disk.
const maxQueued = 512 << 20

// Retention says what is needed. All of it comes from one state of the ledger.
type Retention struct {
	Now     sample.Time
	History sample.Time // Everything stays in memory this long.
	Layout  Layout
	// LookBack is how long a group stays in memory, if longer than History.
	LookBack map[sample.Group]sample.Time
	// Pinned is what cuts want. It goes to the outbox at once.
	Pinned map[sample.Group]sample.Spans
	// Unread and Held give the time after which a group goes to the hold when it leaves
	// memory. Unread is lagging tasks' own input, which they need to raise their alerts,
	// so when the hold is full it goes to the outbox, until that is half full.
	Unread, Held map[sample.Group]sample.Time
	// Leads is how much earlier a cut would start some kinds. They stay, or are held, that much longer.
	Leads map[sample.KindID]sample.Time
}

// need is a Retention for one group.
type need struct {
	pinned               sample.Spans
	memory, unread, held sample.Time
}

func (r *Retention) need(g sample.Group) need {
	lead := r.Leads[g.Kind]
	n := need{r.Pinned[g], r.Now - max(r.History, r.LookBack[g]) - lead, sample.Forever, sample.Forever}
	if from, ok := r.Unread[g]; ok {
		n.unread = from - lead
	}
	if from, ok := r.Held[g]; ok {
		n.held = from - lead
	}
	return n
}

// Needed returns the part of a group, up to through, that its holders should have.
func (r *Retention) Needed(g sample.Group, through sample.Time) sample.Spans {
	n := r.need(g)
	return n.pinned.Add(sample.Span{From: min(n.memory, n.unread, n.held), To: sample.Forever}).Clip(sample.Span{To: through})
}

// Sweep records what cuts want, ages the rings, and drops what nobody needs. What it
// sends to disk is written by Flush. One goroutine calls it.
func (s *Store) Sweep(r *Retention) {
	kinds := map[sample.KindID][]sample.KindID{}
	for kind, component := range r.Layout {
		kinds[component] = append(kinds[component], sample.KindID(kind))
	}
	s.mu.Lock()
	shards := slices.Collect(maps.Keys(s.shards))
	s.mu.Unlock()
	for _, shard := range shards {
		s.copyOut(shard, kinds[shard.Component], r)
	}
	s.mu.Lock()
	groups := slices.Collect(maps.Keys(s.groups))
	s.mu.Unlock()
	// A known cut's data gets the disk before speculative data does.
	slices.SortFunc(groups, func(a, b sample.Group) int { return len(r.Pinned[b]) - len(r.Pinned[a]) })
	for _, g := range groups {
		s.place(g, r.need(g), r.Now)
	}
}

// copyOut makes segments of what a ring has that is pinned, or is leaving it and is
// still needed, and then trims the ring.
func (s *Store) copyOut(shard Shard, kinds []sample.KindID, ret *Retention) {
	type job struct {
		g       sample.Group
		sources []source
	}
	var jobs []job
	s.mu.Lock()
	r := s.shards[shard]
	var aged sample.Span
	for _, b := range r.batches { // A search would touch more memory: few batches age at once.
		if b.span.To > ret.Now-ret.History {
			break
		}
		aged.To = b.span.To
	}
	leaving := r.covered.Clip(aged)
	for _, kind := range kinds {
		g := sample.Group{Turbine: shard.Turbine, Kind: kind}
		n := ret.need(g)
		want := n.pinned.Clip(sample.Span{To: r.Through})
		if len(r.batches) > 0 {
			want = want.Clip(sample.Span{From: r.batches[0].span.From, To: sample.Forever})
		}
		if from := min(n.memory, n.unread, n.held); from < aged.To {
			want = want.Add(sample.Span{From: from, To: aged.To})
		}
		if k := s.groups[g]; k != nil {
			want = want.Minus(k.covered)
		}
		var sources []source
		for _, span := range want {
			sources = r.sources(sources, span)
		}
		if len(sources) > 0 {
			jobs = append(jobs, job{g, sources})
		}
	}
	s.mu.Unlock()

	for _, j := range jobs {
		s.Put(j.g, extract(j.sources, j.g.Kind))
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	// A batch that has filled an old hole meanwhile waits for the next sweep.
	n := 0
	for n < len(r.batches) && r.batches[n].span.To <= aged.To {
		n++
	}
	stay := slices.DeleteFunc(r.batches[:n], func(b batch) bool {
		gone := leaving.Covers(b.span)
		if gone {
			s.memory -= int64(len(b.runs))
		}
		return gone
	})
	copy(r.batches[n-len(stay):], stay)
	r.batches = r.batches[n-len(stay):]
	r.covered, r.seen = r.covered.Minus(leaving), r.seen.Union(leaving)
	r.seen = r.seen[max(0, len(r.seen)-maxGaps):]
}

// place sends each of a group's segments where it belongs, or drops it.
func (s *Store) place(g sample.Group, n need, now sample.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	k := s.groups[g]
	var dropped sample.Spans
	k.segments = slices.DeleteFunc(k.segments, func(seg *segment) bool {
		keep, why := s.route(g, seg, n)
		if why != "" {
			s.problems[why] = now
		}
		if keep {
			return false
		}
		if why != "" {
			k.lost = addGap(k.lost, records.Gap{Span: seg.span, Reason: why})
			s.newLosses.Store(true)
		}
		dropped = dropped.Add(seg.span)
		s.memory -= int64(len(seg.runs))
		seg.at.file.release()
		seg.dropped = true
		return true
	})
	if len(dropped) > 0 {
		k.covered = k.covered.Minus(dropped)
	}
	if len(k.segments) == 0 && len(k.lost) == 0 {
		delete(s.groups, g)
	}
}

// route starts a segment's move, if it needs one. It reports whether the segment
// stays in the store, and which budget kept it from where it should be.
func (s *Store) route(g sample.Group, seg *segment, n need) (keep bool, why records.Reason) {
	end, size := seg.span.To, int64(max(len(seg.runs), seg.at.size))
	to, room, full := hold, s.opts.HoldBudget, records.HoldFull
	switch {
	case n.pinned.Meets(seg.span):
		to, room, full = outbox, s.opts.OutboxBudget, records.OutboxFull
	case end > n.memory:
		return true, ""
	case end > n.unread:
		if seg.tier < hold && s.used(hold)+size > room {
			to, room = outbox, s.opts.OutboxBudget/2
		}
	case end <= n.held:
		return false, ""
	}
	if seg.tier >= to || seg.moving {
		return true, ""
	}
	switch {
	case s.used(to)+size > room:
		why = full
	case s.queued[hold]+s.queued[outbox]+size > maxQueued:
		why = records.DiskFailed
	default:
		seg.tier, seg.moving = to, true
		s.queued[to] += size
		s.pending = append(s.pending, move{g, seg, size})
		return true, ""
	}
	return end > n.memory || seg.at.file != nil, why
}
