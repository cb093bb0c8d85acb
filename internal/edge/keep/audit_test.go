package keep

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

func TestEntriesThatNoAuditComesForTakeBoundedMemoryAndAreStillReported(t *testing.T) {
	const beyond = 1000
	var a audit
	for i := range sample.Time(mostOpen + beyond) {
		a.add(&held{turbine: 1, kinds: sample.KindsOf(1), span: sample.Span{From: i * sample.Second, To: (i + 1) * sample.Second}, safe: true})
	}
	if len(a.open) != mostOpen || len(a.unaudited) != 1 || a.unaudited[0].Span != (sample.Span{To: beyond * sample.Second}) {
		t.Errorf("%d entries wait, and the rest are %+v", len(a.open), a.unaudited)
	}
}
