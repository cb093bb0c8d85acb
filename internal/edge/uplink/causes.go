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
	// taste is how much of one group is sent early, to learn the size of a kind's heavy causes.
	taste = 10 * sample.Second
	// causesPatience is how long causes may wait while the ends of related streams overtake them.
	causesPatience = 2 * sample.Second
)

// rankCauses ranks a job of causes, given how many samples all of its crowd's have.
func (s *scheduler) rankCauses(j *job, ofItsCrowd float64) {
	if ofItsCrowd < cut.Heavy {
		j.rank = int64(j.Span.To - causesFirst)
		return
	}
	j.heavyCauses = map[sample.KindID]float64{}
	for _, g := range j.groups {
		j.heavyCauses[g.Kind] += s.declared(g, j.Span.Len())
	}
}

// tasters returns a short job that goes first for each kind of heavy causes whose cost is not known.
func (s *scheduler) tasters(jobs []*job) (tasters []*job) {
	tasted := map[sample.KindID]bool{}
	for _, j := range jobs {
		if j.heavyCauses == nil || j.Edition != 0 {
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

// goesFirst reports whether a job is of causes that are ranked ahead of related streams.
func (j *job) goesFirst() bool { return j.rank <= j.hurriedRank() }

// causesQueued reports whether the link has bulk to send that ranks with such causes.
func causesQueued(now sample.Time, queued func(satlink.Class, int64) int) bool {
	return queued(satlink.Bulk, int64(now-causesFirst/4)) > queued(satlink.Tail, math.MaxInt64)
}

// hurryCauses puts the heavy causes ahead of related streams, once a link of some speed has no more time to spare.
func (s *scheduler) hurryCauses(now sample.Time, bitsPerSecond float64) {
	var bytes float64
	due, waiting := sample.Forever, false
	for _, j := range s.jobs {
		if j.heavyCauses != nil && j.passed < j.Span.To {
			for kind, samples := range j.heavyCauses {
				bytes += causeMargin * samples * s.kindCost(kind)
			}
			due = min(due, j.Span.To+causesWithin)
			waiting = waiting || j.rank != j.hurriedRank()
		}
	}
	if !waiting || 8*bytes < bitsPerSecond*(due-now).Seconds() {
		return
	}
	for _, j := range s.jobs {
		if j.heavyCauses != nil {
			j.rank = j.hurriedRank()
		}
	}
	s.sortJobs()
}

func (j *job) hurriedRank() int64 { return int64(j.Span.To - causesFirst/2) }
