package trust

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/base/must"
)

// shake returns who the server saw, and the errors of both sides.
func shake(t *testing.T, server, client *tls.Config) (Identity, error) {
	t.Helper()
	l := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	done := make(chan error, 1)
	go func() {
		c, err := tls.Dial("tcp", l.Addr().String(), client)
		if err == nil {
			defer c.Close()
			_, err = c.Read(make([]byte, 1))
		}
		done <- err
	}()
	s := tls.Server(must.Get(l.Accept()), server)
	defer s.Close()
	_, err := s.Write([]byte{1})
	if err := errors.Join(err, <-done); err != nil {
		return Identity{}, err
	}
	return Peer(s.ConnectionState())
}

func TestHandshake(t *testing.T) {
	ca, other := must.Get(NewAuthority()), must.Get(NewAuthority())
	id := Identity{Role: Gateway, Farm: 3, Name: "gate & 17/ü", Turbines: []int{17, 18}}
	edge := must.Get(ca.Issue(Identity{Role: Edge, Farm: 3, Name: "e1"}, "127.0.0.1"))
	gateway := must.Get(ca.Issue(id))

	seen, err := shake(t, edge.ServerConfig(Identity{Farm: 3}), gateway.ClientConfig(Identity{Role: Edge, Farm: 3}))
	if err != nil || !reflect.DeepEqual(seen, id) {
		t.Fatalf("saw %+v, %v", seen, err)
	}
	if !seen.MayPublish(3, 17) || seen.MayPublish(3, 16) || seen.MayPublish(4, 17) {
		t.Error("a gateway must publish its own turbines only")
	}
	stock := &tls.Config{RootCAs: edge.Pool(), Certificates: []tls.Certificate{gateway.Certificate()}}
	if _, err := shake(t, edge.ServerConfig(), stock); err != nil {
		t.Errorf("a client that checks the host: %v", err)
	}

	stranger := must.Get(other.Issue(id)).Certificate()
	forged := gateway.ClientConfig()
	forged.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &stranger, nil }
	for want, sides := range map[string][2]*tls.Config{
		"connection is for [edge of farm 4]": {edge.ServerConfig(), gateway.ClientConfig(Identity{Role: Edge, Farm: 4})},
		"connection is for [hq]":             {edge.ServerConfig(Identity{Role: HQ}), gateway.ClientConfig()},
		"the other machine is gateway":       {gateway.ServerConfig(), edge.ClientConfig()},
		"unknown authority":                  {edge.ServerConfig(), forged},
		"provide a certificate":              {edge.ServerConfig(), {RootCAs: edge.Pool()}},
	} {
		if _, err := shake(t, sides[0], sides[1]); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}

func TestRevokeAndRenewReachEarlierConfigurations(t *testing.T) {
	ca := must.Get(NewAuthority())
	hq := must.Get(ca.Issue(Identity{Role: HQ, Name: "h1"}))
	edge := must.Get(ca.Issue(Identity{Role: Edge, Farm: 1, Name: "e1"}))
	server, client := hq.ServerConfig(), edge.ClientConfig()

	old := edge.Certificate()
	id := edge.Identity()
	hq.Revoke(Revocation{Role: id.Role, Farm: id.Farm, Name: id.Name, Below: 1})
	id.Serial = 1
	if _, err := shake(t, server, client); err == nil || !strings.Contains(err.Error(), "revoked") {
		t.Fatalf("revoked: %v", err)
	}
	for lifetime, works := range map[int]bool{-1: false, 1: true} {
		leaf := must.Get(ca.Sign(id, old.Leaf.PublicKey, Lifetime*time.Duration(lifetime)))
		if err := edge.Renew(leaf, old.PrivateKey); err != nil {
			t.Fatal(err)
		}
		if _, err := shake(t, server, client); (err == nil) != works {
			t.Errorf("renewed for %d years: %v", lifetime, err)
		}
	}
	if edge.Renew(hq.Certificate().Leaf, hq.Certificate().PrivateKey) == nil {
		t.Error("renewal changed the identity")
	}
}

func TestSaveAndLoad(t *testing.T) {
	dir := t.TempDir()
	if err := must.Get(NewAuthority()).Save(dir); err != nil {
		t.Fatal(err)
	}
	edge := must.Get(must.Get(LoadAuthority(dir)).Issue(Identity{Role: Edge, Farm: 1, Name: "e1"}))
	if err := edge.Save(dir); err != nil {
		t.Fatal(err)
	}
	if _, err := shake(t, must.Get(Load(dir)).ServerConfig(), edge.ClientConfig(edge.Identity())); err != nil {
		t.Error(err)
	}
	if mode := must.Get(os.Stat(NodeFile(dir))).Mode().Perm(); mode != 0o600 {
		t.Errorf("the key's mode is %o", mode)
	}
}
