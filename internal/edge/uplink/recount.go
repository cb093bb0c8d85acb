package uplink

import (
	"cmp"
	"context"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// receiptsAStep take about 2 s of the slowest link.
const receiptsAStep = 500

// recount commits what headquarters has lost so far, and returns the next receipts, with the Rev of their courses.
// The oldest come first, as the logs drop those first.
func (s *session) recount(ctx context.Context, step *records.Recount) (receipts []records.Receipt, courses map[records.AlertID]sample.Time, err error) {
	if err := s.commitLoss(ctx, state.Command{Unsaved: step.Lost}); err != nil {
		return nil, nil, err
	}
	now := sample.Now()
	s.Farm.Read(func(farm *state.State) {
		for _, id := range farm.Order {
			alert := farm.Alerts[id]
			isOver := alert.State != "" || plan.Window(alert.Time).To < now // Until then its cut is open.
			if r := alert.Receipt(id); alert.AtHQ && isOver && compareReceipts(r, step.After) > 0 {
				receipts = append(receipts, r)
			}
		}
	})
	slices.SortFunc(receipts, compareReceipts)
	receipts, courses = receipts[:min(len(receipts), receiptsAStep)], map[records.AlertID]sample.Time{}
	s.Farm.Read(func(farm *state.State) {
		for _, r := range receipts {
			if alert := farm.Alerts[r.Alert]; alert != nil && alert.Course != nil {
				courses[r.Alert] = alert.Course.Rev
			}
		}
	})
	return receipts, courses, nil
}

func compareReceipts(a, b records.Receipt) int {
	return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.Alert, b.Alert))
}
