package doctor

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/api"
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
