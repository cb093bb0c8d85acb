package rules

import (
	"cmp"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/web/serve"
)

const maxTypedLimit = 60

// WithLimit gives the texts that the rules would have with another limit. It changes nothing.
func (s *Server) WithLimit(c *serve.Call) (any, error) {
	var req api.LimitRequest
	if err := c.Read(&req); err != nil {
		return nil, err
	}
	config, err := s.Config()
	if err := cmp.Or(err, serve.Short("from", req.From, maxTypedLimit), serve.Short("to", req.To, maxTypedLimit)); err != nil {
		return nil, err
	}
	out := []api.NewLimit{}
	for i := range config.Rules {
		rule := &config.Rules[i]
		err := s.Compute(c, func() error {
			text, unit, err := s.Names.Of(config.Catalog).WithLimit(rule.Text, req.From, req.To)
			if err != nil {
				return serve.BadRequest("%s", err)
			} else if text != rule.Text {
				out = append(out, api.NewLimit{Rule: rule.ID, Version: rule.Version, Text: text, Unit: unit})
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return out, nil
}
