package access_test

import (
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/web/access"
)

func TestARevocationEndsCertificatesThatARestoreHasLost(t *testing.T) {
	now := sample.Now()
	admit := func(s *access.State, name string, replace bool) trust.Identity {
		h := &access.Holder{Identity: trust.Identity{Role: trust.Gateway, Farm: 1, Name: name}, Joined: now}
		if err := s.Admit(h, replace); err != nil {
			t.Fatal(err)
		}
		if s.IsRevoked(h.Identity) {
			t.Errorf("%s is revoked from the start", name)
		}
		return h.Identity
	}
	s := &access.State{}
	known := admit(s, "scada", false)
	backup := s.Encode()
	now += sample.Hour
	lost := []trust.Identity{admit(s, "scada", true), admit(s, "cms", false), admit(s, "mast", false)}

	s = must.Get(access.Decode(backup))
	now += sample.Hour
	s.Revoke(known, now)
	if err := s.RevokeUnlisted(1, "cms", now); err != nil {
		t.Fatal(err)
	}
	admit(s, "mast", true)
	admit(s, "cms", false)
	admit(s, "scada", false)
	for _, id := range lost {
		if !s.IsRevoked(id) {
			t.Errorf("%s still works", id)
		}
	}
}
