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

// recount commits what headquarters has lost so far, and returns the next receipts. The oldest come first, as the logs drop those first.
func (s *session) recount(ctx context.Context, step *records.Recount) ([]records.Receipt, error) {
	if err := s.commit(ctx, state.Command{Unsaved: step.Lost}); err != nil {
		return nil, err
	}
	var receipts []records.Receipt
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
	return receipts[:min(len(receipts), receiptsAStep)], nil
}

func compareReceipts(a, b records.Receipt) int {
	return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.Alert, b.Alert))
}
