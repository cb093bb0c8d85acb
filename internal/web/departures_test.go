package web_test

import (
	"encoding/binary"
	"fmt"
	"math"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/codec"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web"
	"github.com/windsnap/windsnap/internal/web/webtest"
)

// stepUp has some kinds give 500 from a time on.
func stepUp(p *records.Piece, kind *catalog.Kind, steps map[string]sample.Time) {
	for run := range sample.Runs(sent(kind)) {
		for row := range run.Count {
			if from, ok := steps[kind.Name]; ok && run.Start+sample.Time(row)*run.Step >= from {
				binary.LittleEndian.PutUint32(run.Values[4*row*run.Sensors:], math.Float32bits(500))
			}
		}
		p.Data = codec.Encode(run.Append(nil))
	}
}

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
		stepUp(p, &kinds[p.Group.Kind], steps)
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

// A change in a message that could not be read is reported later, with the time of that report.
func TestAValueThatWasUnsureMayHaveLeftEarlier(t *testing.T) {
	cat := catalog.Reference(1, 90)
	cat.Kinds[cat.Names().Find("stop command")[0].Kind].OnChange = true
	backend := webtest.NewBackend(cat)
	hq := webtest.Serve(t, backend, web.Options{})
	fill(backend, nil)
	a := sealed(t, backend, hq, "read gearbox oil temp | alert if above 95 | snapshot only gearbox oil temp, rotor speed, stop command")
	kinds := backend.Config().Catalog.Kinds
	fill(backend, func(p *records.Piece) error {
		kind := &kinds[p.Group.Kind]
		stepUp(p, kind, map[string]sample.Time{"rotor speed": a.Time - 5*sample.Second})
		if kind.OnChange {
			run := sample.Run{Kind: kind.ID, Sensors: 1, Count: 100, Incarnation: 3, Seq: firstSeq, Start: held.From + sample.Second, Step: sample.Second}
			for run.Values = make([]byte, 4*49); len(run.Values) < 4*run.Count; {
				run.Values = binary.LittleEndian.AppendUint32(run.Values, math.Float32bits(1))
			}
			p.Data = codec.Encode(run.Append(nil))
			p.Gaps = records.Caveats{{Count: 1, Span: sample.Span{From: a.Time - 9*sample.Second, To: a.Time - 1}, Unsure: records.MessageUnread}}.Notes()
		}
		return nil
	})
	got := ""
	for _, d := range must.Get(hq.Departures(t.Context(), a.ID().String())).Left {
		got += fmt.Sprintf("%d %t %s %.0f; ", d.Rank, d.Tied, kinds[d.Stream.Kind].Name, d.Inside)
	}
	equal(t, "the order", got, "1 true rotor speed -5; 1 true stop command -9; ")
}

func TestALargeSnapshotIsRankedATurbineAtATime(t *testing.T) {
	backend, hq := headquarters(t)
	fill(backend, nil)
	a := webtest.Storm(must.Get(hq.AddRule(t.Context(), api.RuleRequest{Text: "read gearbox oil temp | alert if above 95 | snapshot everything from whole farm", Confirm: true})), "s1", 1)[0]
	backend.Put(a)
	got := must.Get(hq.Departures(t.Context(), a.ID().String()))
	equal(t, "the turbine and its streams", fmt.Sprint(got.Turbine, got.Judged+got.Unjudged), fmt.Sprint(a.Key.Turbine, 1000))
}
