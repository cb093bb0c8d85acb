package assemble_test

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/snapshot/snapshottest"
)

// One farm has sealed with samples that are still on their way. The other has lost some that it had sent, so no cause is missing here.
func TestAStepThatDiffersDuringASilenceSaysNoMoreThanThat(t *testing.T) {
	var said [][]assemble.Missing
	for _, atTheFarm := range []sample.Span{snapshottest.Always, rel(-sample.Hour, 28*second)} {
		scope, s := sealed(t, "read gearbox oil temp | rolling mean 5s | warn if above 8", "gearbox oil temp", 0)
		scope.Alert.Seals = snapshottest.Seals(scope, atTheFarm, scope.Window.To)
		s[scope.Groups()[0].Place][0].Gaps = []records.Gap{{Span: rel(29*second, 30*second), Reason: records.SourceSilent, Open: true}}
		missing := assembled(t, scope, s).Missing
		if got := describe(missing); got != "seal_mismatch step1/t2 -30000..30000; source_silent 1+1 29000..30000" || !missing[1].Open {
			t.Errorf("missing %q", got)
		}
		said = append(said, missing)
	}
	if !slices.Equal(said[0], said[1]) {
		t.Errorf("the records differ: %+v", said)
	}
}
