package flow

import (
	"cmp"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// giveUpAfter is how long after its start a hole keeps alerts provisional. They are then judged
	// without it, and say so. If its samples come after all, they are still judged.
	giveUpAfter = sample.Minute
	// awayFor is the same for samples that may be on edges which are away.
	awayFor = 3 * sample.Minute
	// listedHoles is how many of one group's holes an alert names one by one.
	listedHoles = 4
	mostHoles   = 1000
)

// holes is what a run's inputs have lacked, each group's by rising time.
type holes map[sample.Group][]series.Hole

// lack is what the holes before an alert mean for it.
type lack struct {
	assessed bool
	holes    holes
	// waitUntil is when the last of them is given up.
	waitUntil sample.Time
	// lost says that the farm once had some of that input.
	lost bool
}

func (h *holes) add(g sample.Group, hole series.Hole) {
	if *h == nil {
		*h = holes{}
	}
	(*h)[g] = appendHole((*h)[g], hole)
}

func appendHole(list []series.Hole, hole series.Hole) []series.Hole {
	if n := len(list); n > 0 {
		last := &list[n-1]
		touches := last.Span.To >= hole.Span.From && hole.Span.To >= last.Span.From
		if touches && last.Alike(hole) {
			last.Span = last.Span.Hull(hole.Span)
			return list
		}
	}
	return append(list, hole)
}

// bearsOn returns the input that can bear on an event of a key that has been restless since some time.
// An episode in a hole there could still be open, and the event would then be part of it.
func (s *spec) bearsOn(restless, at sample.Time) sample.Span {
	return sample.Span{From: max(restless, at-state.LateLimit) - s.warmUp, To: at}
}

// forgetHoles drops those that can't bear on a later alert.
func (r *run) forgetHoles() {
	if len(r.holes) > 0 {
		r.holes.forget(r.bearsOn(min(r.stages.Restless(), r.done), r.done).From)
	}
	if len(r.holes) == 0 {
		r.holes = nil
	}
}

// forget drops the holes that ended before a time.
func (h holes) forget(before sample.Time) {
	for g, list := range h {
		h[g] = slices.DeleteFunc(list, func(hole series.Hole) bool { return hole.Span.To < before })
		if n := len(h[g]); n > mostHoles { // The oldest become one.
			h[g][n/2].Span.From, h[g][n/2].Open = h[g][0].Span.From, false
			h[g] = slices.Delete(h[g], 0, n/2)
		}
		if len(h[g]) == 0 {
			delete(h, g)
		}
	}
}

// assess works out what an alert's input lacked, once the run has passed its time.
func (r *run) assess(f *finding) { r.weigh(f, r.holes) }

// weigh sets an alert's lack from those of some holes that bear on it.
func (r *run) weigh(f *finding, all holes) {
	f.lack, f.Without, f.Losses = lack{assessed: true}, nil, nil
	back := r.bearsOn(f.restless, f.Time)
	back.From = max(back.From, f.moot)
	for _, g := range slices.SortedFunc(maps.Keys(all), compareGroups) {
		var spans sample.Spans
		for _, hole := range all[g] {
			span, lost := hole.Span.Clip(back), series.LostByFarm(hole.Reason)
			if span.Empty() || !r.counts(hole) || !r.canHide(hole, f) {
				continue
			}
			spans = spans.Add(span)
			if near := span.Clip(r.bearsOn(f.Time, f.Time)); lost && !near.Empty() {
				f.Losses = append(f.Losses, state.Loss{Group: g, Span: near, Some: hole.Some})
			}
			f.holes.add(g, hole)
			f.lost = f.lost || lost
			f.waitUntil = max(f.waitUntil, r.givesUp(hole))
			if f.isApart {
				f.waitUntil = max(f.waitUntil, span.From+awayFor)
			}
		}
		f.Without = appendSkips(f.Without, g, fewOf(spans))
	}
}

// fewOf makes one span of more than listedHoles.
func fewOf(spans sample.Spans) sample.Spans {
	if len(spans) > listedHoles {
		return sample.Spans{spans[0].Hull(spans[len(spans)-1])}
	}
	return spans
}

func appendSkips(skips []records.Skip, g sample.Group, spans sample.Spans) []records.Skip {
	for _, span := range spans {
		skips = append(skips, records.Skip{Group: g, Span: span})
	}
	return skips
}

func (h holes) spansOf(g sample.Group) (spans sample.Spans) {
	for _, hole := range h[g] {
		spans.Put(hole.Span)
	}
	return spans
}

// counts reports whether a hole is any lack for the rule. That nothing was heard stays true, whatever comes later.
func (s *spec) counts(hole series.Hole) bool {
	return series.LostByFarm(hole.Reason) || !s.testsOnlySilence()
}

// canHide reports whether a hole could have what bears out an alert. One that lacks only arrivals has all its samples.
func (s *spec) canHide(hole series.Hole, f *finding) bool {
	return !hole.OfArrivals || s.mayRestOnSilence(f)
}

