package course

import (
	"reflect"
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestATurnIsReadAgainWhereItsInputCameLateOrWasAway(t *testing.T) {
	cond := &lang.Check("read nacelle temp | record if above 70 | at most every 1 min", catalog.Reference(1, 2), nil).Plan.Condition
	span := func(from, to sample.Time) sample.Span { return sample.Span{From: from * second, To: to * second} }
	read := scan{}.with(span(100, 900), sample.Spans{span(700, 710)}, cond, 1000*second)
	var late LateInput
	late.Note(&state.State{LateAt: 7, Late: []state.Late{{Index: 6, Turbine: 1, Span: span(200, 210)}, {Index: 7, Turbine: 2, Span: span(400, 410)}}})
	late.Note(&state.State{LateAt: 7}) // The ledger has forgotten them.

	want := sample.Spans{span(100, 900)}.Minus(sample.Spans{{From: 200*second - 1, To: 210*second + cond.WarmUp()}})
	if read = read.updated(late.take(), state.Slot{Turbine: 1}, cond, 1001*second); !reflect.DeepEqual(read.unmet, want) {
		t.Errorf("at once, %v is unmet, want %v", read.unmet, want)
	}
	want = want.Minus(sample.Spans{{From: 700 * second, To: 710*second + cond.WarmUp()}})
	if read = read.updated(late.take(), state.Slot{Turbine: 1}, cond, 1000*second+soonest); !reflect.DeepEqual(read.unmet, want) {
		t.Errorf("after a pause, %v is unmet, want %v", read.unmet, want)
	}
}
