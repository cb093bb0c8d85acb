package serve

import (
	"slices"

	"github.com/windsnap/windsnap/internal/web/model"
)

func (s *Core) EditPolicy(c *Call, change func(*model.Policy) error) error {
	return s.retry(c, func() error {
		p := s.HQ.Policy()
		if err := c.saw(func(seen versions) bool { return seen.policy == p.Version }); err != nil {
			return err
		}
		p.Version, p.Webhooks = p.Version+1, slices.Clone(p.Webhooks)
		if err := change(&p); err != nil {
			return err
		}
		return s.HQ.SetPolicy(c.Context(), p)
	})
}
