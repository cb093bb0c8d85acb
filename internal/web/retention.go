package web

import (
	"cmp"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/trend"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/serve"
)

func (s *Server) showRetention(*serve.Call) (any, error) {
	policy := s.HQ.Policy()
	return api.Retention{Days: policy.RetentionDays, TrendDays: new(policy.TrendDays())}, nil
}

func (s *Server) setRetention(c *serve.Call) (any, error) {
	req := api.Retention{Days: -1}
	if err := c.Read(&req); err != nil {
		return nil, err
	}
	if req.Days < 0 || req.Days > 36500 {
		return nil, serve.BadRequest("days must be from 1 to 36500, or 0 to keep snapshots for ever")
	}
	const farmDays = int(trend.FarmKeeps / trend.Day)
	if days := req.TrendDays; days != nil && *days != 0 && (*days < farmDays || *days > 36500) {
		return nil, serve.BadRequest("trends are kept for %d to 36500 days, or with 0 for ever", farmDays)
	}
	before := s.HQ.Policy()
	if err := s.EditPolicy(c, func(p *model.Policy) error {
		p.RetentionDays, p.TrendsKept = req.Days, cmp.Or(req.TrendDays, p.TrendsKept)
		if req.TrendDays != nil {
			p.Stopped.Trends = 0
		}
		if req.TrendDays == nil || req.Days != 0 { // A request for trends has to repeat the snapshots' days.
			p.Stopped.Snapshots = 0
		}
		return nil
	}); err != nil {
		return nil, err
	}
	if req.TrendDays != nil && *req.TrendDays != before.TrendDays() {
		if s.Audit(c, "set the retention of trends to %d days", *req.TrendDays); req.Days == before.RetentionDays {
			return s.showRetention(c)
		}
	}
	if req.Days == 0 {
		s.Audit(c, "turned retention off")
	} else {
		s.Audit(c, "set retention to %d days", req.Days)
	}
	return s.showRetention(c)
}
