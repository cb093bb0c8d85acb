//go:build linux

package install_test

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/datadir"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/cli/install"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/net/batchproto"
	"github.com/windsnap/windsnap/internal/net/enrol"
	"github.com/windsnap/windsnap/internal/net/mtls"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestACodeAdmitsOnlyWhatItWasMadeFor(t *testing.T) {
	s := newSite(t)
	code := s.code(api.JoinCode{Farm: 1, Machines: 2})
	s.refused(s.join(s.machine("e1", 2), code, false), "is for farm 1, and this machine asked to join farm 2")
	s.refused(s.join(s.machine("e1", 0), code, false), "asked to join headquarters")
	s.refused(s.join(s.machine("e 1", 1), code, false), "won't do")

	first := s.machine("e1", 1)
	if err := s.join(first, code, false); err != nil {
		t.Fatal(err)
	}
	if _, err := os.Stat(trust.SignerFile(first.Data)); err == nil {
		t.Error("an edge has the authority's key")
	}
	s.refused(s.join(first, code, false), "set up already")
	s.refused(s.join(s.machine("e1", 1), code, false), "--replace")
	twin := s.machine("e2", 1)
	twin.Address = first.Address
	s.refused(s.join(twin, code, false), "edge e1 of farm 1 is at")

	// None of the refusals has cost the code a machine.
	second := s.machine("e2", 1)
	if err := s.join(second, code, false); err != nil {
		t.Fatal(err)
	}
	if must.Get(install.Find(first.Dir)).Join || !must.Get(install.Find(second.Dir)).Join {
		t.Error("the first edge, and only that, must found the farm")
	}
	s.refused(s.join(s.machine("e3", 1), code, false), "admitted all its machines")

	brief := s.code(api.JoinCode{Farm: 1, Expires: api.At(time.Now().Add(2 * time.Second))})
	s.eventually("the code expired", func() bool { return len(must.Get(s.hq.api.JoinCodes(t.Context()))) == 0 })
	s.refused(s.join(s.machine("e3", 1), brief, false), "has expired")

	foreign := enrol.NewCode(must.Get(trust.NewAuthority()).Certificate())
	s.refused(s.join(s.machine("e3", 1), foreign, false), "The code was not sent")

	registrar := enrol.NewClient(first.creds(), s.hq.at(0))
	_, err := answerTo(s, func() (enrol.Test, error) { return registrar.StartTest(t.Context(), enrol.TestRequest{Farm: 2}) })
	s.refused(err, "may not test farm 2")
}

func TestACodeIsNotToldToAnEdgeOfTheSameFleet(t *testing.T) {
	s := newSite(t)
	edge := s.add("e1", 1)
	cert := edge.creds().Certificate()
	cert.Certificate = append(cert.Certificate, edge.creds().Authority().Raw)
	l := must.Get(tls.Listen("tcp", edge.at(enrol.ThirdOffset), &tls.Config{Certificates: []tls.Certificate{cert}}))
	defer l.Close()
	go func() {
		_ = http.Serve(l, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("the code was sent") }))
	}()
	_, _, err := enrol.Join(t.Context(), s.code(api.JoinCode{HQ: true}), []string{edge.at(0)}, enrol.JoinRequest{})
	if !errors.Is(err, enrol.ErrOtherFleet) {
		t.Errorf("got %v", err)
	}
}

func TestTheAuthorityOutlivesTheFirstMachine(t *testing.T) {
	s := newSite(t)
	all := s.grow()
	first, second, third := all[0], all[1], all[2]
	_, err := answerTo(s, func() (any, error) { return nil, second.api.RevokeCertificate(t.Context(), 0, "hq1") })
	s.refused(err, "fleet retire")
	first.stop()
	s.hq = second
	s.eventually("the others take changes", func() bool {
		_, err := second.api.AddJoinCode(t.Context(), api.JoinCode{Farm: 2})
		return err == nil
	})
	edge, replacement := s.add("e1", 1), s.machine("hq1", 0)
	if err := s.join(replacement, s.code(api.JoinCode{HQ: true}), true); err != nil {
		t.Fatal(err)
	}
	s.start(edge, replacement)
	s.ready(edge, replacement)
	s.eventually("the old machine is refused", func() bool {
		_, err := enrol.NewClient(first.creds(), third.at(0)).Status(t.Context())
		return err != nil && strings.Contains(err.Error(), "revoked")
	})
}

