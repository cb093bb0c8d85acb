package assemble

import (
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A change that is stamped 80 s comes at 120 s. A stream that begins at 100 s has it first, with that stamp.
func TestTheMarkOfALateChangeReachesBackToItsOwnTime(t *testing.T) {
	const s = sample.Second
	p := &Picture{Scope: new(Scope), groups: make([]Group, 1)}
	p.Catalog = &catalog.Catalog{Kinds: []catalog.Kind{{OnChange: true}}}
	p.groups[0].Span = sample.Span{From: 100 * s, To: 160 * s}
	late := records.Caveat{Count: 1, Span: sample.Span{From: 100 * s, To: 120 * s}, Timing: records.Unverified, Lag: 40 * s}
	if p.takeCaveats(0, &Sheet{Caveats: []Caveat{{Caveat: late}}}); !p.Caveats[0].Span.Has(80 * s) {
		t.Errorf("it is marked in %v", p.Caveats[0].Span)
	}
}
