package field

import (
	"context"
	"slices"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/catalog"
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

// AddNumber logs one.
func (w *Write) AddNumber(at *Numbers, number uint32) {
	if p := w.Turbine(noPlace, at.turbine); p != nil {
		p.add(at.sensor, series.Name(at.key, number, w.Arrived))
	}
}

// Handover is where a node's last connection ended.
type Handover struct {
	Number uint32
	at     sample.Time
	// unbinds has each turbine's, by kind.
	unbinds map[int]map[sample.KindID]map[int]series.Reading
}

// Handover returns nil if the logs have no number of a node's, from the hour before the write's connection.
func (w *Write) Handover(node string) *Handover {
	note, connected := w.Declared(numbersOf(node)), w.sender.connected
	if note == nil {
		return nil
	}
	var g sample.Group
	must.Do(records.Unmarshal(note, &g))
	for _, back := range lookBacks {
		span := sample.Span{From: connected - back, To: connected}
		for _, r := range slices.Backward(series.NamedIn(w.look(g.Turbine, sample.KindsOf(g.Kind), span), g.Kind, uint32(w.deviceKey(numbersOf(node))))) {
			if span.Has(r.Time) {
				return &Handover{uint32(r.Value), r.Time, map[int]map[sample.KindID]map[int]series.Reading{}}
			}
		}
	}
	return nil
}

// CarryOn says that none of a sensor's changes has been missed since a handover, so that the last connection's end casts no doubt on it.
func (w *Write) CarryOn(h *Handover, p *Part, name []byte) {
	cat, turbine := w.index.cat, p.entry.ID
	s, ok := p.index.find(p, name)
	if !ok || !cat.Kinds[s.Kind].OnChange {
		return
	}
	if h.unbinds[turbine] == nil {
		kinds := slices.DeleteFunc(slices.Clone(p.index.cat.Models[p.entry.Model].Kinds), func(kind sample.KindID) bool { return !cat.Kinds[kind].OnChange })
		entries := w.look(turbine, sample.KindsOf(kinds...), sample.Span{From: h.at - 1, To: h.at + 1})
		h.unbinds[turbine] = map[sample.KindID]map[int]series.Reading{}
		for _, kind := range kinds {
			h.unbinds[turbine][kind] = series.Unbinds(entries, series.Shape{Kind: kind, Sensors: cat.Kinds[kind].Count, OnChange: true}, p.gateway, h.at)
		}
	}
	if notice, ok := h.unbinds[turbine][s.Kind][s.Index]; ok {
		p.add(s, notice)
	}
}

// look reads the logs of the edges that answer in time.
func (w *Write) look(turbine int, kinds sample.Kinds, span sample.Span) []log.Entry {
	ctx, cancel := context.WithTimeout(context.Background(), lookPatience)
	defer cancel()
	return w.in.Sink.Gather(ctx, log.Query{Turbine: turbine, Kinds: kinds, Span: span})
}
