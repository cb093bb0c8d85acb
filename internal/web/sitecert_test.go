package web

import (
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/base/settings"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/web/serve"
)

func TestARenewedSiteCertificateIsServedOnceItsFilesAreAPair(t *testing.T) {
	node := settings.Node{WebCert: filepath.Join(t.TempDir(), "site.pem"), WebKey: filepath.Join(t.TempDir(), "site.key")}
	write := func(file, kind string, data []byte) {
		must.Do(os.WriteFile(file, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: data}), 0o600))
	}
	synctest.Test(t, func(t *testing.T) {
		issue := func(name string) (writeKey func()) {
			cert := must.Get(must.Get(trust.NewAuthority()).Issue(trust.Identity{Role: trust.HQ, Name: "hq1"}, name)).Certificate()
			write(node.WebCert, "CERTIFICATE", cert.Certificate[0])
			return func() { write(node.WebKey, "PRIVATE KEY", must.Get(x509.MarshalPKCS8PrivateKey(cert.PrivateKey))) }
		}
		issue("old.example")()
		s := &Server{Core: &serve.Core{}}
		s.Node, s.Log = node, slog.New(slog.DiscardHandler)
		config := must.Get(s.tlsConfig())
		serves := func(name string) {
			time.Sleep(time.Second)
			if err := must.Get(config.GetCertificate(nil)).Leaf.VerifyHostname(name); err != nil {
				t.Error(err)
			}
		}
		writeKey := issue("new.example")
		serves("old.example")
		writeKey()
		serves("new.example")

		problems := func() int {
			fleet := api.Fleet{Farms: []api.Farm{{Edges: []api.Machine{{}}}}}
			s.noteSiteCertificate(&fleet)
			return len(fleet.Farms[0].Edges[0].Problems)
		}
		early := problems()
		if time.Sleep(time.Until(s.siteCert.get().Leaf.NotAfter) - 13*24*time.Hour); early != 0 || problems() != 1 {
			t.Errorf("it has %d problems when new, and %d near its end", early, problems())
		}
	})
}
