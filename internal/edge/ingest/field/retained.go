package field

import (
	"cmp"
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A bridge opens each connection with the last retained message of every topic, however old, and flags those as it does new ones.
// With no time of its own, such a sample would pass for the present word of a gateway that may be long dead. So unless its value
// is news to the farm, it counts only once a message follows that is no replay.

// lookBacks are how far the logs are searched, in turn, for a sensor's last sample.
var lookBacks = [...]sample.Time{30 * sample.Second, 5 * sample.Minute, resentWithin}

// noPlace is that of a refusal which is not about a message in hand.
const noPlace = -1

// replays is what a connection has had of them.
type replays struct {
	// samples wait for their topic's next message, and changes for their turbine's next sample.
	samples map[uint64][]replay
	changes map[int][]replay
	// latest has each sensor's last sample, by how far back that was looked for.
	latest map[look][]sample.Point
	// wasSent says whether the farm had ever had a group's samples, when the connection first looked.
	wasSent map[sample.Group]bool
}

type replay struct {
	Reading
	turbine string
	sensors []catalog.Sensor
	came    sample.Time
}

// AddOnTopic calls decode, which adds a message. It is told whether a broker may have sent that only because it had retained it.
func (w *Write) AddOnTopic(topic string, mayBeReplay bool, decode func()) {
	all := &w.sender.replays
	if all.samples == nil && mayBeReplay {
		*all = replays{map[uint64][]replay{}, map[int][]replay{}, map[look][]sample.Point{}, map[sample.Group]bool{}}
	}
	key := ingest.NoteKey(topic) | 1
	if mayBeReplay {
		w.replayOf = key
	} else {
		w.addHeld(slices.DeleteFunc(all.samples[key], w.isOverdue))
		delete(all.samples, key)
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
			w.hasGuesses = w.hasGuesses || r.Guess != 0
			w.addStamped(p, r.sensors, r.Reading, stamp{cmp.Or(r.came, w.untimedCame()), series.Untimed})
		}
	}
}

// holdsBack takes a sample with no time, and reports whether it must wait. If it is no replay, it adds the changes that have waited for it.
func (w *Write) holdsBack(p *Part, sensors []catalog.Sensor, r *Reading) bool {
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
	case w.isNews(p, s, r):
		return false
	case !w.index.cat.Kinds[s.Kind].OnChange:
		all.samples[w.replayOf] = append(all.samples[w.replayOf], replay{*r, p.name, slices.Clone(sensors), w.untimedCame()})
	case !w.hasChanged(p, s):
		all.changes[turbine] = append(all.changes[turbine], replay{*r, p.name, slices.Clone(sensors), 0})
	default:
		w.takeAsNew(p, r)
		return false
	}
	return true
}

// takeAsNew marks a reading that may undo a later one of another topic. A gateway that has restarted sends just the same, so it must count.
func (w *Write) takeAsNew(p *Part, r *Reading) {
	if had := r.Guess; had != series.ZeroIsGood {
		p.isClassic = p.isClassic || had == classicNumber
		w.Guess(r, series.IsNew)
	}
}

// hasChanged reports whether the connection has given a report-on-change sensor a sample.
func (w *Write) hasChanged(p *Part, s catalog.Sensor) bool {
	isIts := func(r series.Reading) bool { return r.IsSample() && int(r.Sensor) == s.Index }
	return w.sender.latest[turbineSensor{p.entry.ID, idOf(s)}] != 0 || slices.ContainsFunc(p.readings[s.Kind], isIts)
}

// latestOf returns the last sample of each of a kind's sensors. It looks only once for each connection.
func (w *Write) latestOf(g sample.Group, back sample.Time) []sample.Point {
	l, latest := look{g, back}, w.sender.replays.latest
	if kind := &w.index.cat.Kinds[g.Kind]; len(latest[l]) < kind.Places() {
		entries := w.look(g.Turbine, sample.KindsOf(g.Kind), sample.Span{From: w.Arrived - back, To: w.Arrived})
		latest[l] = series.Latest(entries, series.Shape{Kind: g.Kind, Sensors: kind.Places(), OnChange: kind.OnChange})
	}
	return latest[l]
}

// isNews reports whether a reading differs from the farm's last of its sensor, and then marks it. If it has had none of late, so does any but that of a dead kind.
func (w *Write) isNews(p *Part, s catalog.Sensor, r *Reading) bool {
	g := sample.Group{Turbine: p.entry.ID, Kind: s.Kind}
	if _, isKnown := w.sender.replays.wasSent[g]; !isKnown {
		sent := ingest.NewFieldKinds(w.in.Sink, g.Turbine)
		w.sender.replays.wasSent[g] = sent.Has(g.Kind)
	}
	for _, back := range lookBacks {
		latest := w.latestOf(g, back)
		if last := latest[s.Index]; last.Time != 0 {
			differs := last.Quality != r.Quality || math.Float64bits(last.Value) != math.Float64bits(r.Value)
			if differs {
				w.takeAsNew(p, r)
			}
			return differs
		}
		isAlive := slices.ContainsFunc(latest, func(p sample.Point) bool { return p.Time != 0 })
		if w.index.cat.Kinds[s.Kind].OnChange || isAlive && back == resentWithin {
			return true
		}
	}
	return !w.sender.replays.wasSent[g]
}
