package enrolment

import (
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/web/serve"
)

// BrowserAuthority gives the certificate for browsers to trust. It covers the machines that have joined so far.
func (s *Server) BrowserAuthority(*serve.Call) (any, error) {
	authority, err := s.loadAuthority()
	if err != nil {
		return nil, err
	}
	state, err := s.signin.AccessState()
	if err != nil {
		return nil, err
	}
	hosts := []string{}
	if s.Creds != nil {
		hosts = append(hosts, trust.Hosts(s.Creds.Certificate().Leaf)...)
	}
	for _, h := range state.Holders {
		if !state.IsRevoked(h.Identity) {
			hosts = append(hosts, h.Hosts...)
		}
	}
	slices.Sort(hosts)
	hosts = slices.Compact(hosts)
	text, err := authority.ForBrowsers(hosts)
	return api.BrowserAuthority{PEM: string(text), Hosts: hosts}, err
}
