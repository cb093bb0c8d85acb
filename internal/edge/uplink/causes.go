package uplink

import (
	"math"

	"github.com/windsnap/windsnap/internal/edge/cut"
	"github.com/windsnap/windsnap/internal/net/satlink"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// On a link that is too slow for everything, each record must still get the streams that made its rule fire.
// So causes go ahead of all related streams. Only a storm's wait, since they would hold up a lone alert's
// picture for many seconds, and only for as long as the link can still carry them in time.

const (
	// Light causes are ranked this much earlier than their window's end, and heavy ones half as much.
	causesFirst = 96 * sample.Hour
	// causesWithin is how long after their window's end causes should have crossed, to be in the first record.
	causesWithin = 4 * sample.Minute
	// causeMargin is how many times their size causes are taken to need of the link, in case that slows down.
	causeMargin = 2
	// Down to leastCauseMargin, lone pictures may have loneShare of the link. They are then ranked loneFirst earlier.
	leastCauseMargin, loneShare = 1.4, 0.25
	loneFirst                   = causesFirst * 3 / 4
	// taste is how much of one group is sent early, to learn the size of a kind's heavy causes.
	taste = 10 * sample.Second
	// tastedWithin is how long after their alert the size of heavy causes may still be only a guess.
	tastedWithin = 10 * sample.Second
	// causesPatience is how long causes may wait while the ends of related streams overtake them.
	causesPatience = 2 * sample.Second
)

// rankCauses ranks a job of causes, given how many samples all of its crowd's have.
func (s *scheduler) rankCauses(j *job, ofItsCrowd float64) {
	if ofItsCrowd < cut.Heavy {
		j.rank = int64(j.Span.To - causesFirst)
		return
	}
	j.heavyCauses = true
}

// tasters returns a short job that goes first for each kind of heavy causes whose cost is not known.
func (s *scheduler) tasters(jobs []*job) (tasters []*job) {
	tasted := map[sample.KindID]bool{}
	for _, j := range jobs {
		if !j.heavyCauses || j.Edition != 0 {
			continue
		}
		for _, g := range j.groups {
			if s.costs[g.Kind] == 0 && !tasted[g.Kind] {
				tasted[g.Kind] = true
				taster := &job{Want: j.Want, groups: []sample.Group{g}, rank: int64(j.Span.To - causesFirst), wakeAt: j.wakeAt}
				taster.Span = tasteOf(j.Span)
				tasters = append(tasters, taster)
			}
		}
	}
	return tasters
}

// tasteOf returns the part of a window just before its alert, where the causes surely have samples.
func tasteOf(window sample.Span) sample.Span {
	alert := window.To - plan.After
	if part := window.Clip(sample.Span{From: alert - taste, To: alert}); !part.Empty() {
		return part
	}
	return window
}

// goesFirst reports whether a job is of causes that are ranked ahead of all related streams.
func (s *scheduler) goesFirst(j *job) bool {
	return j.Cause && j.rank <= j.hurriedRank() && (!j.heavyCauses || !s.sparesLone)
}

// lacksOnlyItsEnd reports whether a lone job on a fast link has kept up until its last piece. That is too small to keep causes waiting.
func (s *scheduler) lacksOnlyItsEnd(j *job) bool {
	return j.isLone() && s.linkBits >= fastBits && j.stop == j.Span.To && j.Span.To-j.passed <= near
}

// causesQueued reports whether the link has bulk to send that ranks with such causes.
func (s *scheduler) causesQueued(now sample.Time, queued func(satlink.Class, int64) int) bool {
	ahead := causesFirst / 4
	if s.sparesLone {
		ahead = (causesFirst + loneFirst) / 2
	}
	return queued(satlink.Bulk, int64(now-ahead)) > queued(satlink.Tail, math.MaxInt64)
}

// hurryCauses puts the heavy causes ahead of related streams, once a link of some speed has no more time to spare.
// Lone pictures that are on time still go before them, while they take little of the link, and the causes can spare that.
// Causes stay ahead, unless their tasters soon show that they are smaller than was guessed.
func (s *scheduler) hurryCauses(now sample.Time, bitsPerSecond float64) {
	if now < s.hurryAt {
		return
	}
	s.hurryAt = now + rescanEvery
	var bits float64
	due, isHurried := sample.Forever, false
	for _, j := range s.jobs {
		if j.heavyCauses && j.passed < j.Span.To {
			bits, due = bits+s.bitsLeft(j), min(due, j.Span.To+causesWithin)
			isHurried = isHurried || j.rank == j.hurriedRank()
		}
	}
	room := bitsPerSecond * (due - now).Seconds()
	mustHurry, hadSpared := causeMargin*bits >= room, s.sparesLone
	s.sparesLone = (isHurried || mustHurry) && leastCauseMargin*bits < room && s.loneBits(now) < loneShare*bitsPerSecond
	if !mustHurry && !isHurried && !hadSpared {
		return
	}
	isReranked := false
	for _, j := range s.jobs {
		was := j.rank
		switch {
		case j.heavyCauses && mustHurry:
			j.rank = j.hurriedRank()
		case j.heavyCauses && j.rank == j.hurriedRank() && j.Edition == 0 && now < j.Span.To-plan.After+tastedWithin:
			j.rank = j.plainRank()
		case j.Cause || !j.isLone():
		case s.sparesLone && j.isOnTime(now):
			j.rank = j.plainRank() - int64(loneFirst)
		default:
			j.rank = j.plainRank()
		}
		isReranked = isReranked || j.rank != was
	}
	if isReranked {
		s.sortJobs()
	}
}

// bitsLeft estimates what a job of heavy causes has yet to pull.
func (s *scheduler) bitsLeft(j *job) (bits float64) {
	for _, g := range j.groups {
		for _, hole := range s.group(g).taken.Holes(j.Span) {
			bits += 8 * float64(s.guess(g, hole))
		}
	}
	return bits
}

// loneBits estimates how many a second the lone pictures that are on time need, with each span once.
func (s *scheduler) loneBits(now sample.Time) float64 {
	windows := map[sample.Group]sample.Spans{}
	for _, j := range s.jobs {
		if !j.isLone() || !j.isOnTime(now) {
			continue
		}
		for _, g := range j.groups {
			windows[g] = windows[g].Add(j.Span)
		}
	}
	var bytes int
	for g, spans := range windows {
		bytes += s.guess(g, sample.Span{To: spans.Len()})
	}
	return 8 * float64(bytes) / plan.After.Seconds()
}

func (j *job) hurriedRank() int64 { return int64(j.Span.To - causesFirst/2) }
