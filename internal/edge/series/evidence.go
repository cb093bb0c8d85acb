package series

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/dating"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// To date a sample costs fifty times as much as to read it. So a Correction first looks for anything that a right clock can't have sent.

// hasEvidence goes by the entries' headers first, and then by each sensor's stamps. If it finds none, it says whether more might yet come to light.
func (c *corrector) hasEvidence(shapes []Shape) bool {
	var search Search
	isEvident := IsEvident(nil, c.lineages, c.terms) || slices.ContainsFunc(c.entries, isOdd)
	if isEvident || search.finds(c.entries, shapes, sample.Span{From: -sample.Forever, To: sample.Forever}, c.terms) {
		return true
	}
	found, unsettled := search.End()
	c.Unsettled = unsettled && !found
	return found
}

// IsEvident reports whether a turbine's field entries must be dated, whatever their data.
func IsEvident(headers []log.Entry, lineages Lineages, terms dating.Terms) bool {
	return len(terms.Clocks) > 0 || lineages.Kinds() != "" || slices.ContainsFunc(headers, func(e log.Entry) bool { return isOdd(&e) })
}

func isOdd(e *log.Entry) bool {
	return e.Flags&log.Void != 0 || e.Timing != "" || dating.InFuture(e.Arrived-e.Span.To, 0)
}

// Search looks for evidence in the data of entries that are not evident, a slice of their stamps at a time. A resend lies in the same
// slice as its first copy, so only a little of each sensor is kept from one to the next. The zero Search has seen nothing.
type Search struct {
	sensors map[sample.KindID][]rising
}

// Finds takes the next slice, and all the entries that meet it, in any order. It is of no more use once it has found some.
func (s *Search) Finds(entries []log.Entry, shapes []Shape, slice sample.Span, terms dating.Terms) bool {
	return s.finds(asTheyCame(entries), shapes, slice, terms)
}

func (s *Search) finds(all []*log.Entry, shapes []Shape, slice sample.Span, terms dating.Terms) bool {
	if s.sensors == nil {
		s.sensors = map[sample.KindID][]rising{}
	}
	var firsts [][]firstCopy // Each sensor's in the slice, for the kind at hand.
	for _, shape := range shapes {
		terms.Pause()
		if s.sensors[shape.Kind] == nil && !shape.OnChange {
			s.sensors[shape.Kind] = make([]rising, shape.Sensors)
		}
		sensors := s.sensors[shape.Kind]
		firsts = slices.Grow(firsts[:0], len(sensors))[:len(sensors)]
		for i := range firsts {
			firsts[i] = firsts[i][:0]
		}
		entries, repeated := standing(all, shape.Kind)
		for _, e := range entries {
			if hasEvidenceIn(e, shape.Kind, slice, sensors, firsts) {
				return true
			}
		}
		if slices.ContainsFunc(repeated, func(l logged) bool { return l.Offset != 0 && l.Mode != lived }) { // That one's is its length.
			return true
		}
	}
	return false
}

func hasEvidenceIn(e *log.Entry, kind sample.KindID, slice sample.Span, sensors []rising, firsts [][]firstCopy) bool {
	beyond := -1 // The last sensor that has had a sample of a later slice.
	for r := range readingsOf(e, kind) {
		switch sensor := int(r.Sensor); {
		case r.Offset != 0:
			return true
		case !r.HasTime() || sensor >= len(sensors):
		case r.Time > slice.To:
			beyond = sensor
		case r.Time > slice.From && (beyond == sensor || !sensors[sensor].add(r, e, &firsts[sensor])):
			return true
		}
	}
	return false
}

// End reports whether the last messages are evidence and, if not, whether more might yet come to light.
func (s *Search) End() (found, unsettled bool) {
	for _, sensors := range s.sensors {
		for i := range sensors {
			last := &sensors[i]
			found = found || last.endsWithEvidence()
			// A steady sensor's second run begins as a resend does. A backlog that has stalled for long is dated by its end.
			unsettled = unsettled || last.resentAt != 0 || last.wasFarBack && !dating.OnTime(last.arrived-last.stamp, 0)
		}
	}
	return found, unsettled
}

// Clone returns one that can go on by itself.
func (s *Search) Clone() Search {
	clone := Search{sensors: map[sample.KindID][]rising{}}
	for kind, sensors := range s.sensors {
		clone.sensors[kind] = slices.Clone(sensors)
		for i := range sensors {
			clone.sensors[kind][i].lags = sensors[i].lags.Clone()
		}
	}
	return clone
}

// rising follows a sensor, while each of its samples is later than all that came before it, or resends one of those.
type rising struct {
	// These are of the latest.
	stamp, arrived sample.Time
	entry          log.ID
	paced          bool

	resentAt   sample.Time // When a resend came, if no new sample has since.
	wasFarBack bool
	lags       dating.FarLags
}

type firstCopy struct {
	stamp, arrived sample.Time
	says           uint64
}

// add takes the slice's samples as they came, and its first copies so far.
func (s *rising) add(r *Reading, e *log.Entry, firsts *[]firstCopy) (isRising bool) {
	if r.Time <= s.stamp {
		s.resentAt = max(s.resentAt, e.Arrived)
		had := *firsts
		i, found := slices.BinarySearchFunc(had, r.Time, func(one firstCopy, t sample.Time) int { return cmp.Compare(one.stamp, t) })
		return found && had[i].says == r.says() && had[i].arrived != e.Arrived
	}
	if e.Arrived < s.arrived || e.Arrived == s.arrived && byID(e.ID, s.entry) < 0 || e.Arrived != s.arrived && s.endsWithEvidence() {
		return false
	}
	if e.Arrived >= s.resentAt {
		s.resentAt = 0
	}
	s.stamp, s.arrived, s.entry, s.paced = r.Time, e.Arrived, e.ID, e.Paced
	s.wasFarBack = s.wasFarBack || e.Arrived-r.Time > dating.FarBack-dating.Tolerance
	*firsts = append(*firsts, firstCopy{r.Time, e.Arrived, r.says()})
	return true
}

// endsWithEvidence takes the latest sample for the last of its message.
func (s *rising) endsWithEvidence() bool {
	return s.arrived != 0 && s.lags.Holds(s.stamp, s.arrived, s.paced)
}
