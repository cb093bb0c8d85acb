package check_test

import (
	"fmt"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/audit/record"
	"github.com/windsnap/windsnap/audit/story"
)

// This file builds the record of a faultless farm. Its alerts and means are worked out by
// hand, so that the checker's arithmetic is tested and not repeated.
//
// Turbine 1 sends batches. Turbine 2 sends line protocol, and is silent from 50 s to 61 s.
// Turbine 3 has a storm of two detectors. Turbine 4 is polled.

const (
	start                = 1_800_000_000 * record.Second
	ticks                = 1100
	silentFrom, silentTo = 500, 610
)

func at(tick int) record.Time { return start + record.Time(tick)*record.Tick }

// signal is a sensor's usual value, its other value, and the pairs of ticks [from, to) with that.
type signal struct {
	kind         string
	turbine      int
	usual, other float64
	spans        [][2]int
}

func (s signal) value(tick int) float64 {
	if slices.ContainsFunc(s.spans, func(span [2]int) bool { return span[0] <= tick && tick < span[1] }) {
		return s.other
	}
	return s.usual
}

var (
	bearing = signal{story.Bearing, 1, 70, 120, [][2]int{{450, 480}}}
	power   = signal{story.Power, 1, 1000, 100, [][2]int{{700, 720}}}
	signals = []signal{
		{story.Oil, 1, 60, 100, [][2]int{{400, 405}, {410, 412}}}, // Back for too short a time to clear.
		bearing,
		{story.Nacelle, 1, 30, 80, [][2]int{{380, 400}, {440, 470}}}, // The first is a tick too short.
		{story.Brake, 1, 40, 130, [][2]int{{380, 385}, {440, 445}}},
		{story.Pump, 1, 1, 0, [][2]int{{370, 400}}}, // Off through the brake's first spell.
		{story.Door, 1, 0, 1, [][2]int{{420, 430}}},
		{story.Rotor, 1, 12, 0, nil},
		power,
		{story.Rotor, 2, 12, 0, nil},
		{story.Power, 2, power.usual, power.other, power.spans},
		{story.Cell, 3, 690, 300, [][2]int{{650, 660}}},
	}
	kinds = []record.Kind{
		{ID: 0, Name: story.Oil, Component: "gearbox", Count: 1}, {ID: 1, Name: story.Bearing, Component: "gearbox", Count: 2},
		{ID: 2, Name: story.Nacelle, Count: 1}, {ID: 3, Name: story.Brake, Count: 1},
		{ID: 4, Name: story.Pump, Count: 1, OnChange: true}, {ID: 5, Name: story.Door, Count: 1, OnChange: true},
		{ID: 6, Name: story.Rotor, Count: 1}, {ID: 7, Name: story.Power, Count: 1}, {ID: 8, Name: story.Cell, Count: 2},
		{ID: 9, Name: story.Coolant, Count: 1},
	}
)

func kind(name string) record.Kind {
	return kinds[slices.IndexFunc(kinds, func(k record.Kind) bool { return k.Name == name })]
}

func stream(turbine int, name string, sensor int) api.Stream {
	return api.Stream{Farm: 1, Key: api.Key{Turbine: turbine, Kind: kind(name).ID, Sensor: sensor}}
}

func (s signal) isSentAt(tick int) bool {
	isSilent := s.turbine == 2 && silentFrom <= tick && tick < silentTo
	isUnchanged := kind(s.kind).OnChange && tick > 0 && s.value(tick) == s.value(tick-1)
	return !isSilent && !isUnchanged
}

// farm is a record, with ways to get at its parts. Each alert's id is its rule's name.
type farm struct{ *record.Record }

