//go:build linux

package install_test

import (
	"os"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/cli/install"
	"github.com/windsnap/windsnap/internal/net/trust"
)

func TestWipingWarnsOfAnArchiveWithNoAuthorityBesideIt(t *testing.T) {
	s := newSite(t)
	s.hq.stop()
	if err := os.Remove(trust.SignerFile(s.hq.Data)); err != nil {
		t.Fatal(err)
	}
	if loss := must.Get(install.PlanWipe(s.hq.Dir, "")).Loss; !strings.Contains(loss, "every saved snapshot") {
		t.Errorf("the warning is %q", loss)
	}
}

func TestAWorkingMachineIsNotReplacedWhileAnotherIsDown(t *testing.T) {
	s := newSite(t)
	all := s.grow()
	code := s.code(api.JoinCode{HQ: true})
	all[2].stop()
	s.eventually("the others take changes", func() bool {
		_, err := s.hq.api.AddJoinCode(t.Context(), api.JoinCode{Farm: 2})
		return err == nil
	})
	s.refused(s.join(s.machine("hq2", 0), code, true), "hq3 does not answer")
	if err := s.join(s.machine("hq3", 0), code, true); err != nil {
		t.Errorf("replacing the one that is down: %v", err)
	}
}
