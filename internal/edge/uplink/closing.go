package uplink

import (
	"cmp"
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/cut"
	"github.com/windsnap/windsnap/internal/net/satlink"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// A storm's windows end one after another, and one want has them all. While they close, each of its groups sends
// what has come as soon as the link could take it. So a piece ends where its gateway's batch does, whatever
// the length of that, and a picture waits for no later window than its own. See journal/storm-ends.md.

const (
	// Windows count as closing from closingLead before the first ends, so that the pieces which matter are short.
	closingLead = 300 * sample.Millisecond
	// leastStride is the least that such a piece adds.
	leastStride = 50 * sample.Millisecond
	// mostAhead is how early it is asked for, which is well within a holder's patience.
	mostAhead = 200 * sample.Millisecond
	// Bulk is held until a usualBatch after the last end. Windows may go on ending for hours, so that takes at most
	// one part in holdShare of the time, beyond mostHeld.
	usualBatch, mostHeld, holdShare = 100 * sample.Millisecond, 2 * sample.Second, 20
)

// closeTogether gives each storm's jobs the same stops. One whose groups are all related streams too takes their span, or it would leave slivers.
func closeTogether(jobs []*job) {
	jobs = slices.DeleteFunc(slices.Clone(jobs), func(j *job) bool { return j.Weight < cut.Heavy || j.Edition != 0 || j.ByHand })
	slices.SortFunc(jobs, func(a, b *job) int { return cmp.Compare(a.Span.To, b.Span.To) })
	for len(jobs) > 0 {
		count := slices.IndexFunc(jobs, func(j *job) bool { return j.Span.To-jobs[0].Span.To > crowdWithin })
		if count < 0 {
			count = len(jobs)
		}
		firstEnd, related := sample.Forever, map[sample.Group]sample.Span{}
		for _, j := range jobs[:count] {
			firstEnd = min(firstEnd, j.Span.To, max(j.Span.From+plan.Before+plan.After, j.Span.To-cut.HeavySlack))
			for _, g := range j.groups {
				if !j.Cause && j.Span.Len() >= plan.After {
					related[g] = related[g].Hull(j.Span)
				}
			}
		}
		for _, j := range jobs[:count] {
			shared := sample.Span{From: j.Span.From - crowdWithin, To: j.Span.To + crowdWithin}
			for _, g := range j.groups {
				shared = shared.Clip(related[g])
			}
			if j.firstEnd = firstEnd; !shared.Clip(j.Span).Empty() {
				j.Span = j.Span.Hull(shared)
			}
		}
		jobs = jobs[count:]
	}
}

// end returns when the first of the job's windows does.
func (j *job) end() sample.Time { return cmp.Or(j.firstEnd, j.Span.To) }

// closeNow lets a job go on to its end if its windows are closing, given how long the link needs for what waits. It returns when to look again.
func (j *job) closeNow(now, next sample.Time, queue func() sample.Time) sample.Time {
	from := j.firstEnd - closingLead
	switch j.least = 0; {
	case j.firstEnd == 0 || j.stop == j.Span.To:
		return next
	case now < from-askEarly:
		return min(next, from-askEarly)
	}
	if least := max(from, now+queue()); least <= now+mostAhead && j.Span.To-j.passed <= 2*near {
		j.stop, j.least = j.Span.To, least
	}
	return min(next, now+leastStride)
}

// leastOf returns where a pull's piece may end at the earliest.
func (j *job) leastOf(p *pull) sample.Time {
	if j.least == 0 || p.doubted || p.edition != 0 {
		return p.span.To
	}
	return min(max(j.least, p.span.From+leastStride), p.span.To)
}

// clearWay holds bulk back while many windows end, unless some of it ranks before a job that ends with them.
func (s *scheduler) clearWay(j *job, now sample.Time, queued func(satlink.Class, int64) int) {
	isEnding := (j.isBunched || j.firstEnd != 0) && j.stop == j.Span.To && now < j.Span.To
	if !isEnding || s.linkBits < roomyBits || queued(satlink.Bulk, j.rank) > queued(satlink.Tail, math.MaxInt64) {
		return
	}
	from := max(now, s.bulkHeldUntil)
	if more := j.Span.To + usualBatch - from; more > 0 && s.holdsPaidAt < now+holdShare*mostHeld {
		s.bulkHeldUntil, s.holdsPaidAt = from+more, max(s.holdsPaidAt, now)+holdShare*more
	}
}
