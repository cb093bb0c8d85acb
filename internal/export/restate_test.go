package export

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/snapshot/snapshottest"
)

// A gateway of the batch protocol may send only changes. Headquarters then lists each long
// pause, whether or not it has samples beyond the window, and Verify finds no other.
func TestASensorThatIsNeverRestated(t *testing.T) {
	cat := must.Get(catalog.InRows(strings.NewReader(sensors), 1, 2))
	rule := snapshottest.Rule(t, cat, 1, "read oil temp | alert if above 5 | snapshot only door")
	scope := assemble.NewScope(&records.Alert{Farm: 1, Rule: 1, Version: 1, Key: plan.Key{Turbine: 1, Kind: oil}, Severity: plan.Alert, Time: alertTime}, rule, cat)
	random, states := rand.New(rand.NewPCG(1, 2)), map[bool]int{}
	for round := range 300 {
		stored, longest := []sample.Span{held, scope.Window}[round%2], []int64{6, 7, 9, 40, 200}[round%5]
		var changes []sample.Run
		var pause sample.Time // The longest in the window.
		for at := held.From; at < held.To; {
			last := at
			// Whole seconds, or a nanosecond more, meet the limit exactly.
			at = max(last+1, (last/sample.Second+1+sample.Time(random.Int64N(longest)))*sample.Second+sample.Time(random.Int64N(2)))
			if pause = max(pause, scope.Window.Clip(sample.Span{From: last, To: at - 1}).Len()); stored.Has(at) {
				changes = append(changes, sample.Run{Kind: door, Sensors: 1, Count: 1, Incarnation: 1, Seq: uint64(len(changes)), Start: at, Values: make([]byte, 4)})
			}
		}
		j := jobOf(scope, func(place assemble.Place, _ sample.Span) ([]records.Piece, error) {
			if place.Kind == door {
				return []records.Piece{snapshottest.Piece(place.Group, stored, changes...)}, nil
			}
			return []records.Piece{snapshottest.Piece(place.Group, held, sent(cat, place.Kind)...)}, nil
		})
		complete := j.Picture.Complete()
		if states[complete]++; complete != (pause <= assemble.RestateWithin) {
			t.Errorf("round %d: the longest pause is %v s, and it lacks %+v", round, pause.Seconds(), j.Picture.Missing)
		}
		if r := unpack(t, j, Options{Format: Formats()[round/10%len(Formats())]}).verify(t); len(r.Problems) > 0 {
			t.Errorf("round %d lacks %+v:\n%s", round, j.Picture.Missing, r)
		}
	}
	if states[true] < 30 || states[false] < 30 {
		t.Errorf("complete or not: %v", states)
	}
}
