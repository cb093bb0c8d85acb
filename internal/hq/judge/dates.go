package judge

import (
	"cmp"

	"github.com/windsnap/windsnap/internal/sample"
)

// A row's dates may be from a clock that was ahead. Nothing in it happened after this judge first saw it.

// seen is when a judge first saw an alert, and its latest revision.
type seen struct {
	alert, revision sample.Time
	revisions       int
}

func (job *job) see(now sample.Time) {
	job.seen.alert = cmp.Or(job.seen.alert, now)
	if count := len(job.row.Value.Revisions); count != job.seen.revisions {
		job.seen.revision, job.seen.revisions = now, count
	}
}

// due is the row's Due, less what its date of receipt is ahead.
func (job *job) due() sample.Time {
	row := job.row.Value
	return row.Due - max(0, row.Received-job.seen.alert)
}

// lastSaved is the latest time at which the last revision can have been saved.
func (job *job) lastSaved() sample.Time {
	return min(job.row.Value.Latest().Saved, job.seen.revision)
}
