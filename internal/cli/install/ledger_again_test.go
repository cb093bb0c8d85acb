//go:build linux

package install_test

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/cli/install"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/rule/plan"
)

const influxOffset = 3

// sendLines plays a gateway that keeps no backlog.
func (s *site) sendLines(to *machine, lines func(now time.Time) string) {
	post := s.linePoster(to)
	go func() {
		for ; s.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
			post(lines(time.Now()))
		}
	}()
}

// linePoster has an edge take line protocol from its next start.
func (s *site) linePoster(to *machine) (post func(lines string) (taken bool)) {
	path := install.SettingsFile(to.Dir, trust.Edge)
	must.Do(os.WriteFile(path, fmt.Appendf(nil, "influx = '%s'\n%s", to.at(influxOffset), must.Get(os.ReadFile(path))), 0o600))
	token := must.Get(answerTo(s, func() (api.Token, error) {
		return s.hq.api.AddToken(s.Context(), api.Token{Name: "gateway", Role: api.Gateway, Farm: 1})
	})).Secret
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(must.Get(os.ReadFile(filepath.Join(to.Dir, install.AuthorityFile))))
	web := &http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS13}}}
	return func(lines string) bool {
		request := must.Get(http.NewRequest(http.MethodPost, "https://"+to.at(influxOffset)+"/api/v2/write", strings.NewReader(lines)))
		request.Header.Set("Authorization", "Token "+token)
		answer, err := web.Do(request)
		if err != nil {
			return false
		}
		answer.Body.Close()
		return answer.StatusCode == http.StatusNoContent
	}
}

// alertOf waits for headquarters to have an alert of a turbine that is dated after a time.
func (s *site) alertOf(turbine int, after time.Time) (found api.Alert) {
	s.Helper()
	s.eventually(fmt.Sprint("turbine ", turbine, " has an alert"), func() bool {
		alerts, _ := s.hq.api.Alerts(s.Context(), client.AlertSearch{})
		for _, found = range alerts {
			if found.Turbine == turbine && found.Time.UTC().After(after) {
				return true
			}
		}
		return false
	})
	return found
}

// Turbine 1's clock is an hour behind. Two of three disks are lost, and the runbook's steps are followed.
func TestAFarmAlertsByItsOffsetsOnceItsLedgerIsBegunAgain(t *testing.T) {
	t.Run("with a clear before that", func(t *testing.T) { beginLedgerAgainWithOffsets(t, true) })
	t.Run("with a clear after it", func(t *testing.T) { beginLedgerAgainWithOffsets(t, false) })
}

func beginLedgerAgainWithOffsets(t *testing.T, clearsFirst bool) {
	s := newSite(t)
	ctx := t.Context()
	edges := []*machine{s.add("e1", 1), s.add("e2", 1), s.add("e3", 1)}
	var oil [3]atomic.Int64 // By turbine.
	s.sendLines(edges[0], func(now time.Time) string {
		const line = "scada,turbine=%d gearbox_oil_temp=%d %d\n"
		return fmt.Sprintf(line+line, 1, oil[1].Load(), now.Add(-time.Hour).UnixNano(), 2, oil[2].Load(), now.UnixNano())
	})
	must.Get(answerTo(s, func() (api.Rule, error) {
		return s.hq.api.AddRule(ctx, api.RuleRequest{Text: "read gearbox oil temp | alert if above 95", Confirm: true})
	}))
	s.start(edges...)
	s.ready(edges...)
	s.eventually("the offset is set", func() bool {
		_, err := edges[0].api.SetOffset(ctx, "1", time.Hour)
		return err == nil
	})
	oil[2].Store(120)
	old := s.alertOf(2, time.Time{})
	s.awaitReports()

	edges[1].stop()
	edges[2].stop()
	edges[1], _ = s.replace("e2")
	edges[2], _ = s.replace("e3")
	edges[0].stop()
	oil[2].Store(0)
	time.Sleep(time.Duration(plan.Stale)) // A hot sample is the latest value for so long, and would rightly ring as the rule starts again.
	must.Do(os.RemoveAll(filepath.Join(edges[0].Data, "ledger")))
	must.Do(os.Remove(filepath.Join(edges[0].Data, "credentials", "fellows.json")))
	clearOld := func() {
		must.Get(answerTo(s, func() (api.Done, error) { return s.hq.api.Clear(ctx, api.Action{Alerts: []string{old.ID}}) }))
	}
	if clearsFirst {
		clearOld()
	}
	s.start(edges...)
	s.ready(edges...)

	s.eventually("the offset is back", func() bool {
		offsets, _ := edges[0].api.Offsets(ctx, "1")
		return slices.ContainsFunc(offsets, func(o api.Offset) bool { return o.By != "" }) // The farm may have measured one too.
	})
	if !clearsFirst {
		clearOld()
	}
	hot := time.Now().Add(-time.Second)
	oil[1].Store(120)
	oil[2].Store(120)
	s.alertOf(1, hot)
	s.alertOf(2, hot)
	s.eventually("the clear no longer waits for the farm", func() bool {
		a, err := s.hq.api.Alert(ctx, old.ID)
		return err == nil && !a.Active && !a.WaitsForFarm
	})
}

// awaitReports waits until headquarters has what farm 1 has sent so far. It takes a farm's messages in order, but for a moment.
func (s *site) awaitReports() {
	for range 2 {
		before, _ := s.farm(s.hq)
		s.eventually("the farm has reported", func() bool {
			now, _ := s.farm(s.hq)
			return now.LastContact > before.LastContact
		})
	}
}
