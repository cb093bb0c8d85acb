// Package course follows the faults that don't fit in their alerts' windows.
//
// It is off the path of samples and alerts: it reads the logs afterwards, and nothing waits for it. It keeps nothing that a successor needs.
//
//  1. Once an alert's window is over, the leader opens a course for it, if its fault may have begun before that or has outlasted it.
//  2. The edge that has the alert's task reads the tested value, from the onset on, and commits that curve (read.go).
//     It carries the curve on while the alert is active, and reads again what the ledger lists as late.
//  3. The leader asks for linked snapshots of the onset and the end. Alerts of about one time share those (link.go).
//
// Any alert's edge also looks at the other sensors of its turbine, and asks for a linked snapshot of the oddest (oddest.go).
// The leader asks for those of rules that record (record.go). With "at most every", a task's edge asks for more while their tests
// are met (repeat.go). Both go by one list of what each place lacks, oldest first.
//
// A linked snapshot is a snapshot by hand that has a reason, so it is cut, sent, checked and kept as those are.
package course

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	roundEvery = 5 * time.Second
	// settled is how long after a window's end its picture has normally been saved, and its samples have come.
	settled = 5 * sample.Second
	// A ledger entry has so many of each at most.
	opensACommand, curvesACommand = 2000, 50
)

// Options are what a Follower needs of its edge.
type Options struct {
	Self string
	// Read calls f with the ledger's state.
	Read   func(f func(*state.State))
	Commit func(context.Context, state.Command) error
	// Leader returns the ledger's leader, or "".
	Leader func() string
	// Fetch is that of the source stages.
	Fetch func(ctx context.Context, g sample.Group, span sample.Span, heard bool, seen uint64) (series.Stretch, error)
	// Late is told by the edge of what the ledger lists.
	Late *LateInput
}

// Follower is one edge's part in following its farm's faults.
type Follower struct {
	Options
	// failedAt has when each course could last not be read.
	failedAt map[records.AlertID]sample.Time
	// scans has the hidden alerts whose test was not met when their turn came.
	scans map[records.AlertID]scan
}

// New returns one that does nothing until it is run.
func New(opts Options) *Follower {
	return &Follower{Options: opts, failedAt: map[records.AlertID]sample.Time{}}
}

// Run works until ctx ends. Whatever fails is tried again in a later round.
func (f *Follower) Run(ctx context.Context) {
	var others sync.WaitGroup // A long reading must not hold up the farm's other courses, or its recordings.
	defer others.Wait()
	others.Go(func() {
		for chans.Sleep(ctx, chans.UntilNext(roundEvery)) {
			if f.Leader() == f.Self {
				f.lead(ctx)
			}
		}
	})
	others.Go(func() {
		for chans.Sleep(ctx, chans.UntilNext(roundEvery)+roundEvery/5) {
			if f.Leader() != "" {
				f.recordInTurn(sched.As(ctx, sched.Upkeep))
			}
		}
	})
	for chans.Sleep(ctx, chans.UntilNext(roundEvery)+roundEvery/5) {
		if f.Leader() != "" {
			f.readDue(sched.As(ctx, sched.Upkeep))
			f.lookAtDue(sched.As(ctx, sched.Upkeep))
		}
	}
}

func (f *Follower) lead(ctx context.Context) {
	var slow []records.AlertID
	var wishes []wish
	var recordings []state.Record
	var farmID int
	now := sample.Now()
	f.Read(func(farm *state.State) {
		slow, wishes, recordings, farmID = unopened(farm, now), wishesOf(farm, now), dueRecords(farm, now), farm.Farm
	})
	for some := range slices.Chunk(slow, opensACommand) {
		if f.commit(ctx, state.Follow{Open: some}) != nil {
			return
		}
	}
	for _, together := range merge(wishes) {
		if f.commit(ctx, state.Follow{Links: []state.Linking{linking(farmID, together, now)}}) != nil {
			return
		}
	}
	_ = f.commitRecords(ctx, recordings)
}

func (f *Follower) commitRecords(ctx context.Context, due []state.Record) error {
	for some := range slices.Chunk(due, recordsACommand) {
		if err := f.commit(ctx, state.Follow{Records: some}); err != nil {
			return err
		}
	}
	return nil
}

func (f *Follower) commit(ctx context.Context, follow state.Follow) error {
	return f.Commit(ctx, state.Command{Follow: &follow})
}

// unopened lists the alerts that need a course, and have none.
func unopened(farm *state.State, now sample.Time) (ids []records.AlertID) {
	for id, alert := range farm.Alerts {
		if isSlow(farm, alert, now) && farm.Following[id].OpenedAt == 0 {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// isSlow reports whether an alert's window is over, and may not hold all of its fault.
func isSlow(farm *state.State, alert *state.Alert, now sample.Time) bool {
	window := plan.Window(alert.Time)
	isOfNow := alert.Cleared == 0 || max(alert.Cleared, alert.Raised) > farm.FollowsFrom
	if !isOfNow || alert.ByHand != nil || now < window.To+settled {
		return false
	}
	return isFollowable(farm, alert) && (outlasts(farm, alert, window.To) || farm.Rules[alert.Watch].Plan.Patience(alert.Severity) > plan.Before)
}

// outlasts reports whether an alert is known to have been active at some time. After a blackout, a whole storm's only seem so.
func outlasts(farm *state.State, alert *state.Alert, at sample.Time) bool {
	if alert.Cleared != 0 {
		return alert.Cleared > at
	}
	return farm.WaiverOf(alert.Slot).Through >= min(at, farm.Tasks[alert.Slot].Span.To)
}

// isFollowable reports whether an alert is a task's, and stands.
func isFollowable(farm *state.State, alert *state.Alert) bool {
	isTasks := alert.ByHand == nil && !alert.OnTrends && farm.Tasks[alert.Slot] != nil
	return isTasks && farm.FollowsFrom != 0 && !alert.Trial && alert.Stands() == records.Confirmed && !farm.Rules[alert.Watch].Test
}
