package judge

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// Recomputing a storm's steps can take minutes, so a first record waits for its own only until its last call.
// It then goes without them, and says so. The next revision has them.

const (
	// lastCallAfter is how much of the room that a row's Due leaves is given to recomputing.
	lastCallAfter = 2 * sample.Second
	// leastDeriving is what recomputing gets however late it began, so that a lone alert needs no extra revision.
	leastDeriving = sample.Second
)

// lastCall is when a job whose steps are being recomputed must be saved without them. waiting is how many alerts have no record.
func (job *job) lastCall(waiting int) sample.Time {
	if job.row.Value.Recorded() {
		return sample.Forever
	}
	writing := min(sample.Time(waiting)*leadPerJob, longestLead) / 2
	return max(job.due()+lastCallAfter-writing, job.deriving+leastDeriving)
}

// decideUnchecked takes the place of decide's answer while the job's steps are being recomputed.
func (job *job) decideUnchecked(now sample.Time, waiting int) (action, sample.Time) {
	if slices.ContainsFunc(job.blocks, func(b *block) bool { return !b.ready() }) {
		return wait, sample.Forever
	}
	at := job.lastCall(waiting)
	if at <= now {
		return saveRecord, at
	}
	return wait, at
}
