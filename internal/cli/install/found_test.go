//go:build linux

package install_test

import (
	"crypto/rand"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/cli/install"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/net/enrol"
	"github.com/windsnap/windsnap/internal/net/trust"
)

func (s *site) noted(m *machine, text string) {
	s.Helper()
	s.eventually(m.Name+" has noted its group", func() bool {
		noted, _ := os.ReadFile(filepath.Join(m.Data, "credentials", "fellows.json"))
		return strings.Contains(string(noted), text)
	})
}

func TestAMachineThatHasHadAGroupFoundsNoOther(t *testing.T) {
	s := newSite(t)
	s.noted(s.hq, "hq1")
	s.hq.stop()
	node := must.Get(install.Find(s.hq.Dir)).Node
	if must.Do(enrol.Recall(&node, s.hq.creds())); !node.Join {
		t.Error("with its archive gone, it would begin an empty headquarters")
	}
}

func TestOnlyTheLastRestoreCounts(t *testing.T) {
	s := newSite(t)
	all, backup := s.grow(), s.backUp()

	// The first machine is replaced at a new address, which the others' settings lack.
	all[0].stop()
	s.hq, all[0] = all[1], s.machine("hq1", 0)
	s.eventually("the first machine is replaced", func() bool {
		code, err := s.hq.api.AddJoinCode(t.Context(), api.JoinCode{HQ: true})
		if err == nil {
			err = s.join(all[0], must.Get(enrol.ParseCode(code.Code)), true)
		}
		if err != nil {
			t.Log(err)
		}
		return err == nil
	})
	s.start(all[0])
	for _, m := range all[1:] {
		s.noted(m, fmt.Sprintf("%q", all[0].at(0)))
	}

	for _, restored := range []*machine{all[1], all[0]} {
		for _, m := range all {
			s.empty(m)
		}
		must.Get(archive.Restore(t.Context(), vfs.Default, backup, filepath.Join(restored.Data, "archive")))
	}
	s.start(all...)
	for _, m := range all {
		s.hasCatalogue(m)
	}
}

func TestAFarmStartsThoughItsFirstEdgeHasJoinedTwice(t *testing.T) {
	s := newSite(t)
	s.add("e1", 1)
	second := s.add("e2", 1)
	first, _ := s.replace("e1")
	s.start(first, second)
	s.ready(first, second)
}

func TestACertificateThatHasNotBegunIsRenewed(t *testing.T) {
	s := newSite(t)
	s.hq.stop()
	creds := s.hq.creds()
	own := creds.Certificate()
	if err := errors.Join(creds.Renew(signedAhead(s.hq, own.Leaf, 45*24*time.Hour), own.PrivateKey), creds.Save(s.hq.Data)); err != nil {
		t.Fatal(err)
	}
	s.start(s.hq)
	s.eventually("it has begun", func() bool { return time.Since(s.hq.creds().Certificate().Leaf.NotBefore) > 0 })
}

// signedAhead returns a certificate as a machine whose clock is ahead would have signed it.
func signedAhead(signer *machine, leaf *x509.Certificate, by time.Duration) *x509.Certificate {
	authority := must.Get(trust.LoadAuthority(signer.Data))
	template := *leaf
	template.NotBefore, template.NotAfter = leaf.NotBefore.Add(by), leaf.NotAfter.Add(by)
	key := must.Get(x509.ParsePKCS8PrivateKey(must.Get(authority.Key())))
	return must.Get(x509.ParseCertificate(must.Get(x509.CreateCertificate(rand.Reader, &template, authority.Certificate(), leaf.PublicKey, key))))
}
