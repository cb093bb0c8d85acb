package field

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/lastvalue"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A node behind a broker outlasts a connection. Its messages' numbers are logged, so that the next connection can tell that it has missed none.

// Numbers is where a node's are logged: beside one of its report-on-change sensors.
type Numbers struct {
	key     uint32
	turbine []byte
	sensor  catalog.Sensor
}

func numbersOf(node string) string { return "numbers of " + node }

// NumbersBeside returns nil unless a name is such a sensor's.
func (w *Write) NumbersBeside(p *Part, name []byte, node string) *Numbers {
	s, ok := p.index.find(p, name)
	if !ok || !w.index.cat.Kinds[s.Kind].OnChange {
		return nil
	}
	w.Declare(numbersOf(node), records.Marshal(sample.Group{Turbine: p.entry.ID, Kind: s.Kind}))
	return &Numbers{uint32(w.deviceKey(numbersOf(node))), []byte(p.name), s}
}

// AddNumber logs one, of up to 53 bits.
func (w *Write) AddNumber(at *Numbers, number uint64) {
	if p := w.Turbine(noPlace, at.turbine); p != nil {
		p.add(at.sensor, series.Reading{Time: w.Arrived, Gateway: at.key, Value: float64(number), Mode: series.Named})
	}
}

// Handover looks ever further back for a node's numbers, through the hour before a connection. It gives them to find, in order,
// until that is sure which of them the connection follows on from. It returns nil for the place -1. The leg is the one that logged them.
func (w *Write) Handover(node string, leg series.Leg, connected sample.Time, find func(numbers []uint64) (place int, isSure bool)) *Handover {
	note := w.Declared(numbersOf(node))
	if note == nil {
		return nil
	}
	var g sample.Group
	must.Do(records.Unmarshal(note, &g))
	for _, back := range lookBacks {
		span := sample.Span{From: connected - back, To: connected}
		named := series.NamedIn(w.look(g.Turbine, sample.KindsOf(g.Kind), span), g.Kind, uint32(w.deviceKey(numbersOf(node))))
		named = slices.DeleteFunc(named, func(r series.Reading) bool { return !span.Has(r.Time) })
		slices.SortStableFunc(named, func(a, b series.Reading) int { return cmp.Compare(a.Time, b.Time) })
		numbers := make([]uint64, len(named))
		for i := range named {
			numbers[i] = uint64(named[i].Value)
		}
		switch place, isSure := find(numbers); {
		case !isSure:
		case place < 0:
			return nil
		default:
			stood := named[place].Time
			h := &Handover{at: stood, isOfNoLeg: leg == 0, unbind: func(s *lastvalue.Sensor, gateway uint32) *lastvalue.Notice { return s.HandOver(gateway, stood) }}
			h.turbine, h.longestPause = g.Turbine, named[0].Time-span.From
			for i := range place {
				h.longestPause = max(h.longestPause, named[i+1].Time-named[i].Time)
			}
			return h
		}
	}
	return nil
}

// Handover says that no message has been missed between a device's last birth and its next.
type Handover struct {
	at     sample.Time // When the logs are read.
	unbind func(s *lastvalue.Sensor, gateway uint32) *lastvalue.Notice
	// isOfNoLeg says that the last birth came while the gateway was no twin.
	isOfNoLeg bool
	// unbinds has each group's, by sensor.
	unbinds map[sample.Group]map[int]series.Reading
	// longestPause is between the last connection's latest numbers, which are logged at a turbine.
	longestPause sample.Time
	turbine      int
}

// LeavesAHole reports whether the next connection's first message, by its stamp, was sent far longer after the last than the node ever pauses.
// Numbers go round, so they also follow on if just a round of them was lost, or by chance after a restart.
func (w *Write) LeavesAHole(h *Handover, stamp, connected sample.Time) bool {
	const pauses, least = 16, 5 * sample.Second
	var offset sample.Time
	for _, c := range w.in.turbine(h.turbine).currentClocks() {
		offset = min(offset, c.Offset)
	}
	return min(stamp+offset, connected)-h.at > max(pauses*h.longestPause, least)
}

