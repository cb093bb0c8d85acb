package field

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A sample whose sensor only a later message can name is parked in the logs, so that it may be acknowledged, and any edge can
// read it with that message. It is logged as a Named notice, which changes nothing that is read. A note says where to look.

const (
	// parkAhead is how far a note reaches beyond the last parked sample, so that few are needed.
	parkAhead = 10 * sample.Second
	// unparkAtOnce is the span of arrivals that one read of the logs takes.
	unparkAtOnce = 5 * sample.Second
	// parkedFor is how long before the latest a sample may have been parked.
	parkedFor = sample.Hour
)

// Parked is a sample as its protocol has it. Sensor, Bits and Form mean what the protocol likes.
type Parked struct {
	Time    sample.Time // Source time.
	Bits    uint64
	Sensor  uint32
	Form    uint16
	Quality sample.Quality
}

// parkedAt is the note of where a device's parked samples are.
type parkedAt struct {
	Group   sample.Group
	Arrived sample.Spans
}

// parking is what a write parks, and the keys of the devices whose parked samples it has.
type parking struct {
	parked
	lots     []*Lot
	unparked []uint64
}

// Lot takes one device's samples of one write.
type Lot struct {
	sender   *Sender
	key      uint64
	group    sample.Group
	arrived  sample.Time
	readings []series.Reading
}

func (w *Write) whereParked(device string) (key uint64, at parkedAt) {
	key = w.deviceKey(device + "/parked")
	if note := w.in.Sink.Noted(key); note != nil {
		must.Do(records.Unmarshal(note, &at))
	}
	return key, at
}

// Lot returns that of a device of a part's turbine. Park at least one sample in it.
func (w *Write) Lot(p *Part, device string) *Lot {
	key, at := w.whereParked(device)
	if i := slices.IndexFunc(w.parking.lots, func(l *Lot) bool { return l.key == key }); i >= 0 {
		return w.parking.lots[i]
	}
	if len(at.Arrived) == 0 {
		at.Group = sample.Group{Turbine: p.entry.ID, Kind: p.quietestKind()}
	}
	if !at.Arrived.Covers(sample.Span{From: w.Arrived - 1, To: w.Arrived + parkAhead/2}) {
		at.Arrived = at.Arrived.Add(sample.Span{From: w.Arrived - 1, To: w.Arrived + parkAhead})
		at.Arrived = at.Arrived.Clip(sample.Span{From: w.Arrived - parkedFor, To: sample.Forever})
		w.in.Sink.Note(state.Note{Key: key, Value: records.Marshal(at)})
	}
	lot := &Lot{sender: w.sender, key: key, group: at.Group, arrived: w.Arrived}
	w.parking.lots = append(w.parking.lots, lot)
	w.in.mu.Lock()
	defer w.in.mu.Unlock()
	w.in.unkept = append(w.in.unkept, lot)
	return lot
}

// quietestKind returns the kind whose entries are cheapest to read. It is periodic if any is, since any other takes an entry for a sign of life.
func (p *Part) quietestKind() sample.KindID {
	cat := p.index.cat
	cost := func(id sample.KindID) float64 {
		if cat.Kinds[id].OnChange {
			return math.Inf(1)
		}
		return cat.Hz(p.entry, id) * float64(cat.Kinds[id].Count)
	}
	if kinds := cat.Models[p.entry.Model].Kinds; len(kinds) > 0 {
		return slices.MinFunc(kinds, func(a, b sample.KindID) int { return cmp.Compare(cost(a), cost(b)) })
	}
	return 0
}

// Park adds a sample.
func (l *Lot) Park(s Parked) {
	l.readings = append(l.readings, series.Reading{
		Mode: series.Named, Gateway: uint32(l.key), Time: s.Time, Offset: l.arrived - s.Time,
		Value: math.Float64frombits(s.Bits), Status: s.Sensor, Session: s.Form, Quality: s.Quality,
	})
}

func (w *Write) parkedEntries() (entries []log.Entry) {
	for _, l := range w.parking.lots {
		entries = append(entries, log.Entry{
			Turbine: l.group.Turbine, Form: log.Field, Arrived: l.arrived, Span: instant(l.arrived), Kinds: sample.KindsOf(l.group.Kind),
			Data: log.AppendSection(nil, l.group.Kind, series.AppendReadings(nil, l.readings)),
		})
	}
	return entries
}

// Unpark calls add with each of a device's parked samples, in order of arrival, and a write that has room for it.
// They stay parked until each is done, and all those writes are on two disks.
func (w *Write) Unpark(device string, add func(*Write, Parked) (isDone bool)) (isWhole bool) {
	key, at := w.whereParked(device)
	if len(at.Arrived) == 0 {
		return true
	}
	into, isWhole := w, w.in.Sink.Healthy()
	commit := func() {
		if into != w {
			isWhole = into.Start(context.Background())() == nil && isWhole
		}
	}
	unkept := w.unkept(key)
	for _, rest := range at.Arrived.Clip(sample.Span{To: w.Arrived + tolerance}) {
		for ; !rest.Empty(); rest.From += unparkAtOnce {
			samples, ok := w.parkedIn(key, at.Group, rest.Clip(sample.Span{To: rest.From + unparkAtOnce}), unkept)
			isWhole = isWhole && ok
			for _, s := range samples {
				if into.Len() >= HalfFull {
					commit()
					into = must.Get(w.in.NewWrite(w.protocol, w.who)) // A farm never loses its catalogue.
				}
				isWhole = add(into, s) && isWhole
			}
		}
	}
	if commit(); isWhole {
		w.parking.unparked = append(w.parking.unparked, key)
	}
	return isWhole
}

// parkedIn returns those that arrived in a span. It reports false if an edge has hung.
func (w *Write) parkedIn(key uint64, g sample.Group, span sample.Span, unkept []series.Reading) (samples []Parked, ok bool) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*lookPatience)
	defer cancel()
	entries := w.in.Sink.Gather(ctx, log.Query{Turbine: g.Turbine, Kinds: sample.KindsOf(g.Kind), Span: span})
	for _, r := range append(series.NamedIn(entries, g.Kind, uint32(key)), unkept...) {
		if span.Has(r.Farm()) {
			samples = append(samples, Parked{Time: r.Time, Bits: math.Float64bits(r.Value), Sensor: r.Status, Form: r.Session, Quality: r.Quality})
		}
	}
	return samples, ctx.Err() == nil
}

func (w *Write) forgetUnparked() {
	for _, key := range w.parking.unparked {
		w.in.Sink.Note(state.Note{Key: key})
	}
}

// unkept returns what the write's connection has parked of a device, and the logs may lack.
func (w *Write) unkept(key uint64) (readings []series.Reading) {
	w.in.mu.Lock()
	defer w.in.mu.Unlock()
	for _, l := range w.in.unkept {
		if l.key == key && l.sender == w.sender {
			readings = append(readings, l.readings...)
		}
	}
	return readings
}

func (w *Write) dropLots() {
	if len(w.parking.lots) == 0 {
		return
	}
	w.in.mu.Lock()
	defer w.in.mu.Unlock()
	w.in.unkept = slices.DeleteFunc(w.in.unkept, func(l *Lot) bool { return slices.Contains(w.parking.lots, l) })
}
