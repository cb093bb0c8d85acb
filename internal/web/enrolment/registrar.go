package enrolment

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"time"

	"golang.org/x/net/netutil"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/net/enrol"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/access"
	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/serve"
)

// maxRegistrarConns keeps strangers from using up the files that the archive needs.
const maxRegistrarConns = 1024

// registrar is the only HTTP service that farms reach. Package enrol is its client.
type registrar struct {
	*Server
	authority *trust.Authority
}

// ServeRegistrar admits and renews machines on a listener, until Close. It needs Options.Creds.
func (s *Server) ServeRegistrar(l net.Listener, authority *trust.Authority) {
	r, mux := registrar{s, authority}, http.NewServeMux()
	mux.Handle("POST "+enrol.PathJoin, s.JSON(r.join))
	mux.Handle("POST "+enrol.PathStatus, r.forMachines(r.status))
	mux.Handle("POST "+enrol.PathRenew, r.forMachines(r.renew))
	mux.Handle("POST "+enrol.PathTest, r.forMachines(s.rules.StartTest))
	mux.Handle("POST "+enrol.PathEndTest, r.forMachines(s.rules.EndTest))
	server := &http.Server{
		Handler: s.Guard(mux), ReadTimeout: 20 * time.Second, MaxHeaderBytes: 8 << 10,
		ErrorLog: slog.NewLogLogger(s.Log.Handler(), slog.LevelDebug),
		TLSConfig: &tls.Config{
			MinVersion: tls.VersionTLS13, ClientAuth: tls.RequestClientCert, SessionTicketsDisabled: true,
			GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
				own := s.Creds.Certificate()
				own.Certificate = [][]byte{own.Leaf.Raw, authority.Certificate().Raw}
				return &own, nil
			},
		},
	}
	context.AfterFunc(s.Life, func() { server.Close() })
	s.Work.Go(func() {
		if err := server.ServeTLS(netutil.LimitListener(l, maxRegistrarConns), "", ""); !errors.Is(err, http.ErrServerClosed) {
			s.Log.Error("the registrar has stopped", "err", err)
		}
	})
}

// forMachines lets through machines of the fleet that are not revoked, even with an expired certificate.
func (r registrar) forMachines(h func(*serve.Call, trust.Identity) (any, error)) http.Handler {
	return r.JSON(func(c *serve.Call) (any, error) {
		if len(c.TLS.PeerCertificates) == 0 {
			return nil, serve.Forbidden("that needs a machine's certificate")
		}
		id, err := trust.Signed(c.TLS.PeerCertificates[0], r.authority.Certificate())
		if err == nil {
			err = r.Creds.Revoked(id)
		}
		if err != nil {
			return nil, serve.Forbidden("%s", err)
		}
		if id.Role == trust.Gateway {
			return nil, serve.Forbidden("that is for machines, and not for gateways")
		}
		c.Who.Name = id.String()
		return h(c, id)
	})
}

func (r registrar) status(_ *serve.Call, id trust.Identity) (any, error) {
	return statusFor(id, r.Creds.Revocations()), nil
}

func statusFor(id trust.Identity, revoked []trust.Revocation) enrol.Status {
	return enrol.Status{Now: api.Time(sample.Now()), Revoked: slices.DeleteFunc(revoked, func(r trust.Revocation) bool {
		return id.Role != trust.HQ && r.Farm != 0 && r.Farm != id.Farm
	})}
}

func issue(authority *trust.Authority, id trust.Identity, request []byte, lifetime time.Duration, hosts []string) (enrol.Issued, error) {
	key, err := trust.RequestedKey(request)
	if err != nil {
		return enrol.Issued{}, serve.BadRequest("%s", err)
	}
	cert, err := authority.Sign(id, key, lifetime, hosts...)
	if err != nil {
		return enrol.Issued{}, serve.BadRequest("%s", err)
	}
	return enrol.Issued{Certificate: cert.Raw, Authority: authority.Certificate().Raw}, nil
}

func findCode(state *access.State, secret string) (*access.Code, error) {
	if code := state.FindCode(secret, sample.Now()); code != nil {
		return code, nil
	}
	return nil, serve.Forbidden(`the join code has expired or was revoked: ask an admin for another, from "windsnap codes add"`)
}

