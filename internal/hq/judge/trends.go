package judge

import (
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
)

// deriveOne recomputes an alert from its causes, which may be rows of trends.
func (j *judge) deriveOne(scope *assemble.Scope, causes *causes) (*assemble.Derived, error) {
	if scope.Rule.Plan.OnTrends {
		return assemble.DeriveOnTrends(scope, j.Trends(scope.Alert.Farm))
	}
	return assemble.Derive(scope, causes.sheet, causes.read)
}

// awaitTrends has a job's value checked again for as long as its rows give another, since nothing tells the judge when they come.
// It returns when that is next due.
func (job *job) awaitTrends(now sample.Time) sample.Time {
	d := job.derived
	if d == nil || !d.awaits || !job.scope.Rule.Plan.OnTrends {
		return sample.Forever
	}
	if job.standing = unheard; d.againAt == 0 {
		d.againAt = now + max(15*sample.Second, (now-job.row.Value.Received)/10)
	}
	if now >= d.againAt {
		d.version = -1
	}
	return max(d.againAt, now+sample.Second)
}
