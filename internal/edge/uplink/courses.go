package uplink

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/net/satlink"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// coursesAMessage makes one of up to some 50 kB.
const coursesAMessage = 20

// sendCourses sends those that headquarters lacks, behind all else, and each message once it has saved the one before.
func (s *session) sendCourses(ctx context.Context) error {
	for chans.Sleep(ctx, chans.UntilNext(statusEvery)) {
		var ids []records.AlertID
		if s.isWelcomed.Load() {
			s.Farm.Read(func(farm *state.State) { ids = unsentCourses(farm) })
		}
		for some := range slices.Chunk(ids, coursesAMessage) {
			if err := s.sendCoursesOf(ctx, some); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

// unsentCourses leaves out those whose alerts headquarters may lack. The oldest go first, so that one which has the newest has them all.
func unsentCourses(farm *state.State) (ids []records.AlertID) {
	for id, f := range farm.Following {
		if f.Unsent && !farm.Unsent[id] {
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, func(a, b records.AlertID) int {
		return cmp.Or(cmp.Compare(farm.Alerts[a].Course.Rev, farm.Alerts[b].Course.Rev), cmp.Compare(a, b))
	})
	return ids
}

// lastCourse is Hello.LastCourse. One that is not finished may have changes for which the budget had no room.
func lastCourse(farm *state.State) (last *records.CourseReceipt) {
	for _, id := range farm.Order {
		alert, f := farm.Alerts[id], farm.Following[id]
		if alert.Course != nil && !f.Unsent && f.Reads.To != sample.Forever && (last == nil || alert.Course.Rev >= last.Rev) {
			last = &records.CourseReceipt{Time: alert.Time, Alert: id, Rev: alert.Course.Rev}
		}
	}
	return last
}

func (s *session) sendCoursesOf(ctx context.Context, ids []records.AlertID) error {
	var courses []records.Course
	var sent []state.SentCourse
	before := <-s.losses
	s.losses <- before
	s.Farm.Read(func(farm *state.State) {
		for _, id := range ids {
			if farm.Following[id].Unsent && !farm.Unsent[id] {
				course := farm.Alerts[id].Course
				courses, sent = append(courses, *course), append(sent, state.SentCourse{Alert: id, Rev: course.Rev})
			}
		}
	})
	if courses == nil {
		return nil
	}
	saved := make(chan struct{})
	up := records.Up{N: s.awaited.add(unsaved{saved: saved}), Courses: courses}
	if err := s.conn.Send(records.Pack(up), satlink.Bulk, math.MaxInt64); err != nil {
		return err
	}
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-saved:
	}
	losses := <-s.losses
	defer func() { s.losses <- losses }()
	if losses != before { // They go again.
		return nil
	}
	return s.commit(ctx, state.Command{Follow: &state.Follow{Sent: sent}})
}

// commitLoss commits that headquarters lacks something, so that no earlier acknowledgement of a course takes that back.
func (s *session) commitLoss(ctx context.Context, loss state.Command) error {
	losses := <-s.losses
	defer func() { s.losses <- losses + 1 }()
	return s.commit(ctx, loss)
}

func noLosses() chan int {
	losses := make(chan int, 1)
	losses <- 0
	return losses
}

// resendCourses has the ledger note which courses headquarters may have lost, given the Rev that it has of some alerts.
func (s *session) resendCourses(ctx context.Context, ids []records.AlertID, revs map[records.AlertID]int) error {
	var lost []records.AlertID
	s.Farm.Read(func(farm *state.State) {
		for _, id := range ids {
			if alert := farm.Alerts[id]; alert != nil && alert.Course != nil && alert.Rev > revs[id] {
				lost = append(lost, id)
			}
		}
	})
	if lost == nil {
		return nil
	}
	return s.commitLoss(ctx, state.Command{Follow: &state.Follow{Lost: lost}})
}

// learnBudget takes the latest word on that. The caller holds s.mu.
func (s *session) learnBudget(budget *records.Budget) {
	if budget != nil && budget.At > s.budgetAt {
		s.budgetAt, s.learnt.Budget = budget.At, &budget.Bytes
	}
}
