package web

import (
	"crypto/rand"
	"slices"
	"strings"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/web/model"
)

func (s *Server) editPolicy(c *call, change func(*model.Policy) error) error {
	return s.retry(c, func() error {
		p := s.hq.Policy()
		if err := c.saw(func(seen versions) bool { return seen.policy == p.Version }); err != nil {
			return err
		}
		p.Version, p.Webhooks = p.Version+1, slices.Clone(p.Webhooks)
		if err := change(&p); err != nil {
			return err
		}
		return s.hq.SetPolicy(c.Context(), p)
	})
}

func (s *Server) showRetention(*call) (any, error) {
	return api.Retention{Days: s.hq.Policy().RetentionDays}, nil
}

func (s *Server) setRetention(c *call) (any, error) {
	req := api.Retention{Days: -1}
	if err := c.read(&req); err != nil {
		return nil, err
	}
	if req.Days < 0 || req.Days > 36500 {
		return nil, badRequest("days must be from 1 to 36500, or 0 to keep snapshots for ever")
	}
	if err := s.editPolicy(c, func(p *model.Policy) error { p.RetentionDays = req.Days; return nil }); err != nil {
		return nil, err
	}
	if req.Days == 0 {
		s.audit(c, "turned retention off")
	} else {
		s.audit(c, "set retention to %d days", req.Days)
	}
	return req, nil
}

// newID returns a short random id that is easy to type.
func newID(prefix string) string { return prefix + strings.ToLower(rand.Text()[:9]) }