func faultlessFarm() farm {
	f := farm{&record.Record{Start: start, End: at(ticks), Kinds: kinds, Rules: story.Options{Features: true}.Rules()}}
	for i := range f.Rules {
		f.Rules[i].ID = i + 1
		f.Rules[i].Added = start
	}
	for turbine, protocol := range []string{record.Batch, record.Line, record.Batch} {
		f.Gateways = append(f.Gateways, gateway(turbine+1, protocol))
	}
	f.Faults = []record.Fault{{Type: record.Silence, Turbine: 2, From: at(silentFrom), To: at(silentTo)}}
	f.Lists = []record.List{{Machine: "hq-1"}, {Machine: "hq-2"}}
	f.AfterCrash = []record.List{{Machine: "hq-2"}}

	f.raise("limit", stream(1, story.Oil, 1).Key, 400, 100)
	f.raise("switch", stream(1, story.Door, 1).Key, 420, 1)
	f.raise("gate", stream(1, story.Brake, 1).Key, 440, 130)
	f.raise("hold", stream(1, story.Nacelle, 1).Key, 460, 80)
	f.raise("mean", api.Key{Turbine: 1}, 460, 97.5) // 11 of 20 rows at 120, and 9 at 70.
	f.raise("silent", stream(2, story.Rotor, 1).Key, 579, 8)
	f.raise("storm", stream(3, story.Cell, 1).Key, 650, 300)
	f.raise("storm", stream(3, story.Cell, 2).Key, 650, 300)
	f.raise("farm", api.Key{}, 705, 460) // 6 of 10 rows at 100, and 4 at 1,000.
	f.poll()
	f.Heartbeats = []record.Heartbeat{{At: at(900), Machine: "hq-2"}}
	return f
}

func gateway(turbine int, protocol string) *record.Gateway {
	g := &record.Gateway{Turbine: turbine, Protocol: protocol}
	for tick := range ticks {
		m := &record.Message{Time: at(tick), Sends: []record.Send{{At: at(tick)}}, Taken: at(tick) + 20*record.Millisecond}
		for _, s := range signals {
			for sensor := 1; s.turbine == turbine && s.isSentAt(tick) && sensor <= kind(s.kind).Count; sensor++ {
				m.Readings = append(m.Readings, record.Reading{Kind: s.kind, Sensor: sensor, Value: s.value(tick)})
			}
		}
		if m.Readings != nil {
			g.Messages = append(g.Messages, m)
		}
	}
	return g
}

// raise adds an alert, as the feeds, lists and a download show it.
func (f farm) raise(name string, key api.Key, tick int, value api.Float) {
	rule := f.Rules[slices.IndexFunc(f.Rules, func(r record.Rule) bool { return r.Name == name })]
	a := record.Alert{
		ID: name, Key: key, Rule: rule.ID, Severity: rule.Severity, Value: value,
		Time: api.Time(at(tick)), Raised: api.Time(at(tick + 1)), Snapshot: fmt.Sprint("s", tick), State: api.Collecting,
	}
	if key.Sensor == 2 {
		a.ID += "2"
	}
	f.Sightings = append(f.Sightings, record.Sighting{At: at(tick + 2), Machine: "f1-edge-1", Alert: a})
	for _, machine := range []string{"hq-1", "hq-2"} {
		f.Sightings = append(f.Sightings, record.Sighting{At: at(tick + 6), Machine: machine, Alert: a})
	}
	d := download(rule, a, tick)
	f.Downloads = append(f.Downloads, d)
	a.State = d.Picture.Alert.State
	a.Revision = 1
	f.Sightings = append(f.Sightings, record.Sighting{At: at(tick + 311), Machine: "hq-1", Alert: a})
	for _, list := range []*record.List{&f.Lists[0], &f.Lists[1], &f.AfterCrash[0]} {
		list.Alerts = append(list.Alerts, a)
	}
}

func download(rule record.Rule, a record.Alert, tick int) *record.Download {
	d := &record.Download{Alert: a.ID, Revision: 1, Digest: "same", DigestAfterCrash: "same"}
	p := &d.Picture
	p.Alert = api.Alert{Time: a.Time, Value: a.Value, Snapshot: a.Snapshot, State: api.Complete, Saved: api.Time(at(tick + 310))}
	p.Window = api.Span{After: api.Time(at(tick-300) - 1), Through: api.Time(at(tick + 300))}
	for _, s := range signals {
		isSaved := s.kind == rule.Reads || s.kind == rule.Gate || slices.Contains(rule.Saves, s.kind)
		if !isSaved || a.Turbine != 0 && a.Turbine != s.turbine {
			continue
		}
		for sensor := 1; sensor <= kind(s.kind).Count; sensor++ {
			d.Streams = append(d.Streams, record.Stream{Name: stream(s.turbine, s.kind, sensor), Samples: s.samples(tick-351, tick+300)})
		}
		p.Provenance.Channels = append(p.Provenance.Channels, api.Channel{Turbine: s.turbine, Kind: kind(s.kind).ID, Markers: []api.Markers{{Span: p.Window}}})
		if s.turbine == 2 {
			p.Numbered = append(p.Numbered, api.TurbineKinds{Turbine: 2, Kinds: []int{kind(s.kind).ID}})
			p.Alert.State = api.Partial
			p.Missing = append(p.Missing, missing(stream(2, s.kind, 1), silentFrom, silentTo, "source_silent"))
		}
	}
	switch rule.Name {
	case "mean":
		d.Streams = append(d.Streams, means(bearing, a.Key, tick, 20))
	case "farm":
		d.Streams = append(d.Streams, means(power, a.Key, tick, 10))
	}
	return d
}

