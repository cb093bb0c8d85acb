package scenario

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/launch"
	"github.com/windsnap/windsnap/internal/testbed/record"
	"github.com/windsnap/windsnap/internal/testbed/sim"
	"github.com/windsnap/windsnap/internal/testbed/story"
)

const (
	// UsualOvertime is the five minutes that are promised, and as long again for a partial record to fill.
	UsualOvertime = 10 * time.Minute
	// afterword is how long it waits for the farm's feed to show what headquarters has saved.
	afterword = 2 * time.Second
	// picturesKept is how many pictures of a class go into the record.
	picturesKept = 200
	// openKept is how many of those may be of alerts that the run has not waited for. Each takes headquarters a survey of its snapshot.
	openKept = 3
)

// watched returns the machines whose feeds are recorded: headquarters, one edge of each
// farm, and every edge of a farm whose machines fail.
func (r *Run) watched() []*launch.Node {
	nodes := r.Layout.Find(launch.HQ, 0)
	for farm := 1; farm <= r.Record.Story.Farms; farm++ {
		edges := r.Layout.Find(launch.Edge, farm)
		if !slices.ContainsFunc(r.Record.Story.Faults, func(f story.Fault) bool {
			return f.Farm == farm && (f.Machine != 0 || f.Type == story.Blackout || f.Type == story.Starve || f.Type == story.Overload)
		}) {
			edges = edges[r.Record.Story.Seed%uint64(len(edges)):][:1]
		}
		nodes = append(nodes, edges...)
	}
	return nodes
}

func (r *Run) watch(ctx context.Context, n *launch.Node) error {
	machine, err := r.Layout.API(n)
	if err != nil {
		return err
	}
	defer machine.Close()
	err = machine.Watch(ctx, client.AlertFilter{}, func(b api.Batch) error {
		at, sightings := time.Now(), make([]record.Sighting, len(b.Events))
		for i, e := range b.Events {
			sightings[i] = record.Sighting{Node: n.Name, Farm: n.Farm, At: at, Event: e}
		}
		if len(sightings) > 0 {
			r.note(func(*record.Run) { r.heard = append(r.heard, sightings) })
		} else if b.Problem == "" {
			r.note(func(rec *record.Run) { rec.AllClear[n.Name] = append(rec.AllClear[n.Name], at) })
		}
		return nil
	})
	return fmt.Errorf("watch the feed of %s: %w", n.Name, err)
}

func (r *Run) pollHealth(ctx context.Context, n *launch.Node) error {
	machine, err := r.Layout.API(n)
	if err != nil {
		return err
	}
	defer machine.Close()
	for sleepUntil(ctx, time.Now().Add(time.Second)) == nil {
		fleet, err := machine.Fleet(ctx)
		if err != nil {
			continue // A fault may have it down.
		}
		h := record.Health{Node: n.Name, At: time.Now(), Received: map[int]int64{}}
		for _, farm := range fleet.Farms {
			h.Received[farm.ID] = farm.ReceivedBytes
			for _, edge := range farm.Edges {
				h.HoldBytes += edge.HoldBytes
				if edge.State != "live" {
					h.Away = append(h.Away, edge.Name)
				}
			}
		}
		r.note(func(rec *record.Run) { rec.Health = append(rec.Health, h) })
	}
	return nil
}

// read is one person who loads the newest alerts from headquarters, and does so again a second later.
func (r *Run) read(ctx context.Context, reader int) error {
	const pageSize = 200
	s := r.Record.Story
	hq, err := r.Layout.API(r.Layout.Find(launch.HQ, 0)...)
	if err != nil {
		return err
	}
	defer hq.Close()
	next := r.Record.Time(sample.Second * sample.Time(reader) / sample.Time(s.Readers))
	for next.Before(r.Record.Time(s.ReadFor)) {
		if err := sleepUntil(ctx, next); err != nil {
			return err
		}
		began := time.Now()
		_, err := hq.Alerts(ctx, client.AlertSearch{Limit: pageSize})
		load := record.ListLoad{Seconds: time.Since(began).Seconds(), Failed: err != nil}
		r.note(func(rec *record.Run) { rec.Loads = append(rec.Loads, load) })
		next = time.Now().Add(time.Second)
	}
	return nil
}

// awaitEnd returns when the story is over and its alerts have ended, or when overtime is.
func (r *Run) awaitEnd(ctx context.Context) error {
	end := r.Record.Time(r.Record.Story.Length)
	certain := 0
	for _, a := range r.Record.Story.Alerts {
		if a.Outcome != story.PartialIfKept {
			certain++
		}
	}
	var tally record.Tally
	for read := 0; time.Since(end) < r.Overtime; {
		if err := sleepUntil(ctx, time.Now().Add(time.Second)); err != nil {
			return err
		}
		var rules []record.Rule
		var fresh [][]record.Sighting
		r.note(func(rec *record.Run) { rules, fresh, read = rec.Rules, r.heard[read:], len(r.heard) })
		alerts := tally.Add(rules, fresh...)
		if r.Observe != nil {
			r.Observe(ctx, alerts)
		}
		if time.Now().After(end) && len(alerts) >= certain && r.allEnded(ctx, alerts) {
			return sleepUntil(ctx, time.Now().Add(afterword))
		}
	}
	r.say("Some alerts have not ended %v after the story did.", r.Overtime)
	return nil
}

