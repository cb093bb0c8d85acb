package signin

import (
	"strconv"
	"strings"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/web/access"
	"github.com/windsnap/windsnap/internal/web/serve"
)

func (s *Server) ListGateways(*serve.Call) (any, error) {
	state, err := s.AccessState()
	if err != nil {
		return nil, err
	}
	return state.ListGateways(), nil
}

// findGateway returns the one that a call's path names.
func findGateway(c *serve.Call, state *access.State) (*api.GatewayRecord, error) {
	farm, err := strconv.Atoi(c.PathValue("farm"))
	if err != nil || farm < 1 {
		return nil, serve.BadRequest("the farm is a number, from 1")
	}
	if g := state.FindGateway(farm, c.PathValue("name")); g != nil {
		return g, nil
	}
	return nil, serve.NotFound(`farm %d has no gateway named %.64q: "windsnap gateways list" has them all, and a token or certificate makes one`, farm, c.PathValue("name"))
}

func (s *Server) ChangeGateway(c *serve.Call) (any, error) {
	var req api.GatewayRecord
	if err := c.Read(&req); err != nil {
		return nil, err
	}
	if req.Quality == "" && req.Retained == "" && req.Aliases == "" && req.Order == "" && req.Twin == "" {
		return nil, serve.BadRequest("give the gateway's quality or order, what its retained values or its aliases are, or whether it is a twin")
	}
	var g *api.GatewayRecord
	err := s.EditAccess(c, func(state *access.State) (err error) {
		if g, err = findGateway(c, state); err != nil {
			return err
		}
		if req.Farm != 0 && req.Farm != g.Farm || req.Name != "" && !strings.EqualFold(strings.TrimSpace(req.Name), g.Name) || req.Tokens != nil || req.Certificates != nil {
			return serve.BadRequest("only a gateway's quality, retained values, aliases, order and twin can change: give it a new token or certificate instead")
		}
		req.Farm, req.Name = g.Farm, g.Name
		if err := state.Declare(req, sample.Now()); err != nil {
			return serve.BadRequest("%s", err)
		}
		g = state.FindGateway(g.Farm, g.Name)
		return nil
	})
	if err != nil {
		return nil, err
	}
	s.Audit(c, "declared of gateway %s of farm %d: %s", g.Name, g.Farm, g.Settings())
	return g, nil
}

func (s *Server) RemoveGateway(c *serve.Call) (any, error) {
	var g *api.GatewayRecord
	err := s.EditAccess(c, func(state *access.State) (err error) {
		if g, err = findGateway(c, state); err != nil {
			return err
		}
		if names := append(g.Tokens, g.Certificates...); names != nil {
			return serve.Conflict("gateway %s can still send: revoke %s first", g.Name, strings.Join(names, " and "))
		}
		state.RemoveGateway(g.Farm, g.Name)
		return nil
	})
	if err == nil {
		s.Audit(c, "removed gateway %s of farm %d", g.Name, g.Farm)
	}
	return nil, err
}
