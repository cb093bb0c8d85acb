package flow

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// given is something that a run must take as it is, at some time: a person's clear, or an alert's start or end
// whose samples the farm has lost or called into doubt since. Without those samples the run knows no better than the one that had them.
type given struct {
	at    sample.Time
	alert *finding
	pass  func(*run, *finding)
}

// clearing is an alert that a person has cleared.
type clearing struct {
	*finding
	// believed says that it stood when the run began, and stands that it does as far as the run has come.
	believed, stands bool
}

// give lists what happened after the run's start to the alerts that are believed to stand, and to those that people have cleared.
func (r *run) give(believed, clears []*finding) {
	r.cleared = map[records.AlertID]*clearing{}
	for _, f := range clears {
		r.cleared[f.id] = &clearing{finding: f}
	}
	for _, f := range believed {
		if c := r.cleared[f.id]; c != nil {
			c.believed, c.stands = true, f.Time <= r.since
		}
	}
	r.clears = clears
	r.believe(believed, r.since)
}

// believe sets what the run must take as given after some time, which it has not passed.
func (r *run) believe(believed []*finding, after sample.Time) {
	r.givens, r.toldOf = nil, believed
	for _, f := range believed {
		r.givens = append(r.givens, given{f.Time, f, (*run).passStart}, given{f.Ended, f, (*run).passEnd})
		if len(r.forgotten) > 0 {
			r.givens = append(r.givens, given{f.Time - 1, f, (*run).passWait})
		}
	}
	for _, f := range r.clears {
		r.givens = append(r.givens, given{f.stopped, f, (*run).passClear})
	}
	r.givens = slices.DeleteFunc(r.givens, func(g given) bool { return g.at <= after })
	for _, f := range believed {
		if f.belief >= asConfirmed && f.Heard > r.done && f.Time > after { // That may lie in the warm-up.
			r.givens = append(r.givens, given{f.Heard, f, (*run).passHearing})
		}
	}
	slices.SortStableFunc(r.givens, func(a, b given) int { return cmp.Compare(a.at, b.at) })
}

// passGivens takes in those that the run has reached, and reports whether there were any.
func (r *run) passGivens() (some bool) {
	for len(r.givens) > 0 && r.givens[0].at <= r.done {
		next := r.givens[0]
		r.givens = r.givens[1:]
		next.pass(r, next.alert)
		some = true
	}
	return some
}

// last returns the latest alert of a key's open episode, or nil.
func (r *run) last(key plan.Key) *finding {
	alerts := r.open[key]
	if len(alerts) == 0 {
		return nil
	}
	return alerts[len(alerts)-1]
}

// lacksCauseThrough returns the end of the input that the run lacks to judge an alert at the time that it has come to, or zero.
// That is what the farm has lost, and for a confirmed alert a value that is now in doubt: a doubt is no sample, and disproves nothing.
func (r *run) lacksCauseThrough(believed *finding) sample.Time {
	isOfItsEnd := r.done > believed.Time // A silence could have ended the episode or kept it open.
	counts := func(hole series.Hole) bool {
		return series.LostByFarm(hole.Reason) && (isOfItsEnd || r.canHide(hole, believed))
	}
	lost := max(r.holes.through(r.bearsOn(r.done, r.done), counts), r.apartThrough(believed), r.unkeptThrough(believed))
	if believed.belief < asConfirmed {
		return lost
	}
	return max(lost, r.holes.doubtedThrough(r.done))
}

// hasAllThatRaised reports whether an alert was itself raised without all that is lost. The run then knows no less than the one that raised it.
// What a silence names may have been at hand all the same, and one that was taken as given names what the farm has lost since.
func (r *run) hasAllThatRaised(believed *finding) bool {
	if believed.Unproven || r.isSilence(believed) || max(r.apartThrough(believed), r.unkeptThrough(believed)) != 0 || believed.belief >= asConfirmed && r.holes.doubtedThrough(r.done) != 0 {
		return false
	}
	for g, list := range r.holes {
		for _, hole := range list {
			if series.LostByFarm(hole.Reason) && !believed.lacked(g, hole.Some).Covers(hole.Span.Clip(r.bearsOn(r.done, r.done))) {
				return false
			}
		}
	}
	return true
}

