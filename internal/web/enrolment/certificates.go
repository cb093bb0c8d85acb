package enrolment

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/net/enrol"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/access"
	"github.com/windsnap/windsnap/internal/web/serve"
)

const (
	codeLife, longestCodeLife = 8 * sample.Hour, 7 * 24 * sample.Hour
	// gatewayLife is long, since a stock gateway can't renew its certificate.
	gatewayLife = 10 * trust.Lifetime
)

func (s *Server) loadAuthority() (*trust.Authority, error) {
	authority, err := trust.LoadAuthority(s.Node.Data)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, serve.Conflict(`%s does not hold the fleet's authority: only a machine set up by "windsnap init" or "windsnap join" does`, s.Node.Name)
	}
	return authority, err
}

func codeOf(c access.Code) api.JoinCode {
	return api.JoinCode{ID: c.ID, Farm: c.Farm, HQ: c.Farm == 0, Machines: c.Left, Expires: api.Time(c.Expires), By: c.By}
}

func groupName(farm int) string {
	if farm == 0 {
		return "headquarters"
	}
	return "farm " + strconv.Itoa(farm)
}

func (s *Server) ListCodes(*serve.Call) (any, error) {
	state, err := s.signin.AccessState()
	if err != nil {
		return nil, err
	}
	codes := []api.JoinCode{}
	for _, code := range state.Codes {
		if code.Left > 0 && sample.Now() < code.Expires {
			codes = append(codes, codeOf(code))
		}
	}
	return codes, nil
}

func (s *Server) AddCode(c *serve.Call) (any, error) {
	var req api.JoinCode
	if err := c.Read(&req); err != nil {
		return nil, err
	}
	now, machines := sample.Now(), 10
	if req.HQ {
		machines = 1
	}
	code := access.Code{ID: serve.NewID("c"), Farm: req.Farm, Left: cmp.Or(req.Machines, machines), Expires: cmp.Or(sample.Time(req.Expires), now+codeLife), By: c.Who.Name}
	switch {
	case req.HQ == (req.Farm != 0) || req.Farm < 0:
		return nil, serve.BadRequest("a join code is for one farm, or for headquarters: name one of them")
	case code.Left < 1 || code.Left > 100:
		return nil, serve.BadRequest("a join code admits from 1 to 100 machines")
	case code.Expires <= now || code.Expires > now+longestCodeLife+sample.Minute:
		return nil, serve.BadRequest("a join code expires within the next 7 days")
	}
	authority, err := s.loadAuthority()
	if err != nil {
		return nil, err
	}
	secret := enrol.NewCode(authority.Certificate())
	code.Digest = access.Digest(secret.Secret())
	if err := s.signin.EditAccess(c, func(state *access.State) error {
		s.registerSelf(state)
		if err := state.AddCode(code, now); err != nil {
			return serve.Conflict("%s", err)
		}
		return nil
	}); err != nil {
		return nil, err
	}
	s.Audit(c, "made join code %s for %s of %s", code.ID, api.Count(code.Left, "machine"), groupName(code.Farm))
	out := codeOf(code)
	out.Code = secret.Text()
	return out, nil
}

func (s *Server) RevokeCode(c *serve.Call) (any, error) {
	id := c.PathValue("id")
	err := s.signin.EditAccess(c, func(state *access.State) error {
		i := slices.IndexFunc(state.Codes, func(code access.Code) bool { return code.ID == id })
		if i < 0 {
			return serve.NotFound(`there is no such join code: "windsnap codes list" has their ids`)
		}
		state.Codes = slices.Delete(state.Codes, i, i+1)
		return nil
	})
	if err == nil {
		s.Audit(c, "revoked join code %s", id)
	}
	return nil, err
}

func certificateOf(h *access.Holder) api.Certificate {
	out := api.Certificate{Role: string(h.Role), Farm: h.Farm, Name: h.Name, Turbines: h.Turbines, Gateway: h.GatewayName(), Address: h.Address, Issued: api.Time(h.Joined), By: h.By}
	if h.Role == trust.Gateway {
		out.Expires = api.Time(h.Joined + sample.Time(gatewayLife))
	}
	return out
}

