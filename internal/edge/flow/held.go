package flow

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// A silence that falls due while the farm is holding its gateway back waits for the end of that (state/holds.go).
// The ledger may learn of a hold only after a run has passed it. What the run then found is judged again, and nobody is told of it.
// So is any time in which a silence may have fallen due, once the gateway has made it good.

// holdGoesOnFor is how far behind the ledger's time a hold that is still going on may seem to have ended.
const holdGoesOnFor = 1500 * sample.Millisecond

// followHolds takes the ledger's.
func (r *Runner) followHolds(holds *state.Holds) {
	r.holds.Store(holds)
	if last := r.followedHolds.Swap(holds); last != nil && holds.HasGoodOf(last) {
		return
	}
	var doubting []*task
	for _, t := range r.placed.Load().list {
		if t.testsSilence && !t.unfit {
			t.mu.Lock()
			if t.heed(holds) {
				doubting = append(doubting, t)
			}
			t.mu.Unlock()
		}
	}
	r.roster.list(doubting...)
	r.stirred.add(doubting...)
}

// heed takes what is newly made good, and reports whether there is any. The caller holds t.mu.
func (t *task) heed(holds *state.Holds) bool {
	return t.doubtLulls(holds.GoodSince(t.heeded.Swap(holds), t.raw, sample.Span{From: t.dataFrom, To: t.until}))
}

// doubtLulls has some spans judged again, unless every key was steadily heard in them. The caller holds t.mu.
func (t *task) doubtLulls(spans sample.Spans) (hasSome bool) {
	if len(spans) == 0 {
		return false
	}
	t.distrust()
	t.lateSwitches = t.lateSwitches.Union(spans)
	return true
}

// mayHaveWaited returns the part of a late span that is made good, if its samples may have come while their hold lasted.
func (t *task) mayHaveWaited(late *state.Late) sample.Spans {
	holds := t.holds.Load()
	return slices.DeleteFunc(t.heeded.Load().Good(t.raw, late.Span), func(good sample.Span) bool {
		return !slices.ContainsFunc(t.raw, func(g sample.Group) bool { return holds.GoodUntil(g, good.To) >= sample.Now()-holdGoesOnFor })
	})
}

func (s *spec) currentHolds() *state.Holds { return s.holds.Load().WithGoodOf(s.heeded.Load()) }

// heldUntil is for stage.Task.WaitOutHolds. A silence that ends meanwhile raises nothing unless that time is made good, so it is unjudged.
func (r *run) heldUntil(key plan.Key, due, count sample.Time) sample.Time {
	until := r.currentHolds().Until(r.raw, key, due, count)
	r.unjudged = r.unjudged.Add(sample.Span{From: max(due, r.since), To: until})
	return until
}

// beforeHold returns some time or, if a hold was on then, the start of that. A run must read from before there
// to know since when its silences have lasted. The logs may lack what is over an hour older.
func (s *spec) beforeHold(at sample.Time) sample.Time {
	if !s.testsSilence {
		return at
	}
	held := s.currentHolds().From(s.raw, plan.Key{}, at, s.condition().LongestSilence())
	if len(held) == 0 {
		return at
	}
	return max(min(at, held[0].From), at-sample.Hour)
}

// fellDueInHold returns the rest of the hold in which a silence fell due, if a run has raised it here.
func (t *task) fellDueInHold(f *finding) sample.Span {
	if !t.isOwnSilence(f) {
		return sample.Span{}
	}
	return sample.Span{From: f.due(), To: t.currentHolds().Until(t.raw, f.Key, f.due(), f.due()-f.SilentSince)}
}

func (t *task) isOwnSilence(f *finding) bool {
	return f.origin == raisedHere && !f.Unproven && t.isSilence(f)
}

// due returns when a silence's count ran out.
func (f *finding) due() sample.Time {
	return f.SilentSince + sample.Time(f.Value*float64(sample.Second))
}

// awaitsALeg reports whether a twin's stream that is still held back may have samples of a silence's time.
func (t *task) awaitsALeg(farm *state.State, f *finding, now sample.Time) bool {
	if !t.isOwnSilence(f) || now > f.Time+giveUpAfter {
		return false
	}
	until := t.currentHolds().LegUntil(t.raw, f.Key, f.due())
	return until > f.due() && mayGoOn(farm, until)
}

// mayGoOn reports whether a hold that is listed up to some time may not be over. An edge accounts for no time whose holds it has yet to list.
func mayGoOn(farm *state.State, listed sample.Time) bool {
	for edge, through := range farm.Accounted {
		if member, ok := farm.View.Edges[edge]; ok && member.Role != state.Down && max(through, farm.Now-giveUpAfter) <= listed {
			return true
		}
	}
	return listed > farm.Now-holdGoesOnFor
}

// mayBeHeldBack reports whether a silence lies in a hold, or may yet turn out to, or is about to be judged on what has been made good.
func (t *task) mayBeHeldBack(farm *state.State, f *finding) bool {
	if !t.isOwnSilence(f) {
		return false
	}
	if hold := t.fellDueInHold(f); !hold.Empty() && (hold.To > f.Time || mayGoOn(farm, hold.To)) {
		return true
	}
	wasHeld := t.holds.Load().WithGoodOf(new(state.Holds)).Until(t.raw, f.Key, f.due(), 0) > f.due()
	return wasHeld && slices.ContainsFunc(t.heeded.Load().Good(t.raw, sample.Span{From: f.SilentSince, To: f.Time}), t.outdated)
}

// doubtIfHeldBack has a silence judged again if it lies in a hold. The caller holds t.mu.
func (t *task) doubtIfHeldBack(f *finding) {
	moment := sample.Span{From: f.Time - 1, To: f.Time}
	if t.fellDueInHold(f).To > f.Time && !t.dirty.Add(t.reviewing).Covers(moment) {
		t.distrust(moment)
	}
}
