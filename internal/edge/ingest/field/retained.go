package field

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A bridge opens each connection with the last retained message of every topic, however old, and flags those as it does new ones.
// With no time of its own, such a sample would pass for the present word of a gateway that may be long dead. So a topic's first
// counts only once more follows. A broker that had it queued sends the retained one after it.

// mostTopics is how many a connection remembers.
const mostTopics = 1 << 17

// noPlace is that of a refusal which is not about a message in hand.
const noPlace = -1

// replays is what a connection has had of them.
type replays struct {
	// samples wait for their topic's next message, and changes for their turbine's next sample.
	samples map[uint64][]replay
	changes map[int][]replay
	// values has each turbine's last values.
	values map[int]map[sample.KindID][]sample.Point
}

type replay struct {
	Reading
	turbine string
	sensors []catalog.Sensor
	came    sample.Time
}

// AddOnTopic calls decode, which adds a message. It is told whether a broker may have sent that only because it had retained it.
func (w *Write) AddOnTopic(topic string, isRetained bool, decode func()) {
	all := &w.sender.replays
	if all.samples == nil && isRetained {
		*all = replays{map[uint64][]replay{}, map[int][]replay{}, map[int]map[sample.KindID][]sample.Point{}}
	}
	if all.samples != nil {
		key := ingest.NoteKey(topic) | 1
		if held, isSeen := all.samples[key]; isSeen {
			all.samples[key] = nil
			w.addHeld(slices.DeleteFunc(held, w.isOverdue))
		} else if isRetained && len(all.samples) < mostTopics {
			all.samples[key], w.replayOf = nil, key
		}
	}
	decode()
	w.replayOf = 0
}

// isOverdue reports whether a periodic sensor has been silent since.
func (w *Write) isOverdue(r replay) bool {
	p := w.Turbine(noPlace, []byte(r.turbine))
	return p == nil || (w.Came-r.came-records.OnTime).Seconds()*w.index.cat.Hz(p.entry, r.sensors[0].Kind) > 2
}

func (w *Write) addHeld(held []replay) {
	for _, r := range held {
		if p := w.Turbine(noPlace, []byte(r.turbine)); p != nil {
			w.hasGuesses = w.hasGuesses || r.Status != 0
			w.addStamped(p, r.sensors, r.Reading, stamp{cmp.Or(r.came, w.untimedCame()), series.Untimed})
		}
	}
}

// holdsBack takes a sample with no time, and reports whether it must wait. If it is no replay, it adds the changes that have waited for it.
func (w *Write) holdsBack(p *Part, sensors []catalog.Sensor, r Reading) bool {
	if w.sender == nil || w.sender.replays.samples == nil {
		return false
	}
	all, s, turbine := &w.sender.replays, sensors[0], p.entry.ID
	switch {
	case w.replayOf == 0:
		isOutdated := func(r replay) bool {
			return r.sensors[0] == s || w.hasChanged(p, r.sensors[0])
		}
		w.addHeld(slices.DeleteFunc(all.changes[turbine], isOutdated))
		delete(all.changes, turbine)
		return false
	case !w.index.cat.Kinds[s.Kind].OnChange:
		all.samples[w.replayOf] = append(all.samples[w.replayOf], replay{r, p.name, slices.Clone(sensors), w.untimedCame()})
	case !w.hasChanged(p, s) && w.isLastValue(p, s, &r):
		all.changes[turbine] = append(all.changes[turbine], replay{r, p.name, slices.Clone(sensors), 0})
	default:
		return false
	}
	return true
}

// hasChanged reports whether the connection has given a report-on-change sensor a sample.
func (w *Write) hasChanged(p *Part, s catalog.Sensor) bool {
	isIts := func(r series.Reading) bool { return r.IsSample() && int(r.Sensor) == s.Index }
	return w.sender.latest[turbineSensor{p.entry.ID, idOf(s)}] != 0 || slices.ContainsFunc(p.readings[s.Kind], isIts)
}

// isLastValue reports whether the farm had a report-on-change sensor's reading when the connection first looked.
func (w *Write) isLastValue(p *Part, s catalog.Sensor, r *Reading) bool {
	cat, values := w.index.cat, w.sender.replays.values
	if _, hasLooked := values[p.entry.ID]; !hasLooked {
		ctx, cancel := context.WithTimeout(context.Background(), lookPatience)
		defer cancel()
		kinds := slices.DeleteFunc(slices.Clone(p.index.cat.Models[p.entry.Model].Kinds), func(kind sample.KindID) bool { return !cat.Kinds[kind].OnChange })
		entries := w.in.Sink.Gather(ctx, log.Query{Turbine: p.entry.ID, Kinds: sample.KindsOf(kinds...), Span: instant(w.Arrived)})
		values[p.entry.ID] = map[sample.KindID][]sample.Point{}
		for _, kind := range kinds {
			values[p.entry.ID][kind] = series.Latest(entries, series.Shape{Kind: kind, Sensors: cat.Kinds[kind].Count, OnChange: true})
		}
	}
	last := values[p.entry.ID][s.Kind]
	return s.Index < len(last) && last[s.Index].Time != 0 && last[s.Index].Quality == r.Quality && math.Float64bits(last[s.Index].Value) == math.Float64bits(r.Value)
}
