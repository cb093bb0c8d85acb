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
