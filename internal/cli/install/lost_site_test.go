//go:build linux

package install_test

import (
	"fmt"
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
	"github.com/windsnap/windsnap/internal/testbed/peers"
)

// overheat plays a gateway that keeps its backlog. Each turbine is too hot for one second in four, until calm is set.
func (s *site) overheat(to *machine, calm *atomic.Bool) {
	post := s.linePoster(to)
	go func() {
		var unsent strings.Builder
		for at := time.Now().Add(-40 * time.Second).Truncate(time.Second); s.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
			for ; at.Before(time.Now()); at = at.Add(100 * time.Millisecond) {
				for turbine := int64(1); turbine <= 2; turbine++ {
					oil := 60
					if at.Unix()%4 == turbine && !calm.Load() {
						oil = 120
					}
					fmt.Fprintf(&unsent, "scada,turbine=%d gearbox_oil_temp=%d %d\n", turbine, oil, at.UnixNano())
				}
			}
			if post(unsent.String()) {
				unsent.Reset()
			}
		}
	}()
}

func (s *site) growHeadquarters() (all []*machine) {
	for _, name := range []string{"hq2", "hq3"} {
		m := s.add(name, 0)
		s.start(m)
		s.ready(m)
		all = append(all, m)
	}
	return append(all, s.hq)
}

// saved returns the snapshot id of each alert that a machine shows as complete, and how many others it shows.
func (s *site) saved(m *machine) (snapshots map[string]string, others int) {
	alerts, err := m.api.Alerts(s.Context(), client.AlertSearch{})
	if snapshots = map[string]string{}; err != nil {
		return snapshots, 1
	}
	for _, a := range alerts {
		if a.State == api.Complete {
			snapshots[a.ID] = a.Snapshot
		}
	}
	return snapshots, len(alerts) - len(snapshots)
}

func TestHeadquartersIsRestoredAtItsStandbySite(t *testing.T) {
	t.Run("from a folder", func(t *testing.T) {
		loseSite(t, func(s *site) install.Source {
			signer := filepath.Join(t.TempDir(), "signer.pem")
			must.Do(os.WriteFile(signer, must.Get(os.ReadFile(trust.SignerFile(s.hq.Data))), 0o600))
			return install.Source{From: s.backUp(), Signer: signer}
		})
	})
	t.Run("from a bucket", func(t *testing.T) {
		file := peers.S3(t)
		loseSite(t, func(s *site) install.Source {
			path := install.SettingsFile(s.hq.Dir, trust.HQ)
			s.hq.stop()
			must.Do(os.WriteFile(path, fmt.Appendf(must.Get(os.ReadFile(path)), "backup = '%s'\n", file), 0o600))
			s.start(s.hq)
			s.ready(s.hq)
			s.awaitBackup()
			return install.Source{From: file, Before: time.Now()}
		}).awaitBackup()
	})
}

func (s *site) awaitBackup() {
	began := time.Now()
	s.eventually("health shows a new backup", func() bool {
		var at float64
		_, after, _ := strings.Cut(s.metrics(s.hq), "\nwindsnap_backup_timestamp_seconds ")
		_, err := fmt.Sscan(after, &at)
		return err == nil && at > float64(began.UnixMilli())/1e3
	})
}

func loseSite(t *testing.T, backUp func(*site) install.Source) *site {
	s := newSite(t)
	lost, standby := s.growHeadquarters(), s.machine("hq1", 0)
	var edges []*machine
	for _, name := range []string{"e1", "e2", "e3"} {
		m := s.machine(name, 1)
		m.Standby, edges = []string{standby.at(0)}, append(edges, m)
		must.Do(s.join(m, s.code(api.JoinCode{Farm: 1}), false))
	}
	var calm atomic.Bool
	s.overheat(edges[0], &calm)
	s.start(edges...)
	s.ready(edges...)
	addRule := func(limit int) {
		text := fmt.Sprintf("read gearbox oil temp | alert if above %d | clear below 90 for 1s | snapshot only gearbox oil temp", limit)
		must.Get(answerTo(s, func() (api.Rule, error) {
			return s.hq.api.AddRule(t.Context(), api.RuleRequest{Text: text, Confirm: true})
		}))
	}
	addRule(95)
	s.alertOf(1, time.Time{})
	source := backUp(s)
	addRule(100) // The backup lacks even this one's rule.
	last := s.alertOf(1, time.Now().Add(5*time.Second))
	s.eventually("an alert that the backup lacks is saved", func() bool { saved, _ := s.saved(edges[0]); return saved[last.ID] != "" })
	before, _ := s.saved(s.hq)
	for _, m := range lost {
		m.stop()
		must.Do(os.RemoveAll(m.Data))
	}

	s.hq = standby
	if _, _, err := install.Recover(t.Context(), standby.Machine, source); err != nil {
		t.Fatal(err)
	}
	s.start(standby)
	s.ready(standby)
	calm.Store(true)
	s.growHeadquarters()
	var after map[string]string
	defer func() { t.Logf("%d alerts were saved before the loss, and %d are now", len(before), len(after)) }()
	s.eventually("the farm has come", func() bool { after, _ = s.saved(standby); return after[last.ID] != "" })
	s.eventually("all the farm's alerts are complete", func() bool {
		atFarm, open := s.saved(edges[0])
		after, _ = s.saved(standby)
		return open == 0 && len(after) == len(atFarm)
	})
	for id, snapshot := range before {
		if after[id] != snapshot {
			t.Errorf("%s was in the snapshot %s, and is in %q", id, snapshot, after[id])
		}
	}
	s.eventually("the farm refuses the lost machines", func() bool {
		return !slices.ContainsFunc(lost, func(m *machine) bool {
			return edges[1].creds().Revoked(trust.Identity{Role: trust.HQ, Name: m.Name, Serial: last.Time.UTC().Unix()}) == nil
		})
	})
	return s
}
