//go:build linux

package install_test

import (
	"bytes"
	"crypto/rand"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/cli/install"
	"github.com/windsnap/windsnap/internal/export"
	"github.com/windsnap/windsnap/internal/net/trust"
)

func (s *site) fetch(get func() (io.ReadCloser, error)) (data []byte) {
	s.Helper()
	s.eventually("headquarters gives a download", func() bool {
		body, err := get()
		if err == nil {
			defer body.Close()
			data, err = io.ReadAll(body)
		}
		return err == nil
	})
	return data
}

func TestCasesAndSignaturesSurviveAFailoverAndANewSite(t *testing.T) {
	s, ctx := newSite(t), t.Context()
	all, edge := s.growHeadquarters(), s.add("e1", 1)
	var calm atomic.Bool
	s.overheat(edge, &calm)
	s.start(edge)
	s.ready(edge)
	must.Get(answerTo(s, func() (api.Rule, error) {
		return s.hq.api.AddRule(ctx, api.RuleRequest{Text: "read gearbox oil temp | alert if above 95 | clear below 90 for 1s | snapshot only gearbox oil temp", Confirm: true})
	}))
	alert := s.alertOf(1, time.Time{})
	s.eventually("the alert is saved", func() bool { a, _ := s.hq.api.Alert(ctx, alert.ID); return a.Revision > 0 })
	calm.Store(true)

	id := must.Get(answerTo(s, func() (api.Case, error) {
		return s.hq.api.OpenCase(ctx, api.CaseRequest{Title: new("Hot oil"), WorkOrder: new("WO-7"), Add: []string{alert.ID}, Key: "k"})
	})).ID
	waveform := api.Attachment{Name: "waveform.bin", Data: make([]byte, 3_000_000)}
	must.Get(rand.Read(waveform.Data))
	must.Get(answerTo(s, func() (api.CaseFile, error) { return s.hq.api.Attach(ctx, id, waveform) }))
	fleet := must.Get(trust.ParseCertificate([]byte(must.Get(answerTo(s, func() (api.FleetCertificate, error) { return s.hq.api.FleetCertificate(ctx) })).PEM)))

	isWholeAt := func(m *machine) {
		t.Helper()
		if !bytes.Equal(s.fetch(func() (io.ReadCloser, error) { return m.api.CaseFile(ctx, id, waveform.Name) }), waveform.Data) {
			t.Errorf("%s has another file", m.Name)
		}
		if c := must.Get(answerTo(s, func() (api.CaseDetail, error) { return m.api.Case(ctx, id) })); c.WorkOrder != "WO-7" || !c.Hold || len(c.Alerts) != 1 {
			t.Errorf("%s has %+v", m.Name, c)
		}
		for _, get := range []func() (io.ReadCloser, error){
			func() (io.ReadCloser, error) { return m.api.ExportCase(ctx, id, client.CaseExport{}) },
			func() (io.ReadCloser, error) {
				return m.api.Export(ctx, client.SampleRequest{Alert: alert.ID}, client.ExportOptions{})
			},
		} {
			path := filepath.Join(t.TempDir(), "export.zip")
			must.Do(os.WriteFile(path, s.fetch(get), 0o600))
			if r := must.Get(export.Check(ctx, path, fleet)); len(r.Problems) > 0 || r.SignedBy != m.Name || r.Samples == 0 {
				t.Errorf("from %s:\n%s", m.Name, r)
			}
		}
	}
	isWholeAt(s.hq)
	signer := filepath.Join(t.TempDir(), "signer.pem")
	must.Do(os.WriteFile(signer, must.Get(os.ReadFile(trust.SignerFile(s.hq.Data))), 0o600))
	source := install.Source{From: s.backUp(), Signer: signer}

	s.hq.stop()
	must.Do(os.RemoveAll(s.hq.Data))
	for _, m := range all[:2] {
		isWholeAt(m)
	}
	s.eventually("the others change the case", func() bool {
		_, err := all[0].api.ChangeCase(ctx, id, api.CaseRequest{Cause: new("Cooler fan")})
		return err == nil
	})
	for _, m := range all[:2] {
		m.stop()
		must.Do(os.RemoveAll(m.Data))
	}

	s.hq = s.machine("hq9", 0)
	if _, _, err := install.Recover(ctx, s.hq.Machine, source); err != nil {
		t.Fatal(err)
	}
	s.start(s.hq)
	s.ready(s.hq)
	isWholeAt(s.hq)
}
