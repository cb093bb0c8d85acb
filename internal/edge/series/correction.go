package series

import (
	"cmp"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Correction gathers the entries that move one turbine's misdated samples to their right times.
// It never changes an entry: it logs the samples again, and then voids their first copies.
type Correction struct {
	// Within is the farm times of the samples that it may move.
	Within sample.Span
	Clocks []records.Clock // The turbine's.
	Now    sample.Time
	// MoreBefore is set by Add, if there seem to be misdated samples before Within too.
	MoreBefore bool
	// MoreToCome is set by Add, if samples that are still to come may show some change to be misdated.
	MoreToCome bool

	moved map[log.ID]*log.Entry // By the entry that each replaces.
	voids []log.Entry
	moves []move // Of periodic samples, but for those after a step back.

	leadUps   []leadUp
	timely    []timely
	disproved []sample.Time // When steps back were seen that were none.
}

// move is a change of offset, for what arrived at one time, since a source time.
type move struct{ arrived, since, from, to sample.Time }

// Reach returns the span whose entries bear on the correction.
func (c *Correction) Reach() sample.Span {
	const showsPace = 40 * sample.Second
	return sample.Span{From: c.Within.From - showsPace, To: c.Within.To + showsPace}
}

// Add takes all that the logs have of a kind in Reach. Add the periodic kinds first, each with the entries
// of the report-on-change kinds too, whose signs of life move with it.
func (c *Correction) Add(entries []log.Entry, shape Shape) {
	entries = slices.Clone(entries)
	slices.SortFunc(entries, func(a, b log.Entry) int { return byID(a.ID, b.ID) })
	sections := standingSections(entries, shape.Kind)
	if !shape.OnChange {
		c.noteTimely(sections)
	}
	bySensor := make([][]dating, shape.Sensors)
	before := make([]int, shape.Sensors)
	for _, s := range sections {
		for i := range s.readings {
			r := &s.readings[i]
			if r.HasTime() && int(r.Sensor) < shape.Sensors {
				bySensor[r.Sensor] = append(bySensor[r.Sensor], dating{Reading: r, arrived: s.entry.Arrived, right: r.Offset})
			}
		}
		for sensor, all := range bySensor {
			markSteps(all[before[sensor]:])
			before[sensor] = len(all)
		}
	}
	rights := map[*Reading]sample.Time{}
	for index, all := range bySensor {
		sensor := records.SensorOf(shape.Kind, uint16(index))
		for _, d := range c.redateEras(all, sensor, c.stepsOf(sensor, shape), shape) {
			switch {
			case d.right == d.Offset:
			case c.Within.Has(d.Farm()):
				rights[d.Reading] = d.right
			case d.Farm() <= c.Within.From:
				c.MoreBefore = true
			}
		}
	}
	c.replace(sections, rights, shape)
	if !shape.OnChange {
		c.moveSigns(entries)
	}
}

// stepsOf returns the steps back that a sensor may have been through. A change is too rare to show one, and goes by those of periodic sensors.
func (c *Correction) stepsOf(sensor records.SensorID, shape Shape) (steps []records.SetBack) {
	if !shape.OnChange {
		return records.SetBacks(c.Clocks, sensor)
	}
	for _, clock := range c.Clocks {
		if clock.Since != 0 {
			steps = append(steps, records.SetBacks(c.Clocks, clock.Sensors[0])...)
		}
	}
	return steps
}

func byID(a, b log.ID) int {
	return cmp.Or(cmp.Compare(a.Taker, b.Taker), cmp.Compare(a.Number, b.Number))
}

// section is one entry's readings of a kind.
type section struct {
	entry    *log.Entry
	readings []Reading
}

// standingSections leaves out repeats, and what has been voided. The entries are sorted by id.
func standingSections(entries []log.Entry, kind sample.KindID) (sections []section) {
	voided := map[log.ID]bool{}
	for i := range entries {
		e := &entries[i]
		if n := len(sections); n > 0 && sections[n-1].entry.ID == e.ID {
			continue
		}
		s := section{entry: e}
		for r := range readingsOf(e, kind) {
			if r.Mode == Void {
				voided[r.voids()] = true
			} else {
				s.readings = append(s.readings, *r)
			}
		}
		if len(s.readings) > 0 {
			sections = append(sections, s)
		}
	}
	return slices.DeleteFunc(sections, func(s section) bool { return voided[s.entry.ID] })
}

// followPeriodic moves changes as the periodic samples that came with them, if their clocks seemed about as fast.
func (c *Correction) followPeriodic(changes []dating) {
	const together, longestMessage = sample.Second, 30 * sample.Second
	for i := range changes {
		d := &changes[i]
		for _, m := range c.moves {
			cameWith := distance(m.arrived, d.arrived) <= together && d.Time >= m.since-together
			if cameWith && distance(m.from, d.Offset) <= longestMessage {
				d.right = min(d.right, m.to)
			}
		}
	}
}

// replace notes a new copy and a void for each section that has a sample to move.
func (c *Correction) replace(sections []section, rights map[*Reading]sample.Time, shape Shape) {
	void := log.Entry{Form: log.Field, Flags: log.Void, Arrived: c.Now, Kinds: sample.KindsOf(shape.Kind)}
	var voids []Reading
	for _, s := range sections {
		var last move
		for i := range s.readings {
			if right, moves := rights[&s.readings[i]]; moves {
				last = move{s.entry.Arrived, cmp.Or(last.since, s.readings[i].Time), s.readings[i].Offset, right}
				s.readings[i].Offset = right
			}
		}
		if last == (move{}) {
			continue
		}
		if !shape.OnChange && last.to < last.from+mostAhead {
			c.moves = append(c.moves, last)
		}
		c.copyTo(s.entry, shape.Kind, slices.DeleteFunc(s.readings, func(r Reading) bool { return !r.IsSample() }))
		voids = append(voids, voidOf(s.entry.ID))
		void.Turbine, void.Span = s.entry.Turbine, void.Span.Hull(s.entry.Span)
	}
	if len(voids) == 0 {
		return
	}
	if shape.OnChange {
		// It must outlast every Carry that repeats one of the samples.
		void.Flags, void.Span.To = log.Void|log.Changes, max(void.Span.To, c.Now+2*mostAhead)
	}
	void.Data = log.AppendSection(nil, shape.Kind, AppendReadings(nil, voids))
	c.voids = append(c.voids, void)
}

// copyTo adds some readings to the entry that replaces one.
func (c *Correction) copyTo(old *log.Entry, kind sample.KindID, readings []Reading) {
	if c.moved == nil {
		c.moved = map[log.ID]*log.Entry{}
	}
	e := c.moved[old.ID]
	if e == nil {
		e = &log.Entry{Turbine: old.Turbine, Form: log.Field, Flags: old.Flags, Arrived: old.Arrived}
		c.moved[old.ID] = e
	}
	for _, r := range readings {
		e.Span = e.Span.Hull(sample.Span{From: r.Farm() - 1, To: r.Farm()})
	}
	e.Kinds = e.Kinds.Or(sample.KindsOf(kind))
	e.Data = log.AppendSection(e.Data, kind, AppendReadings(nil, readings))
}

// moveSigns has each new copy say whose it is, to the kinds that the first one told.
func (c *Correction) moveSigns(entries []log.Entry) {
	for i := range entries {
		old := &entries[i]
		e := c.moved[old.ID]
		if e == nil {
			continue
		}
		for kind := range old.Kinds.Minus(e.Kinds).All() {
			for r := range readingsOf(old, kind) {
				if r.Mode == Alive {
					c.copyTo(old, kind, []Reading{{Time: e.Span.To, Gateway: r.Gateway, Mode: Alive}})
				}
				break
			}
		}
	}
}

// Entries returns what to log. Log the voids only once the new copies are on two disks.
func (c *Correction) Entries() (copies, voids []log.Entry) {
	for _, id := range slices.SortedFunc(maps.Keys(c.moved), byID) {
		copies = append(copies, *c.moved[id])
	}
	return copies, c.voids
}
