package hq

import (
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// storeCourses puts each in its alert's row, so that it is backed up, restored and deleted with that.
func (s *session) storeCourses(courses []records.Course) error {
	if len(courses) == 0 {
		return nil
	}
	return s.hq.update(s.ctx, func(b *archive.Batch) error {
		for i := range courses {
			course := &courses[i]
			before, err := index.GetRow(s.hq.archive, course.Alert)
			if err != nil {
				return err
			}
			if row := before.Value; row != nil && row.Alert.Farm == s.farm && (row.Course == nil || row.Course.Rev < course.Rev) {
				after := *row
				after.Course = course
				index.PutRow(b, before, &after)
			}
		}
		return nil
	})
}

// supplyBudget tells the farm of an admin's, once for each connection and change.
func (s *session) supplyBudget(v *view, now sample.Time) {
	told, mb := &s.steward.budget, v.policy.BudgetMB
	if mb != nil && (told.At == 0 || told.Bytes != *mb*1e6) {
		*told = records.Budget{At: max(now, told.At+1), Bytes: *mb * 1e6}
		s.send(&records.Down{Budget: new(*told)})
	}
}
