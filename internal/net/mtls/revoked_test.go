package mtls

import (
	"net"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/net/trust"
)

func TestARevokedMachineIsToldByItsFellows(t *testing.T) {
	fleet := must.Get(trust.NewAuthority())
	issue := func(farm int, name string) *trust.Credentials {
		return must.Get(fleet.Issue(trust.Identity{Role: trust.Edge, Farm: farm, Name: name}))
	}
	old, other := issue(1, "old"), issue(1, "other")
	for _, farm := range []int{2, 1} { // Another farm's word counts for nothing.
		creds := issue(farm, "server")
		creds.Revoke(trust.Revocation{Role: trust.Edge, Farm: 1, Name: "old", Below: old.Identity().Serial + 1})
		server := must.Get(NewTLS("127.0.0.1:0", creds))
		t.Cleanup(func() { server.Close() })
		anyone := func(trust.Identity) bool { return true }
		go Serve(t.Context(), server.Listen("open/1", anyone), func(net.Conn) {})
		for _, client := range []*trust.Credentials{old, other} {
			conn, err := DialTLS(t.Context(), client, server.Addr().String(), "open/1", anyone)
			if err == nil {
				conn.Close()
			}
			if (err != nil) != (client == old) || client.AreRevoked() != (client == old && farm == 1) {
				t.Errorf("at farm %d, %s got %v, and takes itself for revoked: %v", farm, client.Identity(), err, client.AreRevoked())
			}
		}
	}
}