func (s *site) hasCatalogue(m *machine) {
	s.Helper()
	s.ready(m)
	if must.Get(answerTo(s, func() (*api.Catalog, error) { return m.api.Catalog(s.Context()) })).Farm(2) == nil {
		s.Errorf("%s has begun an empty headquarters", m.Name)
	}
}

// grow adds two headquarters machines, and returns all three once each has noted the others.
func (s *site) grow() []*machine {
	all := []*machine{s.hq, s.add("hq2", 0), s.add("hq3", 0)}
	s.start(all[1:]...)
	for _, m := range all {
		s.eventually("all three vote", func() bool {
			fleet, err := m.api.Fleet(s.Context())
			noted, _ := os.ReadFile(filepath.Join(m.Data, "credentials", "fellows.json"))
			return err == nil && strings.Count(string(noted), `"hq`) == 3 && !slices.ContainsFunc(fleet.HQ, func(m api.Machine) bool { return m.State != "live" })
		})
	}
	return all
}

func (s *site) empty(m *machine) {
	if m.stop(); os.RemoveAll(filepath.Join(m.Data, "archive")) != nil {
		s.Fatal("could not delete the archive")
	}
}

func TestTheFirstMachineDoesNotBeginASecondGroup(t *testing.T) {
	s := newSite(t)
	s.grow()
	s.empty(s.hq)
	s.start(s.hq)
	s.hasCatalogue(s.hq)
}

func TestABackupIsRestoredOnAMachineThatJoined(t *testing.T) {
	s := newSite(t)
	all, backup := s.grow(), t.TempDir()
	dial := func(ctx context.Context, addr string) (net.Conn, error) {
		return mtls.DialTLS(ctx, s.hq.creds(), addr, archive.Service)
	}
	must.Get(archive.Backup(t.Context(), dial, []string{s.hq.at(0)}, vfs.Default, backup))
	for _, m := range all {
		s.empty(m)
	}
	must.Get(archive.Restore(t.Context(), vfs.Default, backup, filepath.Join(all[2].Data, "archive")))
	s.start(all...)
	for _, m := range all {
		s.hasCatalogue(m)
	}
}

func TestExpiredCertificatesRenewByThemselves(t *testing.T) {
	s := newSite(t)
	edge := s.add("e1", 1)
	s.hq.stop()
	authority := must.Get(trust.LoadAuthority(s.hq.Data))
	for _, m := range []*machine{s.hq, edge} {
		creds := m.creds()
		old := creds.Certificate()
		if err := errors.Join(creds.Renew(must.Get(authority.Sign(creds.Identity(), old.Leaf.PublicKey, -time.Hour, m.Address)), old.PrivateKey), creds.Save(m.Data)); err != nil {
			t.Fatal(err)
		}
	}
	if found := s.diagnose(edge); !strings.Contains(found, "FAIL certificate it ended") || !strings.Contains(found, "not running") {
		t.Errorf("the doctor found:\n%s", found)
	}
	before := edge.creds()
	s.start(s.hq, edge)
	s.ready(s.hq, edge) // The edge needs the link for that.
	after := edge.creds()
	leaf := after.Certificate().Leaf
	if time.Until(leaf.NotAfter) < trust.Lifetime-time.Hour || leaf.VerifyHostname(edge.Address) != nil || after.Identity().Serial != before.Identity().Serial {
		t.Errorf("the saved certificate is for %v at %v until %v", after.Identity(), trust.Hosts(leaf), leaf.NotAfter)
	}
	if string(leaf.RawSubjectPublicKeyInfo) == string(before.Certificate().Leaf.RawSubjectPublicKeyInfo) {
		t.Error("the key is the old one")
	}
}

