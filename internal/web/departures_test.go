package web_test

import (
	"encoding/binary"
	"fmt"
	"math"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/codec"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

func TestWhatMovedFirst(t *testing.T) {
	backend, hq := headquarters(t)
	fill(backend, nil)
	a := sealed(t, backend, hq, "read gearbox oil temp | alert if above 95 | snapshot only gearbox oil temp, rotor speed, power")
	path := fmt.Sprintf("/alerts/%s/departures", a.ID())
	calm := must.Get(hq.Departures(t.Context(), a.ID().String()))
	equal(t, "a calm snapshot", fmt.Sprint(calm.Judged, calm.Unjudged, len(calm.Left)), "9 0 0")

	kinds := backend.Config().Catalog.Kinds
	steps := map[string]sample.Time{"rotor speed": a.Time - 5*sample.Second, "power": a.Time - 4*sample.Second}
	fill(backend, func(p *records.Piece) error {
		kind := &kinds[p.Group.Kind]
		for run := range sample.Runs(sent(kind)) {
			for row := range run.Count {
				if from, ok := steps[kind.Name]; ok && run.Start+sample.Time(row)*run.Step >= from {
					binary.LittleEndian.PutUint32(run.Values[4*row*run.Sensors:], math.Float32bits(500))
				}
			}
			p.Data = codec.Encode(run.Append(nil))
		}
		return nil
	})
	for query, want := range map[string]string{
		"":               "1 false rotor speed -5 1..2.5 500; 2 false power -4 1..2.5 500; ",
		"?clock_error=2": "1 true rotor speed -5 1..2.5 500; 1 true power -4 1..2.5 500; ",
	} {
		got := ""
		for _, d := range must.Get(get[api.Departures](t, hq, path+query)).Left {
			got += fmt.Sprintf("%d %t %s %.0f %g..%g %g; ", d.Rank, d.Tied, kinds[d.Stream.Kind].Name, d.At, d.Low, d.High, d.Furthest)
		}
		equal(t, "with "+query, got, want)
	}
	for _, query := range []string{"?clock_error=-1", "?farm=1", "?turbine=77"} {
		if _, err := get[api.Departures](t, hq, path+query); err == nil {
			t.Errorf("%s was answered", query)
		}
	}
}

func TestALargeSnapshotIsRankedATurbineAtATime(t *testing.T) {
	backend, hq := headquarters(t)
	fill(backend, nil)
	a := webtest.Storm(must.Get(hq.AddRule(t.Context(), api.RuleRequest{Text: "read gearbox oil temp | alert if above 95 | snapshot everything from whole farm", Confirm: true})), "s1", 1)[0]
	backend.Put(a)
	got := must.Get(hq.Departures(t.Context(), a.ID().String()))
	equal(t, "the turbine and its streams", fmt.Sprint(got.Turbine, got.Judged+got.Unjudged), fmt.Sprint(a.Key.Turbine, 1000))
}
