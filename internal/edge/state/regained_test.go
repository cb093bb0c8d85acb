package state

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestACutAsksAfreshForThePastOfASetThatHasSensorsBack(t *testing.T) {
	cat, a := catalog.Reference(1, 2), applier{State: &State{Farm: 1}}
	was := Import{At: sample.Minute, Members: map[sample.KindID]int{0: cat.Kinds[0].Count - 1, 1: cat.Kinds[1].Count + 1}}
	was.Regained = a.regained(&was, cat)
	a.Imports = []Import{was}
	got := a.regainedIn([]plan.Part{{Turbines: []int{1, 2}, Kinds: []sample.KindID{0, 1, 2}, Span: sample.Span{To: sample.Hour}}})
	if len(got) != 1 || !slices.Equal(got[0].Kinds, []sample.KindID{0}) || len(got[0].Turbines) != 2 || got[0].Span.To != was.At+1 {
		t.Errorf("it asks afresh for %+v", got)
	}
}
