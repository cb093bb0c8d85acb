package web

import (
	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/serve"
)

func (s *Server) showRetention(*serve.Call) (any, error) {
	return api.Retention{Days: s.HQ.Policy().RetentionDays}, nil
}

func (s *Server) setRetention(c *serve.Call) (any, error) {
	req := api.Retention{Days: -1}
	if err := c.Read(&req); err != nil {
		return nil, err
	}
	if req.Days < 0 || req.Days > 36500 {
		return nil, serve.BadRequest("days must be from 1 to 36500, or 0 to keep snapshots for ever")
	}
	if err := s.EditPolicy(c, func(p *model.Policy) error { p.RetentionDays = req.Days; return nil }); err != nil {
		return nil, err
	}
	if req.Days == 0 {
		s.Audit(c, "turned retention off")
	} else {
		s.Audit(c, "set retention to %d days", req.Days)
	}
	return req, nil
}