// Certificates lists the holders that this machine speaks for.
func (s *Server) Certificates() ([]api.Certificate, error) {
	state, err := s.signin.AccessState()
	if err != nil {
		return nil, err
	}
	all := []api.Certificate{}
	for _, h := range state.Holders {
		if s.Farm == 0 || h.Farm == s.Farm {
			out := certificateOf(&h)
			out.Revoked = state.IsRevoked(h.Identity)
			all = append(all, out)
		}
	}
	slices.SortFunc(all, func(a, b api.Certificate) int {
		return cmp.Or(a.Farm-b.Farm, cmp.Compare(a.Role, b.Role), cmp.Compare(a.Name, b.Name))
	})
	return all, nil
}

func (s *Server) ListCertificates(*serve.Call) (any, error) { return s.Certificates() }

func (s *Server) AddGatewayCertificate(c *serve.Call) (any, error) {
	var req api.GatewayRequest
	if err := c.ReadUpTo(16<<10, &req); err != nil {
		return nil, err
	}
	if req.Farm < 1 {
		return nil, serve.BadRequest("a gateway's certificate needs its farm")
	}
	turbines := slices.Compact(slices.Sorted(slices.Values(req.Turbines)))
	if err := s.signin.CheckGateway(&access.Account{Farm: req.Farm, Turbines: turbines}); err != nil {
		return nil, err
	}
	authority, err := s.loadAuthority()
	if err != nil {
		return nil, err
	}
	holder := &access.Holder{Identity: trust.Identity{Role: trust.Gateway, Farm: req.Farm, Name: req.Name, Turbines: turbines}, Joined: sample.Now(), By: c.Who.Name}
	var issued enrol.Issued
	if err := s.signin.EditAccess(c, func(state *access.State) (err error) {
		own := req.Name
		if old := state.FindHolder(req.Farm, req.Name); old != nil {
			own = cmp.Or(old.Gateway, own)
		}
		if holder.Gateway, err = state.NameGateway(req.Farm, req.Gateway, own); err != nil && req.Gateway != "" { // Admit says what is wrong with its own name.
			return serve.BadRequest("%s", err)
		}
		if err := state.Admit(holder, req.Replace); err != nil {
			return serve.Conflict("%s", err)
		}
		issued, err = issue(authority, holder.Identity, req.Request, gatewayLife, nil)
		return err
	}); err != nil {
		return nil, err
	}
	s.Audit(c, "gave a certificate to %s", holder.Identity)
	out := certificateOf(holder)
	out.DER, out.Authority = issued.Certificate, issued.Authority
	return out, nil
}

func (s *Server) RevokeCertificate(c *serve.Call) (any, error) {
	farm, err := strconv.Atoi(c.PathValue("farm"))
	if err != nil || farm < 0 {
		return nil, serve.BadRequest("the farm is a number, or 0 for headquarters")
	}
	name := c.PathValue("name")
	fleet, err := s.Backend.Fleet(c.Context())
	if err != nil {
		return nil, err
	}
	// Cutting off a member could cost the quorum that is needed to put that right.
	if farm == 0 && slices.ContainsFunc(fleet.HQ, func(m records.EdgeHealth) bool { return m.Name == name }) {
		return nil, serve.Conflict(`%s is still one of headquarters' machines: run "windsnap fleet retire %[1]s" first`, name)
	}
	config, err := s.Config()
	if err != nil {
		return nil, err
	}
	var whose string
	if err := s.signin.EditAccess(c, func(state *access.State) error {
		if holder := state.FindHolder(farm, name); holder != nil {
			whose = holder.String()
			state.Revoke(holder.Identity, sample.Now())
			return nil
		}
		// Only a restore can have lost a holder from the register.
		if config.Floor == 0 {
			return serve.NotFound(`%s has no machine or gateway named %q: "windsnap certificates list" has them all`, groupName(farm), name)
		}
		whose = fmt.Sprintf("any %s of %s", name, groupName(farm))
		if err := state.RevokeUnlisted(farm, name, sample.Now()); err != nil {
			return serve.Conflict("%s", err)
		}
		return nil
	}); err != nil {
		return nil, err
	}
	s.Audit(c, "revoked the certificate of %s", whose)
	return nil, nil
}