// mayRestOnSilence reports whether an alert is a silence, or would be no news during one.
func (s *spec) mayRestOnSilence(f *finding) bool {
	return slices.ContainsFunc(s.condition().Tests, func(test plan.Test) bool { return test.Check == plan.Silent && test.Severity >= f.Severity })
}

// knownHoles lists, in a few spans a group, the holes that could still bear on an alert, if a run from since would not read them all.
// No span joins those to the ones that it would read, since a part of that span might have no hole.
func (t *task) knownHoles(since sample.Time) (known []records.Skip) {
	if t.front == nil {
		return t.recalled
	}
	for _, g := range slices.SortedFunc(maps.Keys(t.front.holes), compareGroups) {
		if start := since - t.warmUp; t.front.holes[g][0].Span.To <= start {
			var spans sample.Spans
			for _, hole := range t.front.holes[g] {
				if t.counts(hole) {
					spans.Put(hole.Span)
				}
			}
			known = t.appendFew(known, g, spans.Clip(sample.Span{To: start}))
			known = t.appendFew(known, g, spans.Clip(sample.Span{From: start, To: sample.Forever}))
		}
	}
	return known
}

func (t *task) appendFew(known []records.Skip, g sample.Group, spans sample.Spans) []records.Skip {
	for _, span := range fewOf(spans) {
		wasJoined := func(old records.Skip) bool { return old.Joined && old.Group == g && !old.Span.Clip(span).Empty() }
		known = append(known, records.Skip{Group: g, Span: span, Joined: len(spans) > listedHoles || slices.ContainsFunc(t.recalled, wasJoined)})
	}
	return known
}

// doubtJoined has a review read all of a joined span, if it might read some. What it left of that might have no hole.
func (t *task) doubtJoined(readable sample.Span) {
	isAtRisk := func(skip records.Skip) bool { return skip.Joined && t.dirty[0].From-t.warmUp < skip.Span.To }
	for i := slices.IndexFunc(t.recalled, isAtRisk); i >= 0; i = slices.IndexFunc(t.recalled, isAtRisk) {
		t.recalled = slices.Clone(t.recalled) // It may be the ledger's.
		t.dirty, t.recalled[i].Joined = t.dirty.Add(t.recalled[i].Span.Clip(readable)), false
	}
}

// eachHole lists them one by one, for a run that may start anywhere among them.
func (t *task) eachHole() (known []records.Skip) {
	if t.front == nil {
		return t.recalled
	}
	for g := range t.front.holes {
		known = appendSkips(known, g, t.front.holes.spansOf(g))
	}
	return known
}

// recall takes the holes that an earlier run met before this one's start.
func (r *run) recall(known []records.Skip) {
	for _, skip := range known {
		if span := skip.Span.Clip(sample.Span{To: r.start}); !span.Empty() {
			r.holes.add(skip.Group, series.Hole{Span: span, Reason: records.SourceSilent})
		}
	}
}

// givesUp returns until when a hole's samples are waited for.
func (r *run) givesUp(hole series.Hole) sample.Time {
	switch {
	case !hole.Open:
		return 0
	case series.LostByFarm(hole.Reason):
		return hole.Span.From + awayFor
	case hole.Some && hole.Span.From <= r.start: // Some of the group's sensors have not been sending at all.
		return 0
	}
	return hole.Span.From + giveUpAfter
}

// lostIn reports whether the farm has lost some input in a span.
func (h holes) lostIn(span sample.Span) bool { return h.lostThrough(span) != 0 }

// lostThrough returns the end of the last hole of the farm's own that reaches into a span, or zero.
func (h holes) lostThrough(span sample.Span) sample.Time {
	return h.through(span, func(hole series.Hole) bool { return series.LostByFarm(hole.Reason) })
}

// doubtedThrough returns the end of the last doubt that is in force at a time, or zero.
func (h holes) doubtedThrough(at sample.Time) sample.Time {
	return h.through(sample.Span{From: at - 1, To: at}, func(hole series.Hole) bool { return hole.Doubted })
}

func (h holes) through(span sample.Span, counts func(series.Hole) bool) (end sample.Time) {
	for _, list := range h {
		for _, hole := range list {
			if counts(hole) && !hole.Span.Clip(span).Empty() {
				end = max(end, hole.Span.To)
			}
		}
	}
	return end
}

// replace takes another run's holes for those in a span.
func (h *holes) replace(span sample.Span, others holes) {
	old := *h
	*h = nil
	for _, part := range []struct {
		from holes
		span sample.Span
	}{{old, sample.Span{To: span.From}}, {others, span}, {old, sample.Span{From: span.To, To: sample.Forever}}} {
		for g, list := range part.from {
			for _, hole := range list {
				hole.Span = hole.Span.Clip(part.span)
				if !hole.Span.Empty() {
					h.add(g, hole)
				}
			}
		}
	}
}

func compareGroups(a, b sample.Group) int {
	return cmp.Or(a.Turbine-b.Turbine, int(a.Kind)-int(b.Kind))
}
