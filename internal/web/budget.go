package web

import (
	"cmp"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/serve"
)

// mostBudgetMB is more than any link carries in a day.
const mostBudgetMB = 10_000_000

func (s *Server) showBudget(*serve.Call) (any, error) {
	return api.Budget{DailyMB: *cmp.Or(s.HQ.Policy().BudgetMB, new(int64(records.DefaultBudget/1e6)))}, nil
}

func (s *Server) setBudget(c *serve.Call) (any, error) {
	req := api.Budget{DailyMB: -1}
	if err := c.Read(&req); err != nil {
		return nil, err
	}
	if req.DailyMB < 0 || req.DailyMB > mostBudgetMB {
		return nil, serve.BadRequest("daily_mb must be from 1 to %d, or 0 for no linked snapshots", mostBudgetMB)
	}
	if err := s.EditPolicy(c, func(p *model.Policy) error {
		p.BudgetMB = &req.DailyMB
		return nil
	}); err != nil {
		return nil, err
	}
	s.Audit(c, "set the budget of linked snapshots to %d MB a day", req.DailyMB)
	return s.showBudget(c)
}
