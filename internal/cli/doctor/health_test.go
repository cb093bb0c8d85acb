package doctor

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/net/trust"
)

func TestAHeadquartersOfTwoFails(t *testing.T) {
	for machines := 1; machines <= 3; machines++ {
		failed := false
		d := doctor{Options: Options{Report: func(f Finding) { failed = failed || f.Level == Failure }}}
		d.fleet = &api.Fleet{HQ: slices.Repeat([]api.Machine{{State: "live"}}, machines)}
		if d.health(); failed != (machines == 2) {
			t.Errorf("with %d machines, it fails: %v", machines, failed)
		}
	}
}

func TestOneOfTwoLinksDownIsAWarning(t *testing.T) {
	for _, up := range []bool{true, false} {
		warned := false
		d := doctor{Options: Options{Report: func(f Finding) { warned = warned || f.Level == Warning }}}
		if d.link(&api.Farm{LinkUp: true, Links: []api.FarmLink{{Name: "far", Up: true}, {Name: "near", Up: up}}}); warned == up {
			t.Errorf("with the second link up: %v, it warns: %v", up, warned)
		}
	}
}

func TestALoneHeadquartersWithNoBackupIsAWarning(t *testing.T) {
	for _, c := range []struct {
		machines int
		backedUp api.Time
		warns    bool
	}{{1, 0, true}, {1, 1, false}, {3, 0, false}} {
		warned := false
		d := doctor{Options: Options{Report: func(f Finding) { warned = warned || f.Level == Warning && strings.Contains(fmt.Sprint(f), "only copy") }}}
		d.machine.Role, d.fleet = trust.HQ, &api.Fleet{HQ: slices.Repeat([]api.Machine{{State: "live"}}, c.machines), BackedUp: c.backedUp}
		if d.health(); warned != c.warns {
			t.Errorf("%+v: it warns: %v", c, warned)
		}
	}
}

func TestHeadroomIsJudged(t *testing.T) {
	for _, c := range []struct {
		farm  api.Farm
		level Level
		says  string
	}{
		{api.Farm{Headroom: &api.Headroom{Words: "no room"}}, Warning, "no room"},
		{api.Farm{Behind: &api.Behind{Seconds: 30, CaughtUpAt: api.Time(90 * time.Second)}}, Warning, "caught up in 1m30s"},
		{api.Farm{Behind: &api.Behind{Seconds: 30, IsLosing: true}}, Failure, "not catching up"},
	} {
		var got Finding
		d := doctor{Options: Options{Report: func(f Finding) { got = f }}}
		d.fleet = &api.Fleet{}
		if d.headroom(&c.farm); got.Level != c.level || !strings.Contains(fmt.Sprint(got), c.says) {
			t.Errorf("it finds %v, want %s: %s", got, c.level, c.says)
		}
	}
}

func TestAStoppedUpgradeIsAWarning(t *testing.T) {
	for news, want := range map[string]bool{"The upgrade to 0.7.0 is in stage 1 of 2.": false, "The upgrade to 0.7.0 has stopped in stage 1 of 2.": true} {
		warned := false
		d := doctor{Options: Options{Report: func(f Finding) { warned = warned || f.Level == Warning }}, fleet: &api.Fleet{Upgrade: news}}
		if d.health(); warned != want {
			t.Errorf("%q warns: %v", news, warned)
		}
	}
}
