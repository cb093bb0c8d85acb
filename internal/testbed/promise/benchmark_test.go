package promise_test

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/promise"
	"github.com/windsnap/windsnap/internal/testbed/record"
	"github.com/windsnap/windsnap/internal/testbed/sim"
	"github.com/windsnap/windsnap/internal/testbed/story"
)

// BenchmarkWholeFarm checks the largest story against made-up answers that are all right, so
// it leaves out the time that headquarters takes to give them.
func BenchmarkWholeFarm(b *testing.B) {
	rec, err := record.New("whole-farm", story.Options{Seed: 1})
	must(b, err)
	origin := time.Unix(1_800_000_000, 0)
	rec.Schedule(origin.Add(-45*time.Second), origin)
	rec.Ended = origin.Add(4 * time.Minute)
	model, err := rec.Model()
	must(b, err)
	ids, kinds := map[string]int{}, map[string]sample.KindID{}
	for i, r := range rec.Story.Rules {
		ids[r.Name] = i + 1
		rec.Rules = append(rec.Rules, record.Rule{Rule: api.Rule{ID: i + 1, Name: r.Name, Text: r.Text}, InForce: rec.Start})
	}
	everything := api.Part{Farm: 1}
	for _, k := range model.Catalog().Kinds {
		kinds[k.Name], everything.Kinds = k.ID, append(everything.Kinds, int(k.ID))
	}
	for _, t := range model.Catalog().Farms[0].Turbines {
		everything.Turbines = append(everything.Turbines, t.ID)
	}

	f := forgery{&tape{Run: rec, Pictures: map[string]*api.Picture{}, Downloads: map[string][]byte{}}, b}
	var union sample.Span
	for i, due := range rec.Story.Alerts {
		at := sample.At(origin) + due.At
		points := model.Turbine(1, due.Turbine).Points(kinds[due.Kind], due.Sensor-1, sample.Span{From: at - 1, To: at + due.Within})
		low := points[slices.IndexFunc(points, func(p sample.Point) bool { return p.Value < 620 })]
		a := api.Alert{
			ID: strconv.Itoa(i), Farm: 1, Key: api.Key{Turbine: due.Turbine, Kind: int(kinds[due.Kind]), Sensor: due.Sensor}, Rule: ids[due.Rule],
			Severity: "critical", Value: api.Float(low.Value), Time: api.Time(low.Time), Snapshot: "storm", State: api.Collecting,
		}
		for _, farm := range []int{1, 0} {
			rec.Feed = append(rec.Feed, record.Sighting{Node: strconv.Itoa(farm), Farm: farm, At: low.Time.UTC(), Event: api.Event{Alert: a}})
		}
		a.State, a.Revision = api.Complete, 1
		rec.Feed = append(rec.Feed, record.Sighting{Node: "0", At: rec.Ended, Event: api.Event{Alert: a}})
		window := sample.Span{From: low.Time - 30*second - 1, To: low.Time + 30*second}
		union, everything.Span = union.Hull(window), api.Span{After: api.Time(window.From), Through: api.Time(window.To)}
		f.List = append(f.List, a)
		f.Pictures[revisionOf(a.ID, 0)] = &api.Picture{
			Alert: a, Contents: api.Contents{Window: everything.Span, Raw: []api.Part{everything}}, Revisions: []api.Revision{{Revision: 1, State: api.Complete}},
		}
	}
	tables := func(t *sim.Turbine) (all []table) {
		for _, kind := range t.Kinds() {
			for run := range sample.Runs(t.AppendRuns(nil, kind, union)) {
				all = append(all, table{1, t.ID, *run})
			}
		}
		return all
	}
	snapshot, byTurbine := samples{Manifest: api.Manifest{Snapshot: &api.Snapshot{ID: "storm", State: api.Complete, Members: f.List}}}, map[int][]table{}
	for _, id := range everything.Turbines {
		byTurbine[id] = tables(model.Turbine(1, id))
		snapshot.raw = append(snapshot.raw, byTurbine[id]...)
	}
	f.Downloads[revisionOf("storm", 0)] = f.encode(&snapshot)
	f.makeUp = func(alert string) []byte {
		p := f.Pictures[revisionOf(alert, 0)]
		return f.encode(&samples{Manifest: api.Manifest{Picture: p}, raw: byTurbine[p.Alert.Turbine]})
	}

	for b.Loop() {
		report, err := promise.Check(b.Context(), rec, &promise.Progress{}, f.tape)
		must(b, err)
		if len(report.Violations) > 0 {
			b.Fatal(len(report.Violations), report.Violations[0])
		}
		b.ReportMetric(float64(report.Raw), "samples")
		b.ReportMetric(float64(report.Expected), "alerts")
	}
}