// Headquarters tells a revoked leader nothing, so its fellows must find out by themselves.
func TestAFarmShutsOutARevokedLeader(t *testing.T) {
	s := newSite(t)
	edges := []*machine{s.add("e1", 1), s.add("e2", 1), s.add("e3", 1)}
	s.start(edges...)
	s.ready(edges...)
	s.hq.stop()
	at := -1
	s.eventually("the farm has a leader", func() bool {
		farm, _ := s.farm(edges[0])
		at = slices.IndexFunc(farm.Edges, func(m api.Machine) bool { return m.Leader })
		return len(farm.Edges) == 3 && at >= 0
	})
	leader, fellow := edges[at], edges[(at+1)%3]

	// The revocation is in force before the link returns.
	creds := s.hq.creds()
	creds.Revoke(trust.Revocation{Role: trust.Edge, Farm: 1, Name: leader.Name, Below: leader.creds().Identity().Serial + 1})
	if err := creds.SaveRevocations(s.hq.Data); err != nil {
		t.Fatal(err)
	}
	s.start(s.hq)
	s.eventually("the other two have the link, alone", func() bool {
		farm, live := s.farm(fellow)
		return farm.LinkUp && len(live) == 2 && !slices.Contains(live, leader.Name)
	})
	if found := s.diagnose(leader); !strings.Contains(found, "FAIL certificate headquarters refuses") {
		t.Errorf("the doctor found:\n%s", found)
	}
}

func TestRevocationEndsLiveConnections(t *testing.T) {
	s := newSite(t)
	edge, key := s.add("e1", 1), must.Get(trust.NewRequest())
	cert := must.Get(s.hq.api.AddGateway(t.Context(), api.GatewayRequest{Name: "plc", Farm: 1, Turbines: []int{2}, Request: key.DER}))
	config := must.Get(key.Credentials(cert.DER, cert.Authority)).ClientConfig()
	s.start(edge)
	s.ready(edge)
	_, err := client.Publish(t.Context(), client.PublishOptions{Edges: []string{edge.at(enrol.ThirdOffset)}, TLS: config, Turbine: 1})
	s.refused(err, "may not send for turbine 1")

	conn := must.Get(tls.Dial("tcp", edge.at(enrol.ThirdOffset), config))
	defer conn.Close()
	must.Get(conn.Write(batchproto.AppendTimes(batchproto.AppendJSON(nil, batchproto.TypeHello, batchproto.Hello{Version: batchproto.Version, Turbine: 2}), batchproto.TypeOpen)))
	heard := make(chan string, 1)
	go func() { all, _ := io.ReadAll(conn); heard <- string(all) }()
	s.eventually("the gateway is counted", func() bool { return strings.Contains(s.metrics(edge), "windsnap_ingest_sources 1\n") })
	if err := s.hq.api.RevokeCertificate(t.Context(), 1, "plc"); err != nil {
		t.Fatal(err)
	}
	from := sample.Now()
	s.eventually("the gateway's connection ended", func() bool {
		span := sample.Span{From: from, To: sample.Now()}
		from = span.To
		_, _ = conn.Write((&batchproto.Batch{Span: span}).Append(nil))
		return len(heard) > 0
	})
	if !strings.Contains(<-heard, "gateway plc of farm 1 is revoked") {
		t.Error("the gateway was not told why")
	}

	if err := s.hq.api.RevokeCertificate(t.Context(), 1, "e1"); err != nil {
		t.Fatal(err)
	}
	s.eventually("the link ended", func() bool { return strings.Contains(s.metrics(s.hq), `windsnap_link_up{farm="1"} 0`) })
}

func (s *site) metrics(m *machine) string {
	request := must.Get(http.NewRequestWithContext(s.Context(), http.MethodGet, m.api.Address()+"/metrics", nil))
	request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(must.Get(os.ReadFile(filepath.Join(m.Dir, "admin.token"))))))
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		s.Fatal(err)
	}
	defer response.Body.Close()
	return string(must.Get(io.ReadAll(response.Body)))
}

