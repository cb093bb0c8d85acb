//go:build linux

package install_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/net/trust"
)

// byHand restarts headquarters' machines as if they had been set up by hand: their certificates have no serial, and their settings list them all.
func (s *site) byHand(all []*machine) {
	authority := must.Get(trust.LoadAuthority(s.hq.Data))
	for _, m := range all {
		m.stop()
		must.Do(must.Get(authority.Issue(trust.Identity{Role: trust.HQ, Name: m.Name}, m.Address)).Save(m.Data))
		must.Do(os.RemoveAll(filepath.Join(m.Data, "credentials", "fellows.json")))
		text := fmt.Sprintf("name = %q\ndata = %q\nlisten = %q\nweb = %q\n[peers]\n", m.Name, m.Data, m.at(0), m.at(1))
		for _, peer := range all {
			text += fmt.Sprintf("%s = %q\n", peer.Name, peer.at(0))
		}
		must.Do(os.WriteFile(filepath.Join(m.Dir, "hq.toml"), []byte(text), 0o600))
	}
	s.start(all...)
}

func TestAHeadquartersSetUpByHandDoesNotStartEmpty(t *testing.T) {
	for _, count := range []int{1, 3} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			s := newSite(t)
			all := []*machine{s.hq}
			if count > 1 {
				all = s.grow()
			}
			backup := s.backUp()
			s.byHand(all)
			for _, m := range all {
				s.noted(m, "hq1")
			}
			for _, m := range all {
				s.empty(m)
			}
			s.start(all...)
			s.eventually("it says that its data has gone", func() bool {
				_, err := s.hq.api.Fleet(t.Context())
				return err != nil && strings.Contains(err.Error(), "has no copy of its group's data")
			})

			for _, m := range all {
				s.empty(m)
			}
			must.Get(archive.Restore(t.Context(), vfs.Default, backup, filepath.Join(all[count-1].Data, "archive")))
			s.start(all...)
			for _, m := range all {
				s.hasCatalogue(m)
			}
		})
	}
}
