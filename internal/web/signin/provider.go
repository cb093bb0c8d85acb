package signin

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/url"
	"strings"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/access"
	"github.com/windsnap/windsnap/internal/web/company"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/serve"
)

// provider returns the company's, or nil. A farm has none.
func (s *Server) provider() *access.Provider {
	if s.HQ == nil {
		return nil
	}
	return s.HQ.Policy().Provider
}

func (s *Server) SignInWays(*serve.Call) (any, error) {
	return api.SignInWays{Company: s.provider() != nil}, nil
}

func versionOf(p *access.Provider) string {
	shown := *cmp.Or(p, &access.Provider{})
	shown.ClientSecret = ""
	return fmt.Sprintf("%.8x", access.Digest(string(records.Marshal(shown))))
}

func (s *Server) ShowProvider(c *serve.Call) (any, error) {
	p := cmp.Or(s.provider(), &access.Provider{})
	out := api.Provider{Issuer: p.Issuer, ClientID: p.ClientID, GroupsClaim: p.GroupsClaim, Redirect: s.redirect(c), Version: versionOf(p), Unconfirmed: p.Unconfirmed}
	for _, grant := range p.Grants {
		out.Grants = append(out.Grants, api.Grant(grant))
	}
	return out, nil
}

func (s *Server) SetProvider(c *serve.Call) (any, error) {
	var req api.Provider
	if err := c.ReadUpTo(64<<10, &req); err != nil {
		return nil, err
	}
	p, err := s.readProvider(&req)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(c.Context(), providerPatience)
	defer cancel()
	if _, err := company.Discover(ctx, p, ""); err != nil {
		return nil, serve.BadRequest("headquarters can't use that issuer: %.300s", err)
	}
	err = s.EditPolicy(c, func(policy *model.Policy) error {
		if req.Version != "" && req.Version != versionOf(policy.Provider) {
			return serve.Conflict("somebody else has changed company sign-in meanwhile: open it again, and repeat your change")
		}
		if old := policy.Provider; strings.TrimSpace(req.ClientSecret) == "" && old != nil && old.Issuer == p.Issuer {
			p.ClientSecret = old.ClientSecret
		}
		policy.Provider = p
		return nil
	})
	if err != nil {
		return nil, err
	}
	s.Audit(c, "set company sign-in to %s, for %s", p.Issuer, api.Count(len(p.Grants), "group"))
	return s.ShowProvider(c)
}

func (s *Server) readProvider(req *api.Provider) (*access.Provider, error) {
	p := &access.Provider{
		Issuer: strings.TrimSpace(req.Issuer), ClientID: strings.TrimSpace(req.ClientID),
		ClientSecret: strings.TrimSpace(req.ClientSecret), GroupsClaim: cmp.Or(strings.TrimSpace(req.GroupsClaim), "groups"),
	}
	if old := s.provider(); old != nil && old.Issuer == p.Issuer {
		p.ClientSecret = cmp.Or(p.ClientSecret, old.ClientSecret)
	}
	switch u, err := url.Parse(p.Issuer); {
	case err != nil || u.Scheme != "https" && (u.Scheme != "http" || !net.ParseIP(u.Hostname()).IsLoopback()):
		return nil, serve.BadRequest("the issuer's address starts with https://")
	case p.ClientID == "" || p.ClientSecret == "":
		return nil, serve.BadRequest("give the client id and secret that the provider has made for windsnap")
	case len(req.Grants) == 0:
		return nil, serve.BadRequest("give at least one group a role")
	}
	for _, grant := range req.Grants {
		farms, err := s.knownFarms(grant.Farms)
		if grant.Group = strings.TrimSpace(grant.Group); grant.Group == "" {
			return nil, serve.BadRequest("a group needs its name")
		}
		if err := cmp.Or(err, access.CheckGrant(grant.Role, farms)); err != nil {
			return nil, serve.BadRequest("the group %q: %s", grant.Group, err)
		}
		p.Grants = append(p.Grants, access.Grant{Group: grant.Group, Role: grant.Role, Farms: farms})
	}
	return p, nil
}

func (s *Server) RemoveProvider(c *serve.Call) (any, error) {
	err := s.EditPolicy(c, func(policy *model.Policy) error { policy.Provider = nil; return nil })
	if err == nil {
		s.Audit(c, "turned company sign-in off")
	}
	return nil, err
}

func (s *Server) confirmProvider(c *serve.Call) error {
	seen := s.provider()
	if seen == nil || !seen.Unconfirmed {
		return nil
	}
	err := s.EditPolicy(c, func(policy *model.Policy) error {
		if versionOf(policy.Provider) != versionOf(seen) {
			return serve.Conflict("company sign-in has changed meanwhile: confirm it again")
		}
		policy.Provider = new(*policy.Provider)
		policy.Provider.Unconfirmed = false
		return nil
	})
	if err == nil {
		s.Audit(c, "confirmed company sign-in from a backup, for %s", api.Count(len(seen.Grants), "group"))
	}
	return err
}
