package edge

import (
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/access"
)

// The farm's link has been down since before the certificates were made.
func TestACertificateThatTheFarmHasNotHeardOfGoesByItsGatewaysRecord(t *testing.T) {
	accounts := access.State{Gateways: []access.Gateway{{Farm: 1, Name: "Süd 17", Quality: api.QualityOPCClassic}}}
	config := &records.Config{Access: accounts.Encode()}
	farm := gateways{farm: 1, config: func() *records.Config { return config }}
	authority := must.Get(trust.NewAuthority())
	for gateway, want := range map[string]field.Gateway{
		"Süd 17": {Name: "Süd 17", Quality: api.QualityOPCClassic},
		"fresh":  {Name: "fresh", IsUnlisted: true},
		"":       {Name: "fresh", IsUnlisted: true, IsInherited: true},
	} {
		creds := must.Get(authority.Issue(trust.Identity{Role: trust.Gateway, Farm: 1, Name: "fresh", Gateway: gateway, Serial: 7}))
		if got := farm.record(must.Get(trust.IdentityOf(creds.Certificate().Leaf))); got != want {
			t.Errorf("one for %q gives %+v", gateway, got)
		}
	}
}
