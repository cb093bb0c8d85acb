package sim

import (
	"context"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/edge/ingest/ingesttest"
	edgelog "github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestTheFarmGetsWhatTheModelSays(t *testing.T) {
	const second = sample.Second
	for name, c := range map[string]struct {
		event   Event
		silence bool
		drift   sample.Time // How far farm time may be from true time.
	}{
		"overheat":        {event: Event{Type: Overheat}},
		"reboot":          {event: Event{Type: Reboot, For: 3 * second}, silence: true},
		"gap":             {event: Event{Type: Gap, Kind: "power"}},
		"silence":         {event: Event{Type: Silence, For: 4 * second}, silence: true},
		"outage":          {event: Event{Type: Outage}},
		"death":           {event: Event{Type: Death}},
		"hours off":       {event: Event{Type: Clock, Value: -3 * 3600, At: 1}},
		"step forwards":   {event: Event{Type: Clock, Value: 7200}},
		"step back":       {event: Event{Type: Clock, Value: -30}},
		"small step back": {event: Event{Type: Clock, Value: -1}, drift: second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				cat := Fleet(7, 1, 1, false)
				cat.Models[0].Kinds = []sample.KindID{0, 6, 44}
				site := ingesttest.NewFarm(t, cat).Serve(2)
				model, _ := New(7, cat)
				start, length := sample.Now()-45*second, 12*time.Second
				if c.event.Farm = 1; c.event.Type == Outage {
					length += 2 * time.Minute
				}
				if c.event.At != 0 {
					_ = model.Add(c.event)
				}
				var log []Record
				g, err := NewGateways(Options{
					Model: model, Farm: 1, Start: start, Record: func(r Record) { log = append(log, r) },
					Publish: client.PublishOptions{Edges: site.Addrs, Dial: site.Dial, Log: slog.New(slog.DiscardHandler)},
				})
				if err != nil {
					t.Fatal(err)
				}
				time.AfterFunc(2345*time.Millisecond, func() {
					if _, err := g.Add(c.event); (err != nil) != (c.event.At != 0) {
						t.Errorf("adding %+v: %v", c.event, err)
					}
				})
				ctx, cancel := context.WithTimeout(t.Context(), length)
				defer cancel()
				if err := g.Run(ctx); err != nil {
					t.Fatal(err)
				}

				turbine := model.Turbine(1, 1)
				for _, kind := range turbine.Kinds() {
					got := site.Points(1, kind, 0)
					want := turbine.Points(kind, 0, sample.Span{From: start, To: g.gateways[0].made})
					if len(got) != len(want) || len(want) < 450 {
						t.Fatalf("kind %d: %d samples, want %d", kind, len(got), len(want))
					}
					for i, p := range got {
						w := want[i]
						if p.Value != w.Value || p.Seq != w.Seq || p.Incarnation != w.Incarnation ||
							p.Time-p.Offset != turbine.SourceTime(w.Time) || max(p.Time-w.Time, w.Time-p.Time) > c.drift {
							t.Fatalf("kind %d: got %+v, want %+v", kind, p, w)
						}
					}
				}
				if slices.ContainsFunc(site.Entries(1)[1:], func(b edgelog.Entry) bool { return b.Before == records.SourceSilent }) != c.silence {
					t.Errorf("silence declared: %v", !c.silence)
				}
				has := func(typ string) bool {
					return slices.ContainsFunc(log, func(r Record) bool { return r.Type == typ })
				}
				if last := log[len(log)-1]; !has(Ready) || has(Sent) != (c.event.Type == Overheat) || last.WorstLag > 1.5 || last.DroppedBatches > 0 {
					t.Errorf("ready %v, sent %v, and in the end %+v", has(Ready), has(Sent), last)
				}
			})
		})
	}
}
