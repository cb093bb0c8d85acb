//go:build linux

package install_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/base/settings"
	"github.com/windsnap/windsnap/internal/cli/install"
	"github.com/windsnap/windsnap/internal/hq"
	"github.com/windsnap/windsnap/internal/hq/archive"
)

func TestADamagedLoneHeadquartersGivesAdviceThatWorks(t *testing.T) {
	for _, pattern := range []string{"ledger/log", "index/MANIFEST-*"} {
		t.Run(filepath.Dir(pattern), func(t *testing.T) {
			s := newSite(t)
			s.noted(s.hq, "hq1")
			backup, folder := s.backUp(), filepath.Join(s.hq.Data, "archive")
			s.hq.stop()
			for _, path := range must.Get(filepath.Glob(filepath.Join(folder, pattern))) {
				data := must.Get(os.ReadFile(path))
				data[30] ^= 255
				must.Do(os.WriteFile(path, data, 0o600))
			}
			s.refused(hq.Run(t.Context(), settings.HQ{Node: must.Get(install.Find(s.hq.Dir)).Node}), "restore headquarters from a backup")

			s.empty(s.hq)
			must.Get(archive.Restore(t.Context(), vfs.Default, backup, folder))
			s.start(s.hq)
			s.hasCatalogue(s.hq)
		})
	}
}

func TestTheDoctorFindsAMachineThatHasMoved(t *testing.T) {
	s := newSite(t)
	moved := s.grow()[2]
	moved.stop()
	file, from, to := filepath.Join(moved.Dir, "hq.toml"), []byte(":9400"), []byte(":9500")
	text := bytes.ReplaceAll(must.Get(os.ReadFile(file)), append([]byte(moved.Address), from...), append([]byte(moved.Address), to...))
	text = bytes.ReplaceAll(text, append([]byte(`"`), from...), append([]byte(`"`), to...))
	must.Do(os.WriteFile(file, text, 0o600))
	s.start(moved)
	s.ready(moved)
	s.noted(s.hq, string(to))
	if said := s.diagnose(s.hq); strings.Contains(said, moved.at(0)) {
		t.Errorf("the doctor says: %s", said)
	}
}

func TestTheDoctorWaitsForAServiceThatIsStarting(t *testing.T) {
	s := newSite(t)
	s.hq.stop()
	said := make(chan string)
	go func() { said <- s.diagnose(s.hq) }()
	began := time.Now()
	time.Sleep(100 * time.Millisecond)
	s.start(s.hq)
	// On a busy computer the start may take longer than it waits.
	if found := <-said; (strings.Contains(found, "not running") || strings.Contains(found, "FAIL ports")) && time.Since(began) < install.StartsWithin {
		t.Errorf("the doctor says: %s", found)
	}
}

func TestChangesThatARestoreLostDoNotFailTheDoctor(t *testing.T) {
	s := newSite(t)
	edge := s.add("e1", 1)
	s.start(edge)
	s.ready(edge)
	backup := s.backUp()
	must.Get(answerTo(s, func() (api.Rule, error) {
		return s.hq.api.AddRule(t.Context(), api.RuleRequest{Text: "read power | alert if above 9000", Confirm: true})
	}))
	s.eventually("the farm has the rule", func() bool { rules, _ := edge.api.Rules(t.Context()); return len(rules) == 1 })
	s.empty(s.hq)
	s.restore(backup)
	var found string
	s.eventually("the doctor tells of it", func() bool { found = s.diagnose(s.hq); return strings.Contains(found, "make the later changes again") })
	if !strings.Contains(found, "warn machines headquarters, hq1: farm 1 had version") {
		t.Errorf("the doctor says: %s", found)
	}
}
