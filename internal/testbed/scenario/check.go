package scenario

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/testbed/launch"
	"github.com/windsnap/windsnap/internal/testbed/promise"
	"github.com/windsnap/windsnap/internal/testbed/record"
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
	ctx, done := context.WithCancel(r.Context(ctx))
	var telling sync.WaitGroup
	var progress promise.Progress
	telling.Go(func() {
		for chans.Sleep(ctx, 10*time.Second) {
			r.say("Checked the records of %d alerts.", progress.Judged.Load())
		}
	})
	report, err := promise.Check(ctx, r.Record, &progress, machines...)
	done()
	telling.Wait()
	if err != nil {
		return nil, err
	}
	tooLarge, err := r.checkMemory()
	if err != nil {
		return nil, err
	}
	r.Record.Checked, r.Record.Violations = true, slices.Concat(report.Violations, tooLarge)
	r.Record.LostSamples = report.Lost
	return report, r.Record.Save(r.Layout.Dir)
}

// checkMemory holds the edges to the size that their story gives them.
func (r *Run) checkMemory() ([]record.Violation, error) {
	limit := r.Record.Story.EdgeMB
	if limit == 0 {
		return nil, nil
	}
	figures, err := r.Figures()
	if err != nil || figures.EdgePeakRSS <= limit {
		return nil, err
	}
	text := fmt.Sprintf("an edge took %.0f MiB of memory; the limit is %.0f MiB", figures.EdgePeakRSS, limit)
	return []record.Violation{{Promise: promise.AlertingComesFirst, Text: text}}, nil
}