// Outlasted returns the Handover of a birth on the write's own connection, which is known to have stood up to some time, and has been ended for the next.
func (w *Write) Outlasted(born, stood, ended sample.Time) *Handover {
	return &Handover{at: w.Came, unbind: func(s *lastvalue.Sensor, gateway uint32) *lastvalue.Notice {
		return s.Outlast(gateway, born+1, stood, ended)
	}}
}

// Lasted returns that of a connection which has vouched since some time, and still stands.
func (w *Write) Lasted(born sample.Time) *Handover {
	return &Handover{at: w.Arrived, unbind: func(s *lastvalue.Sensor, gateway uint32) *lastvalue.Notice {
		return s.Lasted(gateway, born+1, w.Arrived)
	}}
}

// GoOn is CarryOn with no next birth. The connection vouches from some time for the value that the sensor has, unless that was in doubt already.
func (w *Write) GoOn(h *Handover, p *Part, name []byte, leg series.Leg, since sample.Time) {
	resume := lastvalue.Notice{Kind: lastvalue.Resume, Time: since + 1, Leg: uint32(leg)}
	resume.Gateway = p.gateway
	for _, s := range w.CarryOn(h, p, name, leg) {
		p.add(s, series.NoticeOf(resume))
	}
}

// CarryOn voids the doubts that have been cast on a sensor's last birth, under each id that it has had since. It returns those, or nil.
func (w *Write) CarryOn(h *Handover, p *Part, name []byte, leg series.Leg) []catalog.Sensor {
	cat := w.index.cat
	ids := slices.DeleteFunc(w.sensorsFor(nil, p, name, Reading{Time: h.at, Mode: Doubt}), func(s catalog.Sensor) bool { return !cat.Kinds[s.Kind].OnChange })
	if len(ids) == 0 {
		return nil
	}
	oldest := ids[min(1, len(ids)-1)] // A later one may not yet have had the birth.
	g := sample.Group{Turbine: p.entry.ID, Kind: oldest.Kind}
	if h.unbinds == nil {
		h.unbinds = map[sample.Group]map[int]series.Reading{}
	}
	if h.unbinds[g] == nil {
		h.unbinds[g] = map[int]series.Reading{}
		all := slices.Concat(p.index.cat.Models[p.entry.Model].Kinds, slices.Sorted(maps.Keys(w.goneKinds(p))))
		kinds := slices.DeleteFunc(all, func(kind sample.KindID) bool { return !cat.Kinds[kind].OnChange })
		entries := w.look(g.Turbine, sample.KindsOf(kinds...), sample.Span{From: h.at - 1, To: h.at + 1})
		unbind := func(s *lastvalue.Sensor) *lastvalue.Notice {
			if h.isOfNoLeg && leg != 0 {
				return h.unbind(s.OfNoLeg(), p.gateway)
			}
			return h.unbind(s.OfLeg(uint32(leg)), p.gateway)
		}
		for _, kind := range kinds {
			shape := series.Shape{Kind: kind, Sensors: cat.Kinds[kind].Places(), OnChange: true}
			h.unbinds[sample.Group{Turbine: g.Turbine, Kind: kind}] = series.Unbinds(entries, shape, unbind)
		}
	}
	notice, ok := h.unbinds[g][oldest.Index]
	if !ok {
		return nil
	}
	notice.Catalog = uint32(leg)
	for _, s := range ids {
		p.add(s, notice)
	}
	return ids
}

// look reads the logs of the edges that answer in time.
func (w *Write) look(turbine int, kinds sample.Kinds, span sample.Span) []log.Entry {
	ctx, cancel := context.WithTimeout(context.Background(), lookPatience)
	defer cancel()
	return w.in.Sink.Gather(ctx, log.Query{Turbine: turbine, Kinds: kinds, Span: span})
}
