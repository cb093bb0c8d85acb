package promise_test

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/record"
	"github.com/windsnap/windsnap/internal/testbed/sim"
	"github.com/windsnap/windsnap/internal/testbed/story"
)

// forgery changes a recording. Its methods name an alert by its rule, and take that rule's newest.
type forgery struct {
	*tape
	t testing.TB
}

func (f forgery) alert(rule string) api.Alert {
	return f.List[slices.IndexFunc(f.List, func(a api.Alert) bool { return a.RuleName == rule })]
}

func (f forgery) sightings(rule string) (all []*record.Sighting) {
	for i, s := range f.Run.Feed {
		if s.Alert.ID == f.alert(rule).ID {
			all = append(all, &f.Run.Feed[i])
		}
	}
	return all
}

// last returns an alert's last sighting at a farm, or with 0 at headquarters.
func (f forgery) last(rule string, farm int) *record.Sighting {
	there := slices.DeleteFunc(f.sightings(rule), func(s *record.Sighting) bool { return s.Farm != farm })
	return there[len(there)-1]
}

// alerts changes an alert wherever it is shown.
func (f forgery) alerts(rule string, change func(*api.Alert)) {
	f.pictures(rule, func(p *api.Picture) { change(&p.Alert) })
	for _, s := range f.sightings(rule) {
		change(&s.Alert)
	}
	id := f.alert(rule).ID
	change(&f.List[slices.IndexFunc(f.List, func(a api.Alert) bool { return a.ID == id })])
}

// pictures changes an alert's picture wherever it is given.
func (f forgery) pictures(rule string, change func(*api.Picture)) {
	edit := func(p *api.Picture) {
		if p != nil && p.Alert.ID == f.alert(rule).ID {
			change(p)
		}
	}
	for _, p := range f.Pictures {
		edit(p)
	}
	for i := range f.Run.Pictures {
		edit(&f.Run.Pictures[i])
	}
	f.downloads(rule, func(d *samples) { edit(d.Picture) })
}

func (f forgery) blame(reason string) {
	f.pictures("gap", func(p *api.Picture) { p.Missing[0].Reason = reason })
}

// fault records a fault on some edges, from a time in the story. With no length it never ends.
func (f forgery) fault(what story.FaultType, edges int, at, length sample.Time) {
	fault := record.Fault{Fault: story.Fault{Type: what, Farm: 1}, Nodes: []string{"f1-edge-1", "f1-edge-3"}[:edges], From: f.Run.Time(at)}
	if length > 0 {
		fault.To = f.Run.Time(at + length)
	}
	f.Run.Faults = append(f.Run.Faults, fault)
}

// delayAlert makes the first sightings of an alert later, at some farms (0 is headquarters).
func (f forgery) delayAlert(rule string, by time.Duration, farms ...int) {
	for _, s := range f.sightings(rule) {
		if s.Alert.Revision == 0 && slices.Contains(farms, s.Farm) {
			s.At = s.At.Add(by)
		}
	}
}

func (f forgery) delayRecord(rule string, by time.Duration) {
	for _, s := range f.sightings(rule) {
		if s.Alert.Revision > 0 {
			s.At = s.At.Add(by)
		}
	}
}

func (f forgery) miss(rule string) {
	id := f.alert(rule).ID
	f.Run.Feed = slices.DeleteFunc(f.Run.Feed, func(s record.Sighting) bool { return s.Alert.ID == id })
	f.List = slices.DeleteFunc(f.List, func(a api.Alert) bool { return a.ID == id })
	f.Linked = slices.DeleteFunc(f.Linked, func(a api.Alert) bool { return a.ByHand.MoreOf == id })
}

// missInBlackout misses an alert whose turbine dies just after it, as the farm comes back
// from a blackout. The gateway's log has the farm acknowledge it up to a time in the story.
func (f forgery) missInBlackout(rule string, acknowledged sample.Time) {
	a := f.alert(rule)
	death := sim.Event{Type: sim.Death, Farm: 1, Turbine: a.Turbine, At: sample.Time(a.Time) + 500*milli}
	f.Run.Script = append(f.Run.Script, death)
	f.Run.Generators = map[string][]sim.Record{"f1-sim-1": {{
		Type: sim.Progress, Farm: 1, At: (death.At + second).UTC(), Acknowledged: map[int]time.Time{a.Turbine: f.Run.Time(acknowledged)},
	}}}
	f.fault(story.Blackout, 2, -5*second, 5*second)
	f.miss(rule)
}