// lacked returns where an alert was judged with all of a group lost or, with some, any of it.
// A group's entries are kept and lost together, so a hole in only some sensors, such as a dead one's, is the same then and now.
func (f *finding) lacked(g sample.Group, some bool) (spans sample.Spans) {
	for _, loss := range f.Losses {
		if loss.Group == g && (some || !loss.Some) {
			spans = spans.Add(loss.Span)
		}
	}
	return spans
}

// passStart raises an alert that the run can't find because its samples are lost.
func (r *run) passStart(believed *finding) {
	last := r.last(believed.Key)
	found := last != nil && last.id == believed.id
	// An alert that nothing bears out must not displace one that was confirmed on whole input.
	displaced := last != nil && last.Unproven && believed.belief == asWhole
	lacking := r.lacksCauseThrough(believed)
	knowsEnough := lacking == 0 || r.hasAllThatRaised(believed)
	if found {
		last.belief = believed.belief
	}
	if found || believed.belief == asGuess || knowsEnough && !displaced || r.repeats(believed, last) {
		return
	}
	r.dropForerunners(believed)
	r.endBefore(believed)
	f := &finding{Finding: believed.Finding, id: believed.id, restless: believed.Time, belief: believed.belief, isApart: believed.isApart}
	f.Ended, f.EndUnsure, f.Unchecked, f.Waited, f.Unproven = 0, false, false, nil, true
	if r.raise(f); r.unkeptThrough(believed) != 0 {
		r.declareUnkept(believed)
	}
	r.stages.Begin(r.episode(f.Key), max(r.done, lacking))
}

// dropForerunners takes back what the run has raised, on a part of the input, for the episode of an alert that was confirmed on all of it.
func (r *run) dropForerunners(believed *finding) {
	if believed.belief < asConfirmed || len(believed.Losses) > 0 || r.testsCodes() || len(believed.Missing) > 0 {
		return
	}
	r.open[believed.Key] = slices.DeleteFunc(r.open[believed.Key], func(f *finding) bool {
		isOwn := f.origin == raisedHere && !f.Unproven && f.Time > r.since
		isForerunner := isOwn && f.belief < asConfirmed && f.lost && f.Severity == believed.Severity
		if isForerunner {
			f.origin, r.changed[f.id] = absent, f
		}
		return isForerunner
	})
}

// repeats reports whether a provisional alert can only be of an episode that is open, as when edges
// that were cut off from each other have each raised their own.
func (r *run) repeats(f, last *finding) bool {
	return f.belief < asConfirmed && r.needsOwnEpisode(f, last) && !r.mayHaveEnded(last, f.Time)
}

// needsOwnEpisode reports whether an alert can't be raised while an earlier one of its key is active.
func (r *run) needsOwnEpisode(f, last *finding) bool {
	return last != nil && f.Severity <= last.Severity && !r.testsCodes()
}

// mayHaveEnded reports whether an alert's fault could have passed by some time, in input that the run lacks.
func (r *run) mayHaveEnded(f *finding, by sample.Time) bool {
	between := sample.Span{From: f.Time, To: by}
	return !r.condition().Clear.Manual && between.Len() > r.condition().Clear.For && r.holes.lostIn(between)
}

// endBefore ends the episode that is open as another is taken as given. The run that raised that one had seen it end.
// A graver alert stays, since nothing would show its fault any more.
func (r *run) endBefore(next *finding) {
	last := r.last(next.Key)
	if !r.needsOwnEpisode(next, last) || next.Severity < last.Severity || len(next.Missing)+len(last.Missing) > 0 || !r.mayHaveEnded(last, next.Time) {
		return
	}
	for _, f := range r.open[next.Key] {
		f.EndUnsure = true
	}
	r.end(next.Key)
}

// passHearing keeps a confirmed silence at its time, even if the last sample before it is now out of reach.
func (r *run) passHearing(believed *finding) { r.stages.Excuse(believed.Key) }

// passEnd ends an episode whose recovery the run can't see because those samples are lost.
func (r *run) passEnd(believed *finding) {
	last := r.last(believed.Key)
	if last != nil && last.id == believed.id && r.lacksCauseThrough(believed) != 0 {
		for _, f := range r.open[believed.Key] {
			f.EndUnsure = believed.EndUnsure
		}
		r.end(believed.Key)
		r.recovered[believed.Key] = r.done
	}
}

