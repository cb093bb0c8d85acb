package uplink

import (
	"github.com/windsnap/windsnap/internal/edge/cut"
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
	// causeBytes is what a sample is taken to need of the link: twice the usual, in case that slows down.
	causeBytes = 2
)

// rankCauses ranks a job of causes, given how many samples all of its rule's in the cut have.
func (s *scheduler) rankCauses(j *job, ofItsRule float64) {
	if ofItsRule < cut.Heavy {
		j.rank = int64(j.Span.To - causesFirst)
		return
	}
	for _, g := range j.groups {
		j.heavyCauses += s.rate(g) * j.Span.Len().Seconds()
	}
}

// hurryCauses puts the heavy causes ahead of related streams, once a link of some speed has no more time to spare.
func (s *scheduler) hurryCauses(now sample.Time, bitsPerSecond float64) {
	var bytes float64
	due, waiting := sample.Forever, false
	for _, j := range s.jobs {
		if j.heavyCauses > 0 && j.passed < j.Span.To {
			bytes, due = bytes+causeBytes*j.heavyCauses, min(due, j.Span.To+causesWithin)
			waiting = waiting || j.rank != j.hurriedRank()
		}
	}
	if !waiting || 8*bytes < bitsPerSecond*(due-now).Seconds() {
		return
	}
	for _, j := range s.jobs {
		if j.heavyCauses > 0 {
			j.rank = j.hurriedRank()
		}
	}
	s.sortJobs()
}

func (j *job) hurriedRank() int64 { return int64(j.Span.To - causesFirst/2) }