// missing lists the ticks from one up to but not including another.
func missing(s api.Stream, from, to int, reason string) api.Missing {
	return api.Missing{Stream: s, Count: 1, Span: api.Span{After: api.Time(at(from - 1)), Through: api.Time(at(to) - 1)}, Reason: reason, Detail: "Words."}
}

func (s signal) samples(first, last int) []record.Sample {
	var samples []record.Sample
	onChange := kind(s.kind).OnChange
	if onChange {
		first = 0
	}
	for tick := first; tick <= last; tick++ {
		seq := tick
		if onChange {
			seq = len(samples)
		}
		if s.isSentAt(tick) {
			samples = append(samples, record.Sample{Seq: uint64(seq), Source: at(tick), Value: api.Float(s.value(tick))})
		}
	}
	return samples
}

// means is a rolling mean over members that all have the same signal, with one spell of its other value.
func means(s signal, key api.Key, trigger, rows int) record.Stream {
	out := record.Stream{Name: api.Stream{Step: 1, Farm: 1, Key: key}}
	for tick := trigger - 300; tick <= trigger+300; tick++ {
		inSpell := max(0, min(tick+1, s.spans[0][1])-max(tick+1-rows, s.spans[0][0]))
		value := s.usual + (s.other-s.usual)*float64(inSpell)/float64(rows)
		consumed := api.Range{Stream: stream(1, s.kind, 1), First: uint64(tick + 1 - rows), Last: uint64(tick)}
		out.Samples = append(out.Samples, record.Sample{Seq: uint64(tick), Source: at(tick), Value: api.Float(value), Consumed: []api.Range{consumed}})
	}
	return out
}

// download returns an alert's only download.
func (f farm) download(id string) *record.Download {
	return f.Downloads[slices.IndexFunc(f.Downloads, func(d *record.Download) bool { return d.Alert == id })]
}

// sightings returns an alert's: at an edge, at two headquarters machines, and as saved.
func (f farm) sightings(id string) []record.Sighting {
	first := slices.IndexFunc(f.Sightings, func(s record.Sighting) bool { return s.Alert.ID == id })
	return f.Sightings[first : first+4]
}

// changeListed changes an alert in every list.
func (f farm) changeListed(id string, change func(*record.Alert)) {
	for _, list := range slices.Concat(f.Lists, f.AfterCrash) {
		change(&list.Alerts[slices.IndexFunc(list.Alerts, func(a record.Alert) bool { return a.ID == id })])
	}
}

// change changes an alert wherever it is shown.
func (f farm) change(id string, change func(*record.Alert)) {
	f.changeListed(id, change)
	sightings := f.sightings(id)
	for i := range sightings {
		change(&sightings[i].Alert)
	}
}

// erase makes it as if an alert had never been raised.
func (f farm) erase(id string) {
	f.Sightings = slices.DeleteFunc(f.Sightings, func(s record.Sighting) bool { return s.Alert.ID == id })
	f.unlist(id)
}

func (f farm) unlist(id string) {
	for i := range f.Lists {
		f.Lists[i].Alerts = slices.DeleteFunc(f.Lists[i].Alerts, func(a record.Alert) bool { return a.ID == id })
	}
}

// drop takes the samples of some ticks out of the first stream of an alert's download.
func (f farm) drop(id string, from, to int) {
	s := &f.download(id).Streams[0]
	s.Samples = slices.DeleteFunc(s.Samples, func(s record.Sample) bool { return at(from) <= s.Source && s.Source < at(to) })
}

// list makes an alert's record partial, with some ticks of its first stream listed as missing.
func (f farm) list(id string, from, to int, reason string) {
	d := f.download(id)
	d.Picture.Missing = append(d.Picture.Missing, missing(d.Streams[0].Name, from, to, reason))
	d.Picture.Alert.State = api.Partial
	f.sightings(id)[3].Alert.State = api.Partial
	f.changeListed(id, func(a *record.Alert) { a.State = api.Partial })
}