// muteRecovered keeps a value from before a lost recovery from ringing again, for as long as it would still count.
func (r *run) muteRecovered() {
	for key, at := range r.recovered {
		stale := at + plan.StaleAfter(r.condition().Read)
		r.stages.Mute(key, min(stale, r.holes.lostThrough(sample.Span{From: at - 1, To: at})))
		if r.done >= stale {
			delete(r.recovered, key)
		}
	}
}

// passClear ends an episode once a person has cleared all its alerts.
func (r *run) passClear(cleared *finding) {
	alerts, through := r.open[cleared.Key], r.movedTo(cleared)
	count := len(alerts)
	for ; count > 0; count-- {
		f := alerts[count-1]
		covered := f.Severity <= cleared.Severity && f.Time <= through
		if !covered && !r.isCleared(f) {
			break
		}
	}
	switch {
	case len(alerts) == 0:
	case count == 0:
		r.end(cleared.Key)
	default: // A later alert is left, or a graver one that came before a new code.
		r.endAlerts(alerts[count:])
		left := alerts[:count]
		if i := r.inPlaceOf(cleared, left, through); i >= 0 && i < count-1 {
			r.endAlerts(left[i : i+1])
			left = slices.Delete(left, i, i+1)
		}
		r.open[cleared.Key] = left
		r.stages.Recede(r.episode(cleared.Key))
	}
}

// inPlaceOf returns which of an episode's alerts, up to some time, is like one that was cleared and no longer stands. It may be -1.
func (r *run) inPlaceOf(cleared *finding, alerts []*finding, through sample.Time) int {
	if r.cleared[cleared.id].stands {
		return -1
	}
	for i, f := range slices.Backward(alerts) {
		if f.Time <= through && !r.isCleared(f) && f.Severity == cleared.Severity && (!r.testsCodes() || f.Value == cleared.Value) {
			return i
		}
	}
	return -1
}

// movedTo returns the time of the alert that a person has cleared or, if late input has moved it on, of the one in its place.
// A later fault of the same episode is not that, nor is an episode that began beyond the rule's leeway.
func (r *run) movedTo(cleared *finding) sample.Time {
	// One that has had a clear of its own is in no other's place, and a run that starts after that doesn't know of it.
	at, alerts := cleared.Time, slices.DeleteFunc(slices.Clone(r.open[cleared.Key]), r.isCleared)
	later := slices.IndexFunc(alerts, func(f *finding) bool { return f.Time > at })
	isOtherCode := func(f *finding) bool { return r.testsCodes() && f.Value != cleared.Value }
	isLikeIt := func(f *finding) bool { return f.Severity >= cleared.Severity && !isOtherCode(f) }
	if r.cleared[cleared.id].stands || later < 0 || later > 0 && isLikeIt(alerts[later-1]) {
		return at
	}
	if alerts[0].Time > at+r.condition().Leeway(cleared.Severity) {
		return at
	}
	for _, f := range alerts[later:] {
		if f.Severity > cleared.Severity || isOtherCode(f) {
			break
		}
		at = f.Time
		if isLikeIt(f) {
			break
		}
	}
	return at
}

// testsCodes reports whether each new value may be a fault of its own.
func (s *spec) testsCodes() bool {
	return slices.ContainsFunc(s.condition().Tests, func(t plan.Test) bool { return t.Match != nil })
}

// isCleared reports whether a person had cleared an alert by the time that the run has come to.
func (r *run) isCleared(f *finding) bool {
	cleared := r.cleared[f.id]
	return cleared != nil && cleared.stopped <= r.done
}

// end ends a key's episode where the run has come to.
func (r *run) end(key plan.Key) {
	r.endAlerts(r.open[key])
	r.stages.End(key, r.done)
	delete(r.open, key)
}

func (r *run) endAlerts(alerts []*finding) {
	for _, f := range alerts {
		if !r.isCleared(f) {
			f.Ended, r.changed[f.id] = r.done, f
		}
	}
}

// awaitsClear reports whether a clear lies ahead whose alert the run has judged otherwise than was believed.
// It may then end another episode than it did.
func (r *run) awaitsClear() bool {
	for _, c := range r.cleared {
		if c.Time <= r.done && r.done < c.stopped && c.stands != c.believed {
			return true
		}
	}
	return false
}
