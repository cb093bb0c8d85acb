package series

import (
	"cmp"
	"iter"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// steady is a chain of field entries in which there is nothing to decide: in their order of arrival,
// each periodic sensor's times rise, and no step is long enough to hide a loss. Most entries are like that.
// A span inside a chain is copied straight out of its samples, which gives what a group would, for far less work.
type steady struct {
	shape   Shape
	entries []part
	// cells is their samples, decoded once. newest is those of the last entry, until any are forgotten.
	cells, newest []cell
	decoded       []cell // If set, those of the entry that it is about to take.
	sensors       []progress
	session       uint16 // Of all its samples.
	guess         Guess  // The same.
	turn          uint16 // The last entry's number, which wraps.
	// latest is the arrival of the last entry, and earliest its first time.
	latest   logged
	earliest sample.Time
	// end and arrived are the latest sample and the latest arrival of all entries. outside is the same for those before the chain.
	all, outside struct{ end, arrived sample.Time }
	// known is the span in which the chain has every sample that is due.
	known sample.Span
	// Every sensor has come as far as slowest, and none has another sample by due.
	slowest, due sample.Time
	// wide stays set once a value has needed a float64, since the codec starts afresh at each change of width.
	wide       bool
	hadCaveats bool // In the last span that was read.
}

// progress is one sensor's first and last time in a chain, and its last step.
type progress struct{ first, last, step sample.Time }

// margin is how far from a chain's span another entry must lie to have no bearing on it.
func (shape Shape) margin() sample.Time { return longestStep(shape.Period) + NudgeRoom }

// paceShown is a time within which a chain has all the steps that its sensors' pace is judged from.
func (shape Shape) paceShown() sample.Time { return (paceSteps + 2) * shape.margin() }

func arrivalOf(e *log.Entry) *logged { return &logged{arrived: e.Arrived, entry: e.ID} }

// add takes an entry of the chain's kind, and returns its earliest time. One that doesn't extend the chain ends it.
func (s *steady) add(e part) (earliest sample.Time, extends bool) {
	s.all.end = max(s.all.end, e.Span.To)
	s.all.arrived = max(s.all.arrived, e.Arrived)
	if !s.follow(e) {
		clear(s.sensors)
		s.cells, s.newest = s.cells[len(s.cells):], nil // A copy of the chain may keep those before.
		s.entries, s.latest, s.known, s.outside = nil, logged{}, sample.Span{}, s.all
		return 0, false
	}
	s.entries, s.latest = append(s.entries, e), *arrivalOf(e.Entry)
	s.known = sample.Span{From: max(s.outside.end+s.shape.margin(), s.outside.arrived), To: sample.Forever}
	s.slowest, s.due = sample.Forever, sample.Forever
	for _, p := range s.sensors {
		s.known.From = max(s.known.From, cmp.Or(p.first, sample.Forever))
		s.slowest, s.due = min(s.slowest, p.last), min(s.due, p.last+sample.Clearance(min(p.step, s.shape.Period)))
	}
	s.known.To = s.slowest + sample.Clearance(s.shape.Period)
	if s.slowest == s.known.From && s.slowest%sample.Second == 0 && s.shape.Period <= sample.Second/2 { // It may be the first of a rounded second.
		s.known.To, s.due = s.slowest, s.slowest
	}
	return s.earliest, true
}

// follow moves each sensor's progress through an entry, as long as that is steady.
func (s *steady) follow(e part) bool {
	plain := e.Form == log.Field && e.Flags == 0 && !s.shape.OnChange
	if !plain || byArrival(arrivalOf(e.Entry), &s.latest) <= 0 {
		return false
	}
	if s.sensors == nil {
		s.sensors = make([]progress, s.shape.Sensors)
	}
	s.earliest = sample.Forever
	had := len(s.cells)
	s.cells = append(s.cells, s.decoded...)
	for kind, section := range (&log.Entry{Data: e.data}).FieldSections {
		if kind == s.shape.Kind && plain && s.decoded == nil {
			s.cells, plain = appendCells(s.cells, section, len(s.sensors), s.shape.Rewired)
		}
	}
	if !plain {
		return false
	}
	s.newest = s.cells[had:]
	if len(s.entries) == 0 && len(s.newest) > 0 {
		s.session, s.guess = s.newest[0].session, s.newest[0].guess
	}
	s.turn++
	for i := range s.newest {
		s.newest[i].turn = s.turn
		p, at := &s.sensors[s.newest[i].sensor], s.newest[i].at
		if p.first == 0 {
			p.first, p.last = at, at-s.shape.Period
		}
		p.step, p.last = at-p.last, at
		if p.step <= 0 || p.step > longestStep(s.shape.Period) || s.newest[i].session != s.session || s.newest[i].guess != s.guess {
			return false
		}
		s.earliest = min(s.earliest, at)
	}
	return s.earliest != sample.Forever
}

// readingsOf ranges over what a field gateway said of a kind in an entry. Each is good until the next.
func readingsOf(e *log.Entry, kind sample.KindID) iter.Seq[*Reading] {
	return func(yield func(*Reading) bool) {
		if e.Form != log.Field || e.Flags&log.Carry != 0 {
			return
		}
		for other, section := range e.FieldSections {
			if other != kind {
				continue
			}
			in := openBody(log.SectionBody(section))
			for in.next() {
				if !yield(&in.Reading) {
					return
				}
			}
		}
	}
}

// covers reports whether read can give a span. An empty one stands for its start.
func (s *steady) covers(span sample.Span) bool {
	return len(s.entries) > 0 && s.known.From <= span.From && span.To <= s.known.To
}

// whole is Feed.periodicWhole, for a frontier that the chain covers.
func (s *steady) whole(limit sample.Time) sample.Time { return max(s.slowest, min(limit, s.due)) }

// forget drops the entries that have nothing to say of the time after t, but for the last.
func (s *steady) forget(t, heard sample.Time) {
	old := 0
	for old < len(s.entries)-1 && s.entries[old].Span.To+s.shape.margin() <= t && s.entries[old].Arrived <= heard {
		old++
	}
	s.entries = slices.Delete(s.entries, 0, old)
	if s.hadCaveats { // The next may go by each sensor's last sample.
		t -= s.shape.margin()
	}
	isTooRoomy := cap(s.cells) > max(usualRoom, 8*len(s.cells)) && s.newest != nil // As after a backlog.
	if s.cells, s.newest = dropThrough(s.cells, t), nil; isTooRoomy {
		s.cells = append([]cell(nil), s.cells...)
	}
}

// forgetNewest drops the last entry's samples up to some time.
func (s *steady) forgetNewest(t sample.Time) {
	s.cells, s.newest = s.cells[:len(s.cells)-len(s.newest)+len(dropThrough(s.newest, t))], nil
}

// cellsOf returns an entry's samples if the chain has just taken it, and else nil.
func (s *steady) cellsOf(e *log.Entry) []cell {
	if s.latest.entry != e.ID || s.latest.arrived != e.Arrived {
		return nil
	}
	return s.newest
}

// read takes, by sensor, the hearings of any entries that are not of the chain.
func (s *steady) read(span sample.Span, heard bool, others []untimely) Stretch {
	own := roomFor(len(s.cells))
	defer own.leave()
	out, served := Stretch{Span: span}, &own.served
	isFrame := served.fill(s.cells, s.shape.Sensors, span)
	if isFrame {
		s.wide = s.wide || slices.ContainsFunc(served.values, sample.IsWide)
		served.wide = s.wide
		out.Runs = served.encode(s.shape.Kind, own)
		out.Caveats = s.timings(span, served.offset != 0 && len(served.times) > 0, served.hasEverySensor())
	} else {
		columns := own.sorted(s.cells, s.shape.Sensors, span)
		out.Runs = own.pack(s.shape.Kind, columns)
		hasOffset := slices.ContainsFunc(own.points, func(p sample.Point) bool { return p.Offset != 0 })
		out.Caveats = s.timings(span, hasOffset, !slices.ContainsFunc(columns, func(points []sample.Point) bool { return len(points) == 0 }))
	}
	if s.guess != 0 {
		out.Caveats = out.Caveats.Append(s.guess.caveat(0, s.shape.Sensors, span)).Joined()
	}
	if !heard || others == nil && !s.anyUntimely() {
		return out
	}
	if !isFrame {
		own.hearings = own.hearings[:0]
		for _, c := range s.cells {
			own.hearings = append(own.hearings, cell{at: c.at, sensor: c.sensor})
		}
		served.fill(own.hearings, s.shape.Sensors, span)
	}
	s.hear(span, others, own)
	if out.HeardApart = !slices.Equal(served.ends, own.heard.ends) || !slices.Equal(served.times, own.heard.times); out.HeardApart {
		out.Heard = own.heard.encode(s.shape.Kind, own)
	}
	return out
}

func (s *steady) anyUntimely() bool {
	return slices.ContainsFunc(s.entries, func(e part) bool { return !isTimely(e.Span, e.Arrived) })
}

// hear puts what group.hearings gives in a room's frame for those.
func (s *steady) hear(span sample.Span, others []untimely, own *room) {
	own.hearings = own.hearings[:0]
	for sensor := range others {
		for _, at := range others[sensor].within(span) {
			own.hearings = append(own.hearings, cell{at: at, sensor: uint16(sensor)})
		}
	}
	for _, e := range s.entries {
		if !mayBeHeardIn(e.Entry, span) && e.Span.Clip(timelyFor(e.Arrived)).Clip(span).Empty() {
			continue
		}
		for r := range readingsOf(e.entry(), s.shape.Kind) {
			c := cell{at: heardAt(r.Farm(), e.Arrived), sensor: r.Sensor}
			if n := len(own.hearings); span.Has(c.at) && (n == 0 || own.hearings[n-1] != c) {
				own.hearings = append(own.hearings, c)
			}
		}
	}
	own.heard.fill(own.hearings, s.shape.Sensors, span)
	own.heard.sortTimes()
}
