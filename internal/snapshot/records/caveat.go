package records

import (
	"cmp"
	"slices"
	"sort"

	"github.com/windsnap/windsnap/internal/sample"
)

// Timing says how far the times of some samples can be trusted.
type Timing string

// The timings.
const (
	AsSent     Timing = "as_sent"    // Their own stamps, from a clock that seemed right within OnTime.
	Measured   Timing = "measured"   // With an offset that their gateway measured, or that an admin set.
	Estimated  Timing = "estimated"  // With an offset that their arrivals gave. They are late by their gateway's delay, if any.
	Unverified Timing = "unverified" // They came over OnTime after the times shown, or fit both sides of a clock's step.
	Arrival    Timing = "arrival"    // They had no stamps, and have the times at which they were read. Some may be resends.
	Stepped    Timing = "stepped"    // Their gateway saw its clock step forward among them, by no more than OnTime.
)

// OnTime is how far a sample's time may be from its arrival, and count as true.
const OnTime = 2 * sample.Second

// doubtful is in order of falling trust.
var doubtful = []Timing{Arrival, Estimated, Unverified}

// IsDoubtful reports whether times may be further than OnTime from the true ones.
func (t Timing) IsDoubtful() bool { return slices.Contains(doubtful, t) }

// Caveat is what a reader must know of some adjacent sensors of a group, in a span in which they have values.
// It is about their times, their values or their status. A source stage says it, and it goes with the
// samples to alerts and records. Nothing on that way decides it again.
type Caveat struct {
	First int         `cbor:"1,keyasint,omitempty"` // Counted from 0.
	Count int         `cbor:"2,keyasint,omitempty"`
	Span  sample.Span `cbor:"3,keyasint"`

	Timing Timing      `cbor:"4,keyasint,omitempty"`
	Offset sample.Time `cbor:"9,keyasint,omitempty"` // That of field samples.
	// With Unverified, they came from LeastLag to Lag after the times shown. Their true times can be that much later.
	LeastLag sample.Time `cbor:"10,keyasint,omitempty"`
	Lag      sample.Time `cbor:"5,keyasint,omitempty"`
	// Stall, with Arrival, is a time in which their edge stood still. They may have come at any moment of it.
	Stall sample.Span `cbor:"6,keyasint,omitzero"`

	// Unsure is why report-on-change values may be out of date, and Since is from when. Or it is why any may have been misread.
	Unsure Reason      `cbor:"7,keyasint,omitempty"`
	Since  sample.Time `cbor:"8,keyasint,omitempty"`

	// Status is the samples' OPC UA status code or, with Some, that of only some of them.
	Status uint32 `cbor:"11,keyasint,omitempty"`
	Some   bool   `cbor:"12,keyasint,omitempty"`
}

// Has reports whether the caveat is about a sensor, counted from 0.
func (c *Caveat) Has(sensor int) bool { return c.First <= sensor && sensor < c.First+c.Count }

// compareWords orders caveats by what they say. Those that are equal can be joined.
func compareWords(a, b *Caveat) int {
	if a.Some != b.Some {
		return map[bool]int{true: 1, false: -1}[a.Some]
	}
	return cmp.Or(cmp.Compare(a.Timing, b.Timing), cmp.Compare(a.Stall.From, b.Stall.From), cmp.Compare(a.Stall.To, b.Stall.To),
		cmp.Compare(a.Offset, b.Offset), cmp.Compare(a.Unsure, b.Unsure), cmp.Compare(a.Since, b.Since), cmp.Compare(a.Status, b.Status))
}

// Caveats are those of one group. Only Append and AddTimings change their receiver.
type Caveats []Caveat

// Append adds a caveat, unless its span is empty. It joins it to the last, if that says the same of the same sensors, and touches it.
func (list Caveats) Append(c Caveat) Caveats {
	if c.Span.Empty() {
		return list
	}
	if n := len(list); n > 0 {
		last := &list[n-1]
		touches := last.Span.To >= c.Span.From && c.Span.To >= last.Span.From
		if touches && last.First == c.First && last.Count == c.Count && compareWords(last, &c) == 0 {
			last.take(&c)
			return list
		}
	}
	return append(list, c)
}

// take widens a caveat to hold another that says the same.
func (c *Caveat) take(other *Caveat) {
	c.Span, c.Count = c.Span.Hull(other.Span), max(c.Count, other.First+other.Count-c.First)
	c.LeastLag, c.Lag = min(c.LeastLag, other.LeastLag), max(c.Lag, other.Lag)
}

