package records

import (
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/windsnap/windsnap/internal/sample"
)

// AnySensor, as Unknown.Sensor, stands for whichever of a group's sensors lack samples.
const AnySensor = -1

// Moved is the reason of a note on a span whose samples may have been given other times.
// Only there may a piece take away what an earlier edition had.
const Moved Reason = "moved"

// Silent is the reason of a note on a span in which some sensors, which it names, have no sample or no known value.
// It holds until another piece has that span.
const Silent Reason = "silent"

// Neighbours is the reason of a note from one sample to the next of some sensors, which it names. One of the two lies beyond its piece.
const Neighbours Reason = "neighbours"

// Before release 0.4.0, farms gave the next three in place of Silent, and named no sensors.

// InDoubt is the reason of a note on a span in which some report-on-change sensors may have changed unseen.
const InDoubt Reason = "in_doubt"

// Sparse is the reason of a note on a span in which some periodic sensors are silent. It holds until another piece has that span.
const Sparse Reason = "sparse"

// Paused is Sparse for a silence whose samples on either side headquarters has, or that is too long for a late sample to close.
// It tells a loss from jitter, and from samples that were only held up.
const Paused Reason = "paused"

// Note returns what a piece says of a span in which it has samples, and yet may lack some for a reason.
func Note(span sample.Span, reason Reason) Gap {
	return Gap{Reason: reason, Unknown: &Unknown{Sensor: AnySensor, Span: span}}
}

// every begins the reason of a note on a declared rate. The period follows, in nanoseconds.
const every = "every_"

// RateNote returns the note that a group's samples were declared to come with some period, in a span.
func RateNote(span sample.Span, period sample.Time) Gap {
	return Note(span, Reason(every+strconv.FormatInt(int64(period), 10)))
}

// Period returns that of a note which RateNote made.
func (g Gap) Period() (sample.Time, bool) {
	digits, ok := strings.CutPrefix(string(g.Reason), every)
	period, err := strconv.ParseInt(digits, 10, 64)
	return sample.Time(period), ok && err == nil && period > 0
}

// only begins the reason of a note on a kind's earlier count, which follows.
const only = "only_"

// CountNote returns the note that the catalogue gave a kind no more than some sensors, in a span. That may begin before its piece.
func CountNote(span sample.Span, count int) Gap {
	return Note(span, Reason(only+strconv.Itoa(count)))
}

// Count returns that of a note which CountNote made.
func (g Gap) Count() (int, bool) {
	digits, ok := strings.CutPrefix(string(g.Reason), only)
	count, err := strconv.Atoi(digits)
	return count, ok && err == nil && count > 0
}

// NoteOn is Note for some adjacent sensors, counted from 0.
func NoteOn(first, count int, span sample.Span, reason Reason) Gap {
	return Note(span, reason+Reason("@"+strconv.Itoa(first)+"+"+strconv.Itoa(count)))
}

// Sensors returns what NoteOn was given.
func (g Gap) Sensors() (first, count int, reason Reason, ok bool) {
	word, sensors, _ := strings.Cut(string(g.Reason), "@")
	firstText, countText, ok := strings.Cut(sensors, "+")
	if !ok {
		return 0, 0, "", false
	}
	first, _ = strconv.Atoi(firstText)
	count, _ = strconv.Atoi(countText)
	return first, count, Reason(word), 0 <= first && first <= math.MaxUint16 && 0 < count && count <= math.MaxUint16
}

// IsNote reports whether the gap was made by Note.
func (g Gap) IsNote() bool { return g.Unknown != nil && g.Unknown.Sensor == AnySensor }

// Doubted returns where a piece takes back what earlier editions have restated.
func (p *Piece) Doubted() (spans sample.Spans) {
	for _, g := range p.Gaps {
		if g.Doubted {
			spans = spans.Add(g.Span)
		}
	}
	return spans
}

// HasGaps reports whether a piece lacks all samples in some span.
func (p *Piece) HasGaps() bool {
	return slices.ContainsFunc(p.Gaps, func(g Gap) bool { return !g.Span.Empty() })
}

// ChangesHoles reports whether a note can change what a record lacks, or why, though its samples stay the same.
func (g Gap) ChangesHoles() bool {
	_, _, _, namesSensors := g.Sensors()
	_, isCount := g.Count()
	return namesSensors || isCount
}
