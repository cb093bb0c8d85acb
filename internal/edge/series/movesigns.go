package series

import (
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// Periodic samples are signs of life to the report-on-change kinds. When they move, the signs must go with them, and leave their old times.

// moveSigns has each new copy say whose it is, to the kinds that the first one told.
func (c *corrector) moveSigns() {
	for _, old := range c.entries {
		for _, which := range c.copiesOf(old) {
			e := c.moved[which]
			if e.Flags != old.Flags {
				continue
			}
			runs := unbrokenIn(e)
			for kind := range old.Kinds.Minus(e.Kinds).All() {
				for r := range readingsOf(old, kind) {
					if r.Mode == Alive {
						c.copyTo(which, old, kind, movedSign(*r, runs))
					}
				}
			}
		}
	}
}

// unbrokenIn returns the spans in which an entry's samples have no pause of over AliveGap. A step of their clock may have hidden one.
func unbrokenIn(e *log.Entry) (runs sample.Spans) {
	for _, section := range e.FieldSections {
		for r := range Readings(log.SectionBody(section)) {
			runs = runs.Add(sample.Span{From: r.Farm() - 1, To: r.Farm() + AliveGap})
		}
	}
	for i := range runs {
		runs[i].To -= AliveGap
	}
	return runs
}

// movedSign returns a sign for each of a copy's runs.
func movedSign(sign Reading, runs sample.Spans) (signs []Reading) {
	if len(runs) == 1 {
		sign.Time, sign.Value = runs[0].To, min(sign.Value, float64(runs[0].Len()))
		return []Reading{sign}
	}
	for _, run := range runs {
		signs = append(signs, SignOfLife(sign.origin(), sign.Traits, run))
	}
	return signs
}

// voidSigns voids those of the entries whose samples have all been voided, now or by a move that was cut short.
func (c *corrector) voidSigns() {
	voided := map[log.ID]sample.Kinds{}
	note := func(e *log.Entry) {
		for kind := range e.Kinds.All() {
			for r := range voidsOf(e, kind) {
				voided[r.voids()] = voided[r.voids()].Or(sample.KindsOf(kind))
			}
		}
	}
	for _, e := range c.entries {
		note(e)
	}
	for i := range c.Voids {
		note(&c.Voids[i])
	}
	for _, e := range c.entries {
		if gone := voided[e.ID]; gone != "" && !e.Kinds.Minus(gone).Within(signedKinds(e)) {
			delete(voided, e.ID)
		}
	}
	vacated, left := map[sample.KindID]sample.Span{}, map[sample.KindID][]Reading{}
	for _, e := range c.entries {
		gone := voided[e.ID]
		if gone == "" {
			continue
		}
		for kind := range e.Kinds.Minus(gone).All() {
			vacated[kind], left[kind] = vacated[kind].Hull(e.Span), append(left[kind], voidOfSigns(e))
		}
	}
	for _, kind := range slices.Sorted(maps.Keys(left)) {
		c.Voids = append(c.Voids, c.void(Shape{Kind: kind, OnChange: true}, vacated[kind], left[kind]))
	}
}

// signedKinds returns those for which an entry has signs of life.
func signedKinds(e *log.Entry) (kinds sample.Kinds) {
	for kind, section := range e.FieldSections {
		if in := openBody(log.SectionBody(section)); in.next() && in.Mode == Alive {
			kinds = kinds.Or(sample.KindsOf(kind))
		}
	}
	return kinds
}

// void returns the entry for some voids, of entries that lie in a span.
func (c *corrector) void(shape Shape, span sample.Span, voids []Reading) log.Entry {
	void := log.Entry{
		Turbine: c.entries[0].Turbine, Form: log.Field, Flags: log.Void, Arrived: c.now, Span: span,
		Kinds: sample.KindsOf(shape.Kind), Data: log.AppendSection(nil, shape.Kind, AppendReadings(nil, voids)),
	}
	if shape.OnChange {
		// It must outlast every Carry that repeats what it voids.
		void.Flags, void.Span.To = log.Void|log.Changes, max(span.To, c.now+2*mostAhead)
	}
	return void
}
