package rules

import (
	"cmp"
	"strings"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/web/serve"
)

const maxTypedLimit = 60

// WithLimit gives the texts that some rules would have with another limit. It changes nothing.
func (s *Server) WithLimit(c *serve.Call) (any, error) {
	var req api.LimitRequest
	if err := c.ReadUpTo(lang.MaxFile, &req); err != nil {
		return nil, err
	}
	config, err := s.Config()
	if err := cmp.Or(err, serve.Short("from", req.From, maxTypedLimit), serve.Short("to", req.To, maxTypedLimit)); err != nil {
		return nil, err
	}
	if len(req.Texts) > maxRules {
		return nil, serve.BadRequest("give up to %d texts", maxRules)
	}
	if req.Names == nil {
		req.Names = make([]string, len(req.Texts))
	} else if len(req.Names) != len(req.Texts) {
		return nil, serve.BadRequest("give a name for each text, or none")
	}
	out, names := make([]api.NewLimit, len(req.Texts)), s.Names.Of(config.Catalog)
	for i, text := range req.Texts {
		err := s.Compute(c, func() error {
			rule, err := names.WithLimit(req.Names[i], text, req.From, req.To)
			if err != nil {
				return serve.BadRequest("%s", err)
			}
			out[i] = api.NewLimit{Text: rule.Text, Name: rule.Name, Unit: strings.Join(rule.Units, ", "), Sorts: rule.Sorts}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return out, nil
}
