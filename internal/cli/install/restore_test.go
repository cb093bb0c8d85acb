//go:build linux

package install_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/cli/install"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/net/mtls"
	"github.com/windsnap/windsnap/internal/web/access"
)

func (s *site) backUp() (folder string) {
	folder = s.TempDir()
	dial := func(ctx context.Context, addr string) (net.Conn, error) {
		return mtls.DialTLS(ctx, s.hq.creds(), addr, archive.Service)
	}
	must.Get(archive.Backup(s.Context(), dial, []string{s.hq.at(0)}, vfs.Default, folder))
	return folder
}

// restore starts the stopped, empty headquarters from a backup.
func (s *site) restore(folder string) {
	must.Get(archive.Restore(s.Context(), vfs.Default, folder, filepath.Join(s.hq.Data, "archive")))
	s.start(s.hq)
	s.ready(s.hq)
}

func (s *site) replace(name string) (*machine, install.Result) {
	m := s.machine(name, 1)
	m.LoseData = true
	return m, must.Get(s.admit(m, s.code(api.JoinCode{Farm: 1}), true))
}

func TestAFarmThatARestoreHasLostIsNotFoundedAgain(t *testing.T) {
	s := newSite(t)
	first := s.add("e1", 1)
	backup := s.backUp()
	others := []*machine{s.add("e2", 1), s.add("e3", 1)}
	s.start(append(others, first)...)
	s.eventually("all three work", func() bool { _, live := s.farm(first); return len(live) == 3 })
	s.empty(s.hq)
	s.restore(backup)
	unheard := s.machine("e1", 2)
	unheard.LoseData = true
	result := must.Get(s.admit(unheard, s.code(api.JoinCode{Farm: 2}), true))
	if result.Founder || !result.Unguided {
		t.Errorf("at a farm that has not reported: %+v", result)
	}

	s.eventually("the farm has reported", func() bool { _, live := s.farm(s.hq); return slices.Contains(live, "e3") })
	first.stop()
	replacement, result := s.replace("e1")
	if result.Founder || result.Unguided {
		t.Errorf("once the farm has reported: %+v", result)
	}
	s.start(replacement)
	s.eventually("the replacement works with the others", func() bool { _, live := s.farm(replacement); return len(live) == 3 })
}

func TestABackupIsRestoredIntoANewFleet(t *testing.T) {
	s := newSite(t)
	s.add("e1", 1)
	s.add("e2", 1)
	backup := s.backUp()
	s.hq.stop()
	s.hq = s.machine("hq1", 0)
	must.Get(install.Init(s.hq.Machine))
	s.restore(backup)
	one, _ := s.replace("e1")
	two, _ := s.replace("e2")
	s.start(one, two)
	s.ready(one, two)
}

func TestOffsetsOutliveTheFarmsLedger(t *testing.T) {
	s := newSite(t)
	edge := s.add("e1", 1)
	s.start(edge)
	s.ready(edge)
	must.Get(edge.api.SetOffset(t.Context(), "1", time.Hour))
	s.awaitReports()
	edge.stop()
	must.Do(os.RemoveAll(filepath.Join(edge.Data, "ledger")))
	must.Do(os.RemoveAll(filepath.Join(edge.Data, "credentials", "fellows.json")))
	s.start(edge)
	s.eventually("the offset is back", func() bool {
		offsets, _ := edge.api.Offsets(t.Context(), "1")
		return len(offsets) == 1
	})
}

func TestWhatWasRevokedAfterABackupStaysSo(t *testing.T) {
	s := newSite(t)
	ctx, setup := t.Context(), s.hq.api
	withToken := func(secret string) *client.API {
		options := must.Get(must.Get(client.LoadProfile(filepath.Join(s.hq.Dir, install.ProfileFile))).Options())
		options.Token = secret
		c := must.Get(client.NewAPI(options))
		t.Cleanup(c.Close)
		return c
	}
	script := withToken(must.Get(answerTo(s, func() (api.Token, error) { return setup.AddToken(ctx, api.Token{Name: "script", Role: api.Admin}) })).Secret)
	code := s.code(api.JoinCode{Farm: 1})
	backup := s.backUp()
	must.Do(script.RevokeToken(ctx, access.SetupName))
	s.empty(s.hq)
	must.Get(archive.Restore(ctx, vfs.Default, backup, filepath.Join(s.hq.Data, "archive")))
	s.start(s.hq)
	must.Do(setup.WaitReady(ctx))
	for name, c := range map[string]*client.API{"the set-up token": setup, "the backup's token": script} {
		_, err := c.Tokens(ctx)
		if refusal, ok := errors.AsType[*api.Error](err); !ok || refusal.Status != http.StatusUnauthorized {
			t.Errorf("%s: %v", name, err)
		}
	}
	if _, err := s.admit(s.machine("e1", 1), code, false); err == nil {
		t.Error("the backup's join code works")
	}

	secret := access.NewToken()
	must.Do(access.WriteSetup(s.hq.Data, secret))
	must.Get(withToken(secret).ConfirmAccounts(ctx))
	must.Get(script.Tokens(ctx))
}
