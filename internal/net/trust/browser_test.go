package trust

import (
	"crypto/x509"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
)

func TestWhatBrowsersTrustVouchesOnlyForTheFleet(t *testing.T) {
	authority := must.Get(NewAuthority())
	all := []string{"hq.example.com", "org", "10.1.0.11", "fd00::1", "bank.com", "bank.org", "www.hq.example.com", "example.com", "10.1.0.12", "fd00::2"}
	for _, fleet := range [][]string{all[:4], all[:1], all[2:3], {"com", all[0]}, nil} {
		roots := x509.NewCertPool()
		roots.AppendCertsFromPEM(must.Get(authority.ForBrowsers(fleet)))
		for _, host := range all {
			leaf := must.Get(authority.Issue(Identity{Role: HQ, Name: "hq-1"}, host)).Certificate().Leaf
			if _, err := leaf.Verify(x509.VerifyOptions{Roots: roots, DNSName: host}); (err == nil) != slices.Contains(fleet, host) {
				t.Errorf("for the fleet %v, %s gives %v", fleet, host, err)
			}
		}
	}
}
