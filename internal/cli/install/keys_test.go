//go:build linux

package install_test

import (
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/net/enrol"
	"github.com/windsnap/windsnap/internal/net/trust"
)

func TestAKeyThatHasBeenReplacedDoesNotRenew(t *testing.T) {
	s := newSite(t)
	renew := func(creds *trust.Credentials) (*trust.Credentials, error) {
		return answerTo(s, func() (*trust.Credentials, error) { return enrol.NewClient(creds, s.hq.at(0)).Renew(s.Context()) })
	}
	first := s.add("e1", 1).creds()
	must.Get(renew(first)) // Its answer is lost.
	second := must.Get(renew(first))
	third := must.Get(renew(second))
	s.hq.stop()
	s.start(s.hq)
	s.ready(s.hq)
	_, err := renew(first)
	s.refused(err, "has been replaced")
	must.Get(renew(third))
	_, err = renew(second)
	s.refused(err, "has been replaced")
	must.Get(renew(s.add("e2", 1).creds()))
}

func TestAnEdgeThatWasRevokedWhileItWasOffStopsItsWork(t *testing.T) {
	s := newSite(t)
	edge := s.add("e1", 1)
	post := s.linePoster(edge)
	const line = "scada,turbine=1 gearbox_oil_temp=60"
	s.start(edge)
	s.eventually("it takes samples", func() bool { return post(line) })
	edge.stop()
	s.hq.stop()
	creds := s.hq.creds()
	creds.Revoke(trust.Revocation{Role: trust.Edge, Farm: 1, Name: edge.Name, Below: edge.creds().Identity().Serial + 1})
	must.Do(creds.SaveRevocations(s.hq.Data))

	hasStopped := func() bool {
		_, err := edge.api.Catalog(s.Context())
		return err != nil && strings.Contains(err.Error(), "revoked") && !post(line) && edge.creds().Revoked(edge.creds().Identity()) != nil
	}
	s.start(s.hq, edge)
	s.eventually("it refuses samples and requests", hasStopped)
	edge.stop()
	s.hq.stop()
	s.start(edge)
	s.eventually("it remembers that without headquarters", hasStopped)
}

// Its fellows could not meet it if all their certificates had expired.
func TestHeadquartersRenewsItsOwnCertificateWithNoQuorum(t *testing.T) {
	s := newSite(t)
	fellow := s.add("hq2", 0)
	s.start(fellow)
	s.ready(fellow)
	fellow.stop()
	s.hq.stop()
	s.start(s.hq)
	s.eventually("it renews", func() bool {
		_, err := enrol.NewClient(s.hq.creds(), s.hq.at(0)).Renew(s.Context())
		return err == nil
	})
}