// Within returns the parts of the caveats that lie in some spans.
func (list Caveats) Within(spans ...sample.Span) (parts Caveats) {
	for _, c := range list {
		for c.Span = range sample.Spans(spans).Within(c.Span) {
			parts = append(parts, c)
		}
	}
	return parts
}

// Joined returns the caveats in a fixed order, with one for those that say the same of spans or sensors that touch.
func (list Caveats) Joined() Caveats {
	if len(list) < 2 {
		return list
	}
	inTime := slices.Clone(list).join(
		func(a, b *Caveat) int { return cmp.Or(a.First-b.First, a.Count-b.Count) },
		func(c *Caveat) sample.Span { return c.Span })
	return inTime.join(
		func(a, b *Caveat) int {
			return cmp.Or(cmp.Compare(a.Span.From, b.Span.From), cmp.Compare(a.Span.To, b.Span.To))
		},
		func(c *Caveat) sample.Span {
			return sample.Span{From: sample.Time(c.First), To: sample.Time(c.First + c.Count)}
		})
}

// join makes one, in place, of the caveats that are equal across, and that touch along.
func (list Caveats) join(across func(a, b *Caveat) int, along func(*Caveat) sample.Span) Caveats {
	sort.Slice(list, func(i, j int) bool { // Copies of the two would go to the heap, at each comparison.
		a, b := &list[i], &list[j]
		return cmp.Or(across(a, b), compareWords(a, b), cmp.Compare(along(a).From, along(b).From)) < 0
	})
	out := list[:1]
	for i := 1; i < len(list); i++ {
		last, c := &out[len(out)-1], &list[i]
		if across(last, c) != 0 || compareWords(last, c) != 0 || along(last).To < along(c).From {
			out = append(out, *c)
			continue
		}
		last.take(c)
	}
	return out
}

// Notes returns the caveats in the form in which a piece has them.
func (list Caveats) Notes() (notes []Gap) {
	for _, c := range list.withFewStatuses() {
		notes = append(notes, Gap{Caveat: &c})
	}
	return notes
}

// TimedNote returns the note that a piece's field samples are AsSent, unless a caveat says otherwise.
// It speaks for the whole piece, whatever its span. Releases before 0.4.0 gave none.
func TimedNote(span sample.Span) Gap { return Gap{Caveat: &Caveat{Span: span, Timing: AsSent}} }

// CaveatsIn is the reverse of Notes. It passes over all other gaps.
func CaveatsIn(gaps []Gap) (list Caveats) {
	for _, g := range gaps {
		if g.Caveat != nil {
			list = append(list, *g.Caveat)
		}
	}
	return list
}

// AddTimings appends the doubtful timings among some caveats, each as if it were of the whole group.
func (list Caveats) AddTimings(more Caveats) Caveats {
	had := len(list)
	for _, c := range more {
		if !c.Timing.IsDoubtful() && c.Unsure == "" {
			continue
		}
		own := Caveat{Span: c.Span, Unsure: c.Unsure, Since: c.Since, Timing: c.Timing, Lag: c.Lag}
		if len(list) == had && had > 0 && list[had-1].goesOnWith(&own) { // So it is all through a backlog.
			list[had-1].take(&own)
		} else {
			list = append(list, own)
		}
	}
	if len(list) == had {
		return list
	}
	return list.Joined()
}

// goesOnWith reports whether another says the same of the same sensors, from some time in the caveat or at its end.
func (c *Caveat) goesOnWith(other *Caveat) bool {
	return c.First == other.First && c.Count == other.Count && c.Span.From <= other.Span.From && other.Span.From <= c.Span.To && compareWords(c, other) == 0
}

// AlertTiming is the least trusted timing of the samples that raised an alert. It is zero if none is doubtful.
type AlertTiming struct {
	_      struct{} `cbor:",toarray"`
	Timing Timing
	Lag    sample.Time // Rounded up to seconds, so that a storm's alerts have the same.
}

// With returns the timing, with that of more samples taken in.
func (t AlertTiming) With(c *Caveat) AlertTiming {
	if slices.Index(doubtful, c.Timing) > slices.Index(doubtful, t.Timing) {
		t.Timing = c.Timing
	}
	t.Lag = max(t.Lag, (c.Lag+sample.Second-1)/sample.Second*sample.Second)
	return t
}
