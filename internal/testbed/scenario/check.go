package scenario

import (
	"context"
	"slices"

	"github.com/windsnap/windsnap/internal/testbed/launch"
	"github.com/windsnap/windsnap/internal/testbed/promise"
)

// Check checks the promises of a run that has been played, while its cluster is still up.
// It puts the violations in the record.
func (r *Run) Check(ctx context.Context) (*promise.Report, error) {
	// Each machine of headquarters gets a client that asks it first.
	var machines []promise.Headquarters
	nodes := r.Layout.Find(launch.HQ, 0)
	for i := range nodes {
		hq, err := r.Layout.API(slices.Concat(nodes[i:], nodes[:i])...)
		if err != nil {
			return nil, err
		}
		defer hq.Close()
		machines = append(machines, hq)
	}
	report, err := promise.Check(r.Context(ctx), r.Record, machines...)
	if err != nil {
		return nil, err
	}
	r.Record.Checked, r.Record.Violations = true, report.Violations
	r.Record.LostSamples = report.Lost
	return report, r.Record.Save(r.Layout.Dir)
}