// allEnded reports whether each alert is settled, and complete or partial with nothing more to come.
func (r *Run) allEnded(ctx context.Context, alerts []*record.Alert) bool {
	partial := map[string]string{} // One alert of each snapshot.
	for _, a := range alerts {
		switch {
		case a.AtHQ.IsZero() || a.Standing == api.Provisional:
			return false
		case a.State == api.Complete, !r.Record.Awaits(a):
		case a.State == api.Partial:
			partial[a.Snapshot] = a.ID
		default:
			return false
		}
	}
	// Data that only an edge which is gone for good could have had stays open for ever. A backlog does come.
	hasBacklog := slices.ContainsFunc(r.Record.Script, func(e sim.Event) bool { return e.Type == sim.Outage })
	if !hasBacklog && slices.ContainsFunc(r.Record.Story.Faults, func(f story.Fault) bool { return f.For == 0 && f.Farm != 0 }) {
		return true
	}
	for snapshot, alert := range partial {
		if !r.awaitsNothing(ctx, snapshot, alert) {
			_ = sleepUntil(ctx, time.Now().Add(3*time.Second)) // A storm's status is costly, so it is asked for less often.
			return false
		}
	}
	return true
}

// awaitsNothing reports whether a snapshot has all that can come, and one of its alerts' records does too.
// That follows the snapshot by the pause between two revisions, and may be in doubt of a backlog's times.
func (r *Run) awaitsNothing(ctx context.Context, snapshotID, alertID string) bool {
	mayCome := func(m api.Missing) bool { return m.Open && !r.neverComes(m) }
	snapshot, err := r.HQ.Snapshot(ctx, snapshotID)
	if err != nil || slices.ContainsFunc(snapshot.Missing, mayCome) {
		return false
	}
	picture, err := r.HQ.Picture(ctx, alertID, 0)
	return err == nil && !slices.ContainsFunc(picture.Missing, func(m api.Missing) bool { return m.Reason == "not_arrived" || m.Reason == "not_dated" && m.Open })
}

// neverComes reports whether a missing span waits for a source that the story has switched off.
// A farm can't know that of a dead one, nor of a field gateway that has restarted.
func (r *Run) neverComes(m api.Missing) bool {
	return slices.ContainsFunc(r.Record.Script, func(e sim.Event) bool {
		struck := e.Farm == m.Stream.Farm && (e.Turbine == 0 || e.Turbine == m.Stream.Turbine)
		whileOff := (m.Reason == "source_silent" || m.Reason == "farm_down") && sample.Time(m.After) < e.At+e.For && e.At <= sample.Time(m.Through)
		return struck && (e.Type == sim.Death || e.Type == sim.Reboot && r.Record.Story.Wiring == sim.Site && whileOff)
	})
}

// gather adds to the record what is only asked for at the end.
func (r *Run) gather(ctx context.Context) error {
	rec := r.Record
	rec.Snapshots = map[string][]api.Part{}
	kept := map[story.Class]int{}
	for _, a := range rec.Alerts() {
		if a.AtHQ.IsZero() || a.Snapshot == "" {
			continue
		}
		if rec.Snapshots[a.Snapshot] == nil {
			snapshot, err := r.HQ.Snapshot(ctx, a.Snapshot)
			if err != nil {
				return fmt.Errorf("ask for snapshot %s: %w", a.Snapshot, err)
			}
			rec.Snapshots[a.Snapshot] = snapshot.Raw
		}
		if kept[a.Class]++; kept[a.Class] <= picturesKept && (rec.Awaits(a) || a.Revision > 0 || kept[a.Class] <= openKept) {
			picture, err := r.HQ.Picture(ctx, a.ID, 0)
			if err != nil {
				return fmt.Errorf("ask for the picture of %s: %w", a.ID, err)
			}
			rec.Pictures = append(rec.Pictures, picture)
		}
	}
	readings, err := r.Layout.Readings()
	if err != nil {
		return err
	}
	rec.LinkBytes = map[int]int64{}
	for farm, sent := range linkBytes(r.Layout, readings) {
		rec.LinkBytes[farm] = int64(sent.during(sample.Span{From: sample.At(rec.Origin), To: sample.At(rec.Ended)}))
	}
	return readGeneratorLogs(rec, r.Layout)
}

func readGeneratorLogs(rec *record.Run, layout *launch.Layout) (err error) {
	rec.Generators = map[string][]sim.Record{}
	for _, n := range layout.Find(launch.Generator, 0) {
		if rec.Generators[n.Name], err = layout.GeneratorLog(n); err != nil {
			return err
		}
	}
	return nil
}
