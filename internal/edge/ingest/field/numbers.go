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

// Handover looks ever further back for a node's numbers, through the hour before the write's connection. It gives them to find, in order,
// until that is sure which of them the connection follows on from. It returns nil for the place -1.
func (w *Write) Handover(node string, find func(numbers []uint64) (place int, isSure bool)) *Handover {
	note, connected := w.Declared(numbersOf(node)), w.sender.connected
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
			return &Handover{at: stood, unbind: func(s *lastvalue.Sensor, gateway uint32) *lastvalue.Notice { return s.HandOver(gateway, stood) }}
		}
	}
	return nil
}

// Handover says that no message has been missed between a device's last birth and its next.
type Handover struct {
	at     sample.Time // When the logs are read.
	unbind func(s *lastvalue.Sensor, gateway uint32) *lastvalue.Notice
	// unbinds has each group's, by sensor.
	unbinds map[sample.Group]map[int]series.Reading
}

// Outlasted returns the Handover of a birth on the write's own connection, which is known to have stood up to some time, and has been ended for the next.
func (w *Write) Outlasted(born, stood, ended sample.Time) *Handover {
	return &Handover{at: w.Came, unbind: func(s *lastvalue.Sensor, gateway uint32) *lastvalue.Notice {
		return s.Outlast(gateway, born+1, stood, ended)
	}}
}

// CarryOn voids the doubts that have been cast on a sensor's last birth, under each id that it has had since.
func (w *Write) CarryOn(h *Handover, p *Part, name []byte, leg series.Leg) {
	cat := w.index.cat
	ids := slices.DeleteFunc(w.sensorsFor(nil, p, name, Reading{Time: h.at, Mode: Doubt}), func(s catalog.Sensor) bool { return !cat.Kinds[s.Kind].OnChange })
	if len(ids) == 0 {
		return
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
		unbind := func(s *lastvalue.Sensor) *lastvalue.Notice { return h.unbind(s.OfLeg(uint32(leg)), p.gateway) }
		for _, kind := range kinds {
			shape := series.Shape{Kind: kind, Sensors: cat.Kinds[kind].Places(), OnChange: true}
			h.unbinds[sample.Group{Turbine: g.Turbine, Kind: kind}] = series.Unbinds(entries, shape, unbind)
		}
	}
	if notice, ok := h.unbinds[g][oldest.Index]; ok {
		notice.Catalog = uint32(leg)
		for _, s := range ids {
			p.add(s, notice)
		}
	}
}

// look reads the logs of the edges that answer in time.
func (w *Write) look(turbine int, kinds sample.Kinds, span sample.Span) []log.Entry {
	ctx, cancel := context.WithTimeout(context.Background(), lookPatience)
	defer cancel()
	return w.in.Sink.Gather(ctx, log.Query{Turbine: turbine, Kinds: kinds, Span: span})
}