func (r registrar) join(c *serve.Call) (any, error) {
	var req enrol.JoinRequest
	if err := c.ReadUpTo(8<<10, &req); err != nil {
		return nil, err
	}
	if err := r.Backend.Ready(); err != nil {
		return nil, serve.Unavailable("%s", err)
	}
	// A stranger gets no further than this, and so can't queue among the changes.
	state, err := r.signin.AccessState()
	if err == nil {
		_, err = findCode(state, req.Secret)
	}
	if err != nil {
		return nil, err
	}
	fleet, err := r.Backend.Fleet(c.Context())
	if err != nil {
		return nil, err
	}
	var out enrol.Admission
	var holder *access.Holder
	err = r.signin.EditAccess(c, func(state *access.State) (err error) {
		if holder, err = r.admit(c.Context(), state, &fleet, &req); err != nil {
			return err
		}
		out = enrol.Admission{HQ: state.Fellows(0), Founder: holder.Founder}
		out.Peers, _ = fellows(state, &fleet, holder)
		out.Status = statusFor(holder.Identity, slices.Clone(state.Revoked))
		if out.Issued, err = issue(r.authority, holder.Identity, req.Request, trust.Lifetime, holder.Hosts); err == nil && holder.Role == trust.HQ {
			out.AuthorityKey, err = r.authority.Key()
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	c.Who.Name = holder.By
	r.Audit(c, "admitted %s at %s with a join code", holder.Identity, holder.Address)
	return out, nil
}

func (r registrar) admit(ctx context.Context, state *access.State, fleet *model.Fleet, req *enrol.JoinRequest) (*access.Holder, error) {
	code, err := findCode(state, req.Secret)
	if err != nil {
		return nil, err
	}
	if code.Farm != req.Farm {
		return nil, serve.Forbidden("the join code is for %s, and this machine asked to join %s: check --farm, and the code", groupName(code.Farm), groupName(req.Farm))
	}
	r.registerSelf(state)
	key := access.Digest(string(req.Request))
	if old := state.FindHolder(code.Farm, req.Name); old != nil && bytes.Equal(old.Key, key) && !state.IsRevoked(old.Identity) {
		return old, nil
	}
	if code.Left <= 0 {
		return nil, serve.Forbidden(`the join code has admitted all its machines: ask an admin for another, from "windsnap codes add"`)
	}
	if host, _, err := net.SplitHostPort(req.Address); err != nil || len(req.Address) > 260 || !slices.Contains(req.Hosts, host) {
		return nil, serve.BadRequest("the address must be one of the machine's hosts, and a port")
	}
	holder := &access.Holder{
		Identity: trust.Identity{Role: trust.Edge, Farm: code.Farm, Name: req.Name},
		Address:  req.Address, Hosts: req.Hosts, Key: key, Joined: sample.Now(), By: code.By,
	}
	if code.Farm == 0 {
		holder.Role = trust.HQ
		if err := r.mayJoinHQ(fleet, req); err != nil {
			return nil, err
		}
	}
	if req.Replace {
		if err := r.HQ.MayReplace(ctx, code.Farm, req.Name, state, req.LoseData); err != nil {
			return nil, err
		}
	}
	earlier := cmp.Or(state.FindHolder(code.Farm, req.Name), holder)
	succeeds := req.Replace && !state.IsRevoked(earlier.Identity)
	// A founder's successor waits for the word of all its fellows, so it can't found a second ledger.
	foundsInstead := earlier.Founder && fleet.Restored == 0 && fleet.Farm(code.Farm).LastContact == 0
	if err := state.Admit(holder, req.Replace); err != nil {
		return nil, serve.Conflict("%s", err)
	}
	code.Left--
	holder = state.FindHolder(holder.Farm, holder.Name)
	holder.Founder = foundsInstead || mayFound(state, fleet, holder, succeeds)
	return holder, nil
}

// mayJoinHQ guards the name of a machine that is at work. The register may not know of it, after a restore.
func (r registrar) mayJoinHQ(fleet *model.Fleet, req *enrol.JoinRequest) error {
	if req.Name == r.Node.Name {
		return serve.Conflict("%s is the machine that answered: choose another name", req.Name)
	}
	if !req.Replace && slices.ContainsFunc(fleet.HQ, func(m records.EdgeHealth) bool { return m.Name == req.Name }) {
		return serve.Conflict("%s is one of headquarters' machines: choose another name, or add --replace to revoke its certificate and take its place", req.Name)
	}
	return nil
}

// registerSelf enters the first machine of a headquarters, which no registrar has admitted. After a restore, a lost one may have had its name.
func (s *Server) registerSelf(state *access.State) {
	if s.Creds == nil || s.HQ == nil {
		return
	}
	self := access.Holder{Identity: s.Creds.Identity(), Address: s.Node.Peers[s.Node.Name], Hosts: trust.Hosts(s.Creds.Certificate().Leaf), Joined: sample.Now()}
	if old := state.FindHolder(0, s.Node.Name); old == nil {
		state.Holders = append(state.Holders, self)
	} else if old.Serial < self.Serial {
		*old = self
	}
}
