package source_test

import (
	"context"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// whileFirstEdgeIsOut has the nacelle report 1 on all edges, and then leaves its lane to b and c.
func (f *farm) whileFirstEdgeIsOut(rule string) {
	f.reportOnChange()
	f.SetRule(rule)
	f.route(edges...)
	f.runUntil(5)
	f.change(f.at(5), 1)
	f.runUntil(30)
	f.Evict("a")
	f.route(edges...)
	f.runUntil(50)
}

// readmit gives an edge its lanes back. Only some edges hear of that.
func (f *farm) readmit(edge string, hearing ...string) {
	var change *state.ViewChange
	f.Read(func(s *state.State) { change = edgetest.NextView(s, edge, edgetest.Live(edge)) })
	f.Apply(state.Command{View: change})
	f.route(hearing...)
}

var withAndWithoutReader = []string{"read nacelle temp | alert if above 70", "read gearbox oil temp | alert if above 70"}

func TestAChangeJustBeforeItsLaneMovesStaysInForce(t *testing.T) {
	for _, rule := range withAndWithoutReader {
		for before := 100 * time.Millisecond; before < 4*time.Second; before += 600 * time.Millisecond {
			story(t, func(f *farm) {
				f.whileFirstEdgeIsOut(rule)
				f.change(sample.Now(), 2)
				time.Sleep(before)
				f.readmit("a", edges...)
				for s := sample.Time(60); s < 130; s += 5 {
					f.runUntil(s + 3)
					f.wantValue(s, 2)
				}
			})
		}
	}
}

func TestAChangeThatWentToTheWrongEdgeIsListedForAsLongAsItWasMissed(t *testing.T) {
	for _, rule := range withAndWithoutReader {
		story(t, func(f *farm) {
			f.whileFirstEdgeIsOut(rule)
			f.readmit("a", "a")
			f.runUntil(80)
			f.change(sample.Now(), 2)
			f.runUntil(90)
			if _, err := f.stages["a"].Fetch(context.Background(), nacelle, f.span(80, 87), false, 0); err != nil {
				t.Fatal(err)
			}
			f.route("b", "c")
			f.runUntil(95)
			if late, _ := f.late(); !late.Covers(f.span(80, 87)) {
				t.Errorf("the ledger lists %v as late", late)
			}
			for s := sample.Time(85); s < 150; s += 5 {
				f.runUntil(max(95, s+3))
				f.wantValue(s, 2)
			}
		})
	}
}
