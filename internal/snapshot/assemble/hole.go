package assemble

import (
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// The reasons that a picture adds to those that a farm can give.
const (
	NotArrived      records.Reason = "not_arrived"        // The farm has not sent the span yet.
	FarmUnreachable records.Reason = "farm_unreachable"   // The same, and its link is down.
	SequenceGap     records.Reason = "sequence_gap"       // Sequence numbers jump.
	SourceRestarted records.Reason = "source_restarted"   // A new incarnation begins.
	Unreadable      records.Reason = "unreadable"         // A piece could not be decoded.
	Damaged         records.Reason = "damaged_at_hq"      // A stored piece has no good copy within reach.
	MarkerMissing   records.Reason = "marker_not_arrived" // No marker has enclosed the span, at a source stage or a step.
	CauseMissing    records.Reason = "cause_missing"      // Derived samples need missing ones.
	SealMismatch    records.Reason = "seal_mismatch"      // Recomputing gave other samples than the farm's.
	DigestMismatch  records.Reason = "digest_mismatch"    // A piece has other samples than its markers stand for.
	ValueMismatch   records.Reason = "value_mismatch"     // The samples don't give the alert's value.
	NotChecked      records.Reason = "not_checked"        // The record was due before its steps and its value had been recomputed, or an old time compared.
	NoQuorum        records.Reason = "no_quorum"          // The farm could not yet commit the alert, or send its samples.
)

var words = map[records.Reason]string{
	records.SourceSilent:   "The farm got nothing from the source.",
	records.FarmDown:       "The farm was down, or about to lose what it had not yet written. It can't know whether the source sent anything.",
	records.NotInCatalogue: "The catalogue did not have this sensor at that time. An import has added it, taken it out, or given it another id.",
	records.ReasonUnknown:  "The release of that time did not record why there are no samples. The source may have been silent, or slower or absent in the catalogue of that time, or a disk may have been lost.",
	records.NotDated:       "The farm has nothing dated here. The source's times went back, and it has not shown whether those samples belong here, or whether it was silent.",
	records.SourceDropped:  "The gateway's buffer overflowed before an edge machine took the samples.",
	records.EdgesAway:      "Edge machines that may have the samples were down or out of reach when the farm last looked.",
	records.CopiesLost:     "The farm has lost every copy of whatever the source sent, or its ledger was begun again and it can't tell.",
	records.HoldFull:       "The samples left memory while the farm's hold was at its budget.",
	records.OutboxFull:     "The samples left memory while the farm's outbox was at its budget.",
	records.DiskFailed:     "An edge machine could not write or read back whatever the source sent at this time, and no other is known to have a copy.",
	records.HistoryExpired: "The samples were asked for after the farm had stopped keeping them.",
	NotArrived:             "The farm has not sent the samples yet.",
	Unreadable:             "The farm sent data that could not be decoded.",
	Damaged:                "Headquarters stored the samples, but they are damaged or missing on every one of its machines that is within reach.",
	MarkerMissing:          "The snapshot's marker has not arrived, so nothing has been recorded for this span.",
	DigestMismatch:         "The samples that came are not those that the snapshot's markers stand for. Some were lost or changed after their source stage.",
	NoQuorum:               "The farm has had no quorum since it raised the alert: too few of its edge machines can reach one another. It records the snapshot when they can.",
	NotChecked:             "The record was due before headquarters had recalculated this from the saved samples. The next revision will have it.",
	SealMismatch:           "Recalculating this step from the saved samples does not give what the farm calculated.",
}

const doubtWords = "The sensor's value is not known: a change may have been missed, as one was refused or its gateway's connection was lost."

// Words explains a reason in one plain sentence.
func Words(reason records.Reason) string {
	if text, ok := words[reason]; ok {
		return text
	}
	return "The farm gave the reason " + string(reason) + "."
}

// wordsOf explains a gap. While a silence is open, the farm can't know that it is the source's doing.
func wordsOf(g records.Gap) string {
	switch {
	case g.Detail != "":
		return g.Detail
	case g.Doubted && g.Reason == records.SourceSilent:
		return doubtWords
	case g.Open && g.Reason == records.SourceSilent:
		return "The farm has found nothing from the source so far. Its gateway may be silent or cut off, its clock may have stepped, or the samples may still be on their way."
	}
	return Words(g.Reason)
}

// Missing is a span that some streams lack, and why.
type Missing struct {
	StreamID     // The first of the streams.
	Streams  int // How many adjacent sensors of the kind; one for a derived stream.
	// Span is where the streams have no samples. Between the two samples around a
	// restart, it may be shorter than their usual spacing. Where a source's
	// clock stepped back, it is the time that was sent twice, and has all the samples of both runs.
	Span   sample.Span
	Reason records.Reason
	Detail string // The reason in plain words.
	Open   bool   `cbor:",omitempty"` // The samples may yet come.
	// Period is the declared one of that time, if the span has samples and the losses lie between them.
	Period sample.Time `cbor:",omitempty"`
}

// Covers reports whether a stream is among the missing ones.
func (m *Missing) Covers(id StreamID) bool {
	offset := id.Key.Sensor - m.Key.Sensor
	id.Key.Sensor = m.Key.Sensor
	return id == m.StreamID && offset >= 0 && offset < m.Streams
}

// Awaited reports whether the farm has said nothing yet about the span.
func (m *Missing) Awaited() bool {
	return m.Reason == NotArrived || m.Reason == FarmUnreachable || m.Reason == MarkerMissing
}

// isSourcesLoss reports whether the samples were lost before the farm, as far as the reason shows.
func (m *Missing) isSourcesLoss() bool {
	return m.Reason == SequenceGap || m.Reason == records.SourceDropped
}

// Test tells which windows a flaw in a stream spoils, so that a flaw is found once
// and shared by all alerts. For lost samples, After and Before enclose their times.
// For a restart they are crossed, and only a window with both sides is spoilt.
type Test struct {
	_             struct{} `cbor:",toarray"`
	After, Before sample.Time
	// Since spares windows that start before it. Only sheets saved by older versions set it.
	Since sample.Time
}

// Spoils reports whether a window has the flaw.
func (t Test) Spoils(window sample.Span) bool {
	return window.To > t.After && window.From < t.Before && window.From >= t.Since
}

func meets(s sample.Span) Test { return Test{After: s.From, Before: s.To, Since: -sample.Forever} }

// Hole is a flaw in a group, whatever the window.
type Hole struct {
	Missing
	Test Test
	// Unfilled says that no piece has filled Span. A later one may, so a saved
	// revision serves nothing from it.
	Unfilled bool `cbor:",omitempty"`
}

// seenByRule reports whether the rule had no more than the picture has: it saw the same silences
// and restarts, and went without the same last values.
func (h *Hole) seenByRule() bool {
	return h.Reason.IsSilence() || h.Reason == SourceRestarted || h.Reason == records.CopiesLost && !h.Unfilled
}
