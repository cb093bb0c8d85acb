package series

import (
	"cmp"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// A field gateway sees nothing of an import, and doesn't report a steady value again. So that goes to the sensor's new id, with all that is known of it.

// Bequest is what one report-on-change kind left to another at an import.
type Bequest struct {
	From Shape
	At   sample.Time
	// heirs has each sensor's new index, by its old one.
	heirs map[uint16]uint16
}

// BequestOf returns what a kind that a turbine lost at some time left to another. There is none unless their values mean the same.
func BequestOf(cat *catalog.Catalog, t *catalog.Turbine, gone, kind sample.KindID, at sample.Time) (_ Bequest, found bool) {
	if int(gone) >= len(cat.Kinds) { // Headquarters has gone back to an earlier catalogue.
		return Bequest{}, false
	}
	was := &cat.Kinds[gone]
	if !was.OnChange || was.Unit != cat.Kinds[kind].Unit {
		return Bequest{}, false
	}
	heirs := map[uint16]uint16{}
	for i, heir := range Heirs(cat, t, gone) {
		if heir.Kind == kind {
			heirs[uint16(i)] = uint16(heir.Index)
		}
	}
	return Bequest{Shape{Kind: gone, Sensors: was.Count, OnChange: true}, at, heirs}, len(heirs) > 0
}

// Entries takes both kinds' entries around the import. It returns those that give a value to each heir that had none by then, with that value's arrival.
// Log the notices first, since a value shows that its bequest is done.
func (b *Bequest) Entries(old, had []log.Entry, turbine int, shape Shape) (notices, values []log.Entry) {
	heirs := gather(had, shape)
	isItsLapse := func(e log.Entry) bool {
		return e.Flags == log.Changes && e.Span == sample.Span{From: b.At - 1, To: b.At}
	}
	own, shared := gather(slices.DeleteFunc(old, isItsLapse), b.From).inForce(b.At + mostAhead)
	var samples []logged
	for _, l := range own {
		heir, ok := b.heirs[l.Sensor]
		// Only its own taker can tell when a connection that vouches for a value ends.
		if l.Sensor = heir; !ok || l.Mode == Affirm || l.Mode == Unbind || countThrough(heirs.sensor(heir).kept, b.At+mostAhead) > 0 {
			continue
		}
		if l.IsSample() {
			samples = append(samples, l)
		} else if l.Mode != Doubt || l.Time != b.At { // A carry may repeat the lapse.
			shared = append(shared, l)
		}
	}
	if len(samples) == 0 {
		return nil, nil
	}
	return b.byArrival(shared, turbine, shape.Kind), b.byArrival(samples, turbine, shape.Kind)
}

// byArrival makes an entry for each arrival and second, since one is read for all of its span.
func (b *Bequest) byArrival(list []logged, turbine int, kind sample.KindID) (entries []log.Entry) {
	groups := map[[2]sample.Time][]Reading{}
	for _, l := range list {
		key := [2]sample.Time{cmp.Or(l.arrived, b.At), l.Farm() / sample.Second}
		groups[key] = append(groups[key], l.Reading)
	}
	for _, key := range slices.SortedFunc(maps.Keys(groups), func(a, b [2]sample.Time) int { return slices.Compare(a[:], b[:]) }) {
		e, readings := log.Entry{Turbine: turbine, Form: log.Field, Flags: log.Changes, Arrived: key[0], Kinds: sample.KindsOf(kind)}, groups[key]
		for _, r := range readings {
			e.Span = e.Span.Hull(sample.Span{From: r.Farm() - 1, To: r.Farm()})
		}
		SortBySensor(readings)
		e.Data = log.AppendSection(nil, kind, AppendReadings(nil, readings))
		entries = append(entries, e)
	}
	return entries
}
