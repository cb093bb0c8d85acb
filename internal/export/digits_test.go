package export

import (
	"math"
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

func TestCSVKeepsEveryBitOfAStatusWord(t *testing.T) {
	cat := must.Get(catalog.InRows(strings.NewReader("name,component,count,unit,hz\nstatus word,control,1,,10\n"), 1, 1))
	kind := cat.InUse()[0]
	rule := snapshottest.Rule(t, cat, 1, "read status word | alert if above 1")
	scope := assemble.NewScope(&records.Alert{Farm: 1, Key: plan.Key{Turbine: 1, Kind: kind, Sensor: 1}, Severity: plan.Alert, Time: alertTime}, rule, cat)
	j := jobOf(scope, func(place assemble.Place, _ sample.Span) ([]records.Piece, error) {
		r := snapshottest.Run(cat, place, held)
		for row := range r.Count {
			le.PutUint32(r.Values[4*row:], math.Float32bits(1<<31))
		}
		return []records.Piece{snapshottest.Piece(place.Group, held, r)}, nil
	})
	f := unpack(t, j, Options{Format: CSV})
	check := func(want string) {
		t.Helper()
		if text := f.text("csv/farm1-turbine1-10Hz.csv"); !strings.HasSuffix(text, ","+want+"\n") {
			t.Errorf("want %s at the end of %s", want, text[len(text)-100:])
		}
		if r := f.verify(t); len(r.Problems) > 0 {
			t.Error(r)
		}
	}
	check("2.147483648e+09")

	// An export of version 2 has it rounded, and still verifies.
	f.remakeCSV(2)
	check("2.1474836e+09")
}
