package source

import (
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestARetiredSwitchIsNotCalledSilentSinceItWasLastRestated(t *testing.T) {
	const restated, retired = 100 * sample.Second, 100*sample.Second + 900*sample.Millisecond
	cat := catalog.Reference(1, 1)
	cat.Kinds[0].OnChange, cat.Kinds[0].Count, cat.Kinds[0].Retired = true, 1, make([]string, 1)
	s := &Stages{host: new(host)}
	s.table.Store(&route.Table{Farm: 1, Catalog: cat, Imports: []state.Import{{At: retired, Members: map[sample.KindID]int{0: 2}}}})
	piece := &records.Piece{Group: sample.Group{Turbine: 1}, Span: sample.Span{From: sample.Minute, To: 2 * sample.Minute}}
	if s.noteCounts(piece); len(piece.Gaps) != 1 || piece.Gaps[0].Unknown.Span.From > restated {
		t.Errorf("its notes are %+v", piece.Gaps)
	}
}