func TestTheExampleAlertRulesNameRealMetrics(t *testing.T) {
	s := newSite(t)
	edge := s.add("e1", 1)
	must.Get(s.hq.api.AddGateway(t.Context(), api.GatewayRequest{Name: "plc", Farm: 1, Request: must.Get(trust.NewRequest()).DER}))
	s.start(edge)
	s.ready(edge)
	conn := must.Get(net.Dial("tcp", edge.at(enrol.ThirdOffset)))
	defer conn.Close()
	must.Get(conn.Write([]byte("this is not TLS")))
	s.eventually("the refusal is counted", func() bool { return strings.Contains(s.metrics(edge), `reason="handshake"} 1`) })

	served, names := s.metrics(edge), 0
	words := bufio.NewScanner(strings.NewReader(strings.NewReplacer("(", " ", ")", " ", "[", " ").Replace(string(must.Get(os.ReadFile("../../../docs/prometheus-rules.yml"))))))
	for words.Split(bufio.ScanWords); words.Scan(); {
		if name := words.Text(); strings.HasPrefix(name, "windsnap_") {
			if names++; !strings.Contains(served, "\n"+name+" ") && !strings.Contains(served, "\n"+name+"{") {
				t.Errorf("an edge does not serve %s", name)
			}
		}
	}
	if names == 0 {
		t.Error("the rules name no metric")
	}
	if found := s.diagnose(edge); !strings.Contains(found, "FAIL sensors farm 1: 0 of 2,000") || !strings.Contains(found, "warn peers") {
		t.Errorf("the doctor found:\n%s", found)
	}
}

func TestWipingWarnsOfUnsentSnapshots(t *testing.T) {
	s := newSite(t)
	edge := s.add("e1", 1)
	s.start(edge)
	s.ready(edge)
	_, err := install.PlanWipe(edge.Dir, "")
	s.refused(err, "seems to be running")
	edge.stop()
	if loss := must.Get(install.PlanWipe(edge.Dir, "")).Loss; loss != "" {
		t.Errorf("an idle edge would lose: %s", loss)
	}
	must.Do(os.WriteFile(filepath.Join(edge.Data, "diary"), nil, 0o600))
	other := filepath.Join(edge.Data, "notes.txt")
	if err := errors.Join(os.WriteFile(filepath.Join(edge.Data, "log", "1.tail"), make([]byte, 2e6), 0o600), os.WriteFile(other, nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	wipe := must.Get(install.PlanWipe(edge.Dir, ""))
	if !strings.Contains(wipe.Loss, "2.0 MB of samples") {
		t.Errorf("the warning is %q", wipe.Loss)
	}
	must.Do(os.WriteFile(filepath.Join(edge.Data, datadir.HandedOver), nil, 0o600))
	if loss := must.Get(install.PlanWipe(edge.Dir, "")).Loss; loss != "" {
		t.Errorf("an edge that has handed over would lose: %s", loss)
	}
	// Another edge's alert, left behind, would be committed to whichever farm this one joins next.
	if err := os.WriteFile(filepath.Join(edge.Data, "notices"), records.Marshal([]state.Notice{{}}), 0o600); err != nil {
		t.Fatal(err)
	}
	if wipe = must.Get(install.PlanWipe(edge.Dir, "")); !strings.Contains(wipe.Loss, "alerts that its farm has not recorded") {
		t.Errorf("with an alert shown, the warning is %q", wipe.Loss)
	}
	if err := wipe.Do(); err != nil {
		t.Fatal(err)
	}
	if left := must.Get(filepath.Glob(filepath.Join(filepath.Dir(edge.Data), "*", "*"))); !slices.Equal(left, []string{other}) {
		t.Errorf("left: %v", left)
	}
	edge.LoseData = true
	if err := s.join(edge, s.code(api.JoinCode{Farm: 1}), true); err != nil {
		t.Errorf("join after a wipe: %v", err)
	}
}