func (f forgery) stand(rule, standing string) {
	f.alerts(rule, func(a *api.Alert) { a.Standing = standing })
}

// loseInBlackout has a record list some of its alert's own stream as lost, from so long after the alert.
func (f forgery) loseInBlackout(rule string, after, length sample.Time) {
	a := f.alert(rule)
	from := a.Time + api.Time(after)
	f.fault(story.Blackout, 2, 20*second, 5*second)
	f.drop(rule, f.Run.Story.Catalog().Kinds[a.Kind].Name, after, length)
	f.alerts(rule, func(a *api.Alert) { a.State = api.Partial })
	f.pictures(rule, func(p *api.Picture) {
		p.Missing = []api.Missing{{
			Stream: api.Stream{Farm: 1, Key: a.Key}, Count: 1, Span: api.Span{After: from, Through: from + api.Time(length)},
			Reason: "copies_lost", Detail: "Every edge restarted.",
		}}
	})
}

// allClearWhileCutOff cuts off an edge whose feed shows no alert, and has it say that all is well at a time in the story.
func (f forgery) allClearWhileCutOff(at sample.Time) {
	f.fault(story.CutOff, 1, second, 10*second)
	f.Run.Faults[0].Nodes = []string{"f1-edge-9"}
	f.Run.AllClear = map[string][]time.Time{"f1-edge-9": {f.Run.Time(at)}}
}

// drop takes a kind's samples out of an alert's downloads, in a span that starts so long after the alert.
func (f forgery) drop(rule, kind string, after, length sample.Time) {
	from, kinds := sample.Time(f.alert(rule).Time)+after, f.Run.Story.Catalog().Kinds
	f.downloads(rule, func(d *samples) {
		var kept []table
		for _, t := range d.raw {
			if kinds[t.run.Kind].Name != kind {
				kept = append(kept, t)
				continue
			}
			for _, span := range []sample.Span{{To: from}, {From: from + length, To: sample.Forever}} {
				if rest := t.run.Clip(span); rest.Count > 0 {
					kept = append(kept, table{t.farm, t.turbine, rest})
				}
			}
		}
		d.raw = kept
	})
}

// runs changes the last run of an alert's downloads.
func (f forgery) runs(rule string, change func(*api.Run)) {
	f.downloads(rule, func(d *samples) { change(&d.raw[len(d.raw)-1].run) })
}

// samples is a download taken apart.
type samples struct {
	api.Manifest
	raw     []table
	derived []api.Sample
}

type table struct {
	farm, turbine int
	run           api.Run
}

// downloads changes an alert's own download, and its snapshot's.
func (f forgery) downloads(rule string, change func(*samples)) {
	a := f.alert(rule)
	for _, key := range []string{revisionOf(a.ID, a.Revision), revisionOf(a.Snapshot, 0)} {
		in, err := client.ReadDownload(io.NopCloser(bytes.NewReader(f.Downloads[key])))
		must(f.t, err)
		d := samples{Manifest: in.Manifest}
		must(f.t, in.Read(func(farm, turbine int, r *api.Run) error {
			d.raw = append(d.raw, table{farm, turbine, api.Run{}})
			_, err := d.raw[len(d.raw)-1].run.Parse(r.Append(nil))
			return err
		}, func(s *api.Sample) error {
			d.derived = append(d.derived, *s)
			return nil
		}))
		if d.Picture != nil || !f.derives(a) {
			change(&d)
		}
		f.Downloads[key] = f.encode(&d)
	}
}

// derives reports whether an alert has derived samples, which only its own download holds.
func (f forgery) derives(a api.Alert) bool { return len(f.Pictures[revisionOf(a.ID, 0)].Derived) > 0 }

func (f forgery) encode(d *samples) []byte {
	le, out := binary.LittleEndian, []byte(api.Magic)
	frame := func(kind byte, payload []byte) {
		out = append(le.AppendUint32(append(out, kind), uint32(len(payload))), payload...)
	}
	text := func(v any) []byte {
		b, err := json.Marshal(v)
		must(f.t, err)
		return b
	}
	frame(api.FrameManifest, text(d.Manifest))
	end := api.End{Samples: int64(len(d.derived))}
	for _, t := range d.raw {
		frame(api.FrameRaw, t.run.Append(le.AppendUint32(le.AppendUint32(nil, uint32(t.farm)), uint32(t.turbine))))
		end.Samples += int64(t.run.Count * t.run.Sensors)
	}
	for _, s := range d.derived {
		frame(api.FrameDerived, s.AppendJSON(nil))
	}
	frame(api.FrameEnd, text(end))
	return out
}
