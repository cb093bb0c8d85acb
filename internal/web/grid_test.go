package web_test

import (
	"encoding/binary"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/snapshot/snapshottest"
	"github.com/windsnap/windsnap/internal/web"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

func firstGridRow(t *testing.T, site *webtest.Site, at sample.Time) api.GridTurbine {
	return must.Get(get[api.GridReport](t, site, fmt.Sprint("/grid-report?format=json&at=", api.Time(at)))).Farms[0].Turbines[0]
}

// raiseAt gives the first turbine an alert of a new rule, in a snapshot of its own.
func raiseAt(t *testing.T, backend *webtest.Backend, site *webtest.Site, text string, at sample.Time) {
	rule := must.Get(site.AddRule(t.Context(), api.RuleRequest{Text: text, Confirm: true}))
	a := webtest.Storm(rule, fmt.Sprint("s", rule.ID), 1)[0]
	a.Key, a.Time = plan.Key{Turbine: 1}, at
	backend.Put(a)
}

func TestAGridReportJoinsSnapshots(t *testing.T) {
	backend, site := shaped(t, func(_ int, name string, _ int, at float64) float64 {
		if name == "grid voltage" && at >= 18 && at < 19 {
			return 350
		}
		return 700
	})
	raiseAt(t, backend, site, "read grid voltages | group by turbine | alert if below 600", webtest.Epoch-15*sample.Second)
	equal(t, "the unsaved time is noted", strings.Contains(fmt.Sprint(firstGridRow(t, site, webtest.Epoch).Notes), "from +15.00 to +30.00 s"), true)
	raiseAt(t, backend, site, "read grid voltages | group by turbine | alert if below 500", webtest.Epoch+20*sample.Second)
	row := firstGridRow(t, site, webtest.Epoch)
	equal(t, "the row", fmt.Sprint(row.Dips, " ", row.Outcome, row.Notes), "1 kept producing[]")
}

func TestAGridReportReadsEveryPhaseAndNothingElse(t *testing.T) {
	cat := catalog.Reference(1, 1)
	for i := range cat.Kinds {
		k := &cat.Kinds[i]
		if to, ok := map[string][2]string{"gearbox oil temp": {"voltage L2", "V"}, "nacelle temp": {"grid voltage unbalance", "%"}}[k.Name]; ok {
			k.Name, k.Unit = to[0], to[1]
		}
	}
	backend := webtest.NewBackend(cat)
	backend.With(func(s *webtest.State) {
		s.Pieces = func(place assemble.Place, span sample.Span) ([]records.Piece, error) {
			run := snapshottest.Run(cat, place, span)
			for cell := range run.Count * run.Sensors {
				v, at := float32(700), (run.Time(cell/run.Sensors)-webtest.Epoch)/sample.Second
				if name := cat.Kinds[place.Kind].Name; name == "voltage L2" && at == 2 || name == "grid voltage unbalance" && at > 5 && at%2 == 0 {
					v = 350
				}
				binary.LittleEndian.PutUint32(run.Values[4*cell:], math.Float32bits(v))
			}
			return []records.Piece{snapshottest.Piece(place.Group, span, run)}, nil
		}
	})
	site := webtest.Serve(t, backend, web.Options{})
	raiseAt(t, backend, site, "read grid voltage | group by turbine | alert if below 600", webtest.Epoch)
	equal(t, "known with a phase unsaved", firstGridRow(t, site, webtest.Epoch).HasVoltage, false)
	raiseAt(t, backend, site, "read voltage L2 | group by turbine | alert if below 100", webtest.Epoch+2*sample.Second)
	equal(t, "dips", firstGridRow(t, site, webtest.Epoch).Dips, 1)
}
