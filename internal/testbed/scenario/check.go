package scenario

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/record"
	"github.com/windsnap/windsnap/internal/testbed/sim"
	"github.com/windsnap/windsnap/internal/testbed/story"
)

// Check checks a run that has been played, while its cluster is still up. It puts the
// violations in the record, and returns how many saved samples it compared with those sent.
func (r *Run) Check(ctx context.Context) (samples int64, err error) {
	ctx = r.Context(ctx)
	rec := r.Record
	model, err := rec.Model()
	if err != nil {
		return 0, err
	}
	rec.Violations = append(unscripted(rec), changedIDs(rec)...)
	for id := range rec.Snapshots {
		n, wrong, err := r.compare(ctx, model, id)
		if err != nil {
			return 0, fmt.Errorf("download snapshot %s: %w", id, err)
		}
		samples, rec.Violations = samples+n, append(rec.Violations, wrong...)
	}
	rec.Checked = true
	return samples, rec.Save(r.Layout.Dir)
}

// unscripted lists where the alerts, and how they ended, differ from the story's.
func unscripted(rec *record.Run) (wrong []string) {
	cat, due := rec.Story.Catalog(), slices.Clone(rec.Story.Alerts)
	names := map[int]string{}
	for _, rule := range rec.Rules {
		names[rule.ID] = rule.Name
	}
	for _, a := range rec.Alerts() {
		got := story.Alert{Rule: names[a.Rule], Farm: a.Farm, Turbine: a.Turbine, Sensor: a.Sensor, At: sample.Time(a.Time) - sample.At(rec.Origin)}
		if a.Sensor > 0 {
			got.Kind = cat.Kinds[a.Kind].Name
		}
		outcome := story.Either
		if i := slices.IndexFunc(due, func(d story.Alert) bool { return d.Is(got) }); i >= 0 {
			outcome = due[i].Outcome
			due = slices.Delete(due, i, i+1)
		} else if !rec.Story.Open {
			wrong = append(wrong, fmt.Sprintf("alert %s is not in the story: %+v", a.ID, got))
		}
		complete, partial := !a.Complete.IsZero(), a.Complete.IsZero() && !a.Partial.IsZero()
		if right := complete && outcome != story.Partial || partial && outcome != story.Complete; !right {
			wrong = append(wrong, fmt.Sprintf("alert %s of the rule %q must not end as %s", a.ID, got.Rule, a.State))
		}
	}
	for _, a := range due {
		wrong = append(wrong, fmt.Sprintf("an alert of the story was not raised: %+v", a))
	}
	return wrong
}

func changedIDs(rec *record.Run) (wrong []string) {
	ids := map[string]string{}
	for _, s := range rec.Feed {
		if id := ids[s.Alert.ID]; id != "" && s.Alert.Snapshot != "" && id != s.Alert.Snapshot {
			wrong = append(wrong, fmt.Sprintf("alert %s has the snapshot ids %s and %s", s.Alert.ID, id, s.Alert.Snapshot))
		}
		if s.Alert.Snapshot != "" {
			ids[s.Alert.ID] = s.Alert.Snapshot
		}
	}
	return wrong
}

// compare checks a snapshot's raw samples against the generators', and that each one due is there or listed as missing.
func (r *Run) compare(ctx context.Context, model *sim.Model, id string) (samples int64, wrong []string, err error) {
	download, err := r.HQ.Download(ctx, client.SampleRequest{Snapshot: id})
	if err != nil {
		return 0, nil, err
	}
	defer download.Close()
	counts := map[[3]int]int{}
	var values []byte
	err = download.Read(func(farm, turbine int, run *api.Run) error {
		t := model.Turbine(farm, turbine)
		start := t.TimeOf(run.Kind, run.Incarnation, run.Seq)
		values = t.AppendValues(values[:0], run.Kind, start, run.Count)
		if !bytes.Equal(values, run.Values) || t.SourceTime(start) != run.Start-run.Offset {
			wrong = append(wrong, fmt.Sprintf("snapshot %s: farm %d turbine %d kind %d differs from what was sent at %v", id, farm, turbine, run.Kind, start.UTC()))
		}
		samples += int64(run.Count * run.Sensors)
		counts[[3]int{farm, turbine, int(run.Kind)}] += run.Count
		return nil
	}, func(*api.Sample) error { return nil })

	snapshot, due := download.Manifest.Snapshot, map[[3]int]sample.Spans{}
	span := func(s api.Span) sample.Span {
		return sample.Span{From: sample.Time(s.After), To: sample.Time(s.Through)}
	}
	for _, p := range snapshot.Raw {
		for _, turbine := range p.Turbines {
			for _, kind := range p.Kinds {
				due[[3]int{p.Farm, turbine, kind}] = due[[3]int{p.Farm, turbine, kind}].Add(span(p.Span))
			}
		}
	}
	for _, m := range snapshot.Missing {
		if m.Stream.Step == 0 {
			delete(due, [3]int{m.Stream.Farm, m.Stream.Turbine, m.Stream.Kind})
		}
	}
	for group, spans := range due {
		rows := 0
		for _, s := range spans {
			for run := range model.Turbine(group[0], group[1]).Layout(sample.KindID(group[2]), s) {
				rows += run.Count
			}
		}
		if rows != counts[group] {
			wrong = append(wrong, fmt.Sprintf("snapshot %s: farm, turbine and kind %v has %d rows of %d", id, group, counts[group], rows))
		}
	}
	return samples, wrong, err
}
