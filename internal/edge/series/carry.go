package series

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/lastvalue"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// Carry returns a section for a Carry entry: the field readings that are in force at a time.
// It is nil if there are none.
func Carry(had []log.Entry, shape Shape, at sample.Time) (section []byte) {
	var body []byte
	for _, l := range slices.Concat(gather(had, shape).inForce(at)) {
		if body = appendCarried(body, l); l.unread != 0 {
			body = appendCarried(body, l.stall())
		}
	}
	if body == nil {
		return nil
	}
	return log.AppendSection(nil, shape.Kind, body)
}

// inForce returns those readings: the sensors' own, and those for the whole kind.
func (g *group) inForce(at sample.Time) (own, shared []logged) {
	var notices []lastvalue.Notice
	for i := range g.sensors {
		s := &g.sensors[i]
		wills := s.dropOldWills(at)
		for _, n := range s.value.InForce(at, wills, &g.origins) {
			own, notices = append(own, loggedOf(&n, i)), append(notices, n)
		}
		own = append(own, s.withFailures(s.lastSaid(at), at)...)
	}
	g.origins.DropSources(at, g.hasValueOf)
	for _, n := range g.origins.InForce(at, notices) {
		shared = append(shared, loggedOf(&n, 0))
	}
	return own, shared
}

// lastSaid returns all samples of the last time up to at, so that a resend of them is still known for one.
// What was put aside of their messages goes too: without it, the rest of a message could pass for a resend.
// So do those before a will, which hold again when it ends, and other sessions' samples of the same change.
// So does what shows how far a twin's legs have come.
func (s *sensor) lastSaid(at sample.Time) []logged {
	n := countThrough(s.kept, at)
	if n == 0 {
		return nil
	}
	last := s.kept[n-1].Farm()
	said := slices.Clone(s.kept[min(countThrough(s.kept, last-1), s.bearingOn(n-1)):n])
	messages := map[log.ID]bool{}
	for _, l := range said {
		messages[l.entry] = true
	}
	for _, l := range s.resends[countThrough(s.resends, last-1):countThrough(s.resends, last)] {
		if messages[l.entry] {
			said = append(said, l)
		}
	}
	said = append(said, slices.DeleteFunc(s.stepsOfLegs(sample.Span{From: last - 1, To: last}), func(l logged) bool { return messages[l.entry] })...)
	if !slices.ContainsFunc(said, func(l logged) bool { return !l.isWill() }) {
		return append(s.lastSaid(last-1), said...)
	}
	return said
}

// WithoutCarriesOf leaves out the carries that repeat something of an entry, beside which News would take that for a resend.
// A carry is dated from when it began, so it can seem to have come before what it has read.
func WithoutCarriesOf(entries []log.Entry, id log.ID, kind sample.KindID) []log.Entry {
	repeats := func(e log.Entry) bool {
		if e.Flags&log.Carry == 0 || id == (log.ID{}) {
			return false
		}
		for of, section := range e.FieldSections {
			for l := range carried(log.SectionBody(section)) {
				if of == kind && l.entry == id {
					return true
				}
			}
		}
		return false
	}
	if !slices.ContainsFunc(entries, repeats) {
		return entries
	}
	return slices.DeleteFunc(slices.Clone(entries), repeats)
}

// appendCarried writes a reading with its origin, so that it is never counted beside the one that it repeats:
//
//	arrived i64, taker u64, number u64, place uvarint, size u8, and a section's body of one reading
func appendCarried(dst []byte, l logged) []byte {
	dst = le.AppendUint64(dst, uint64(l.arrived))
	dst = le.AppendUint64(dst, l.entry.Taker)
	dst = le.AppendUint64(dst, l.entry.Number)
	dst = binary.AppendUvarint(dst, uint64(l.place))
	body := AppendReadings(nil, []Reading{l.Reading})
	dst = append(dst, byte(len(body)))
	return append(dst, body...)
}

// carried ranges over the readings of a Carry entry's section.
func carried(body []byte) iter.Seq[logged] {
	return func(yield func(logged) bool) {
		for in := (cursor{data: body}); !in.done(); {
			var l logged
			l.arrived = sample.Time(in.uint64())
			l.entry.Taker = in.uint64()
			l.entry.Number = in.uint64()
			l.place = int32(in.uvarint())
			size := int(in.byte())
			one := openBody(in.take(size))
			one.next()
			l.Reading = one.Reading
			if !yield(l) {
				return
			}
		}
	}
}
