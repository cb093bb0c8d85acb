package field

import (
	"fmt"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A snapshot must not say that nothing came while a turbine's data lay parked. Any edge may record it, so a note has the last few such times.

const (
	// waitedAhead is how far a note reaches beyond the last message, so that it seldom changes.
	waitedAhead = 30 * sample.Second
	mostWaits   = 8
	waitedWords = "The farm has read nothing from the source. Sparkplug data of this turbine had to wait for a birth at about this time, and may have the samples."
)

func (in *Inputs) waited(turbine int) (key uint64, spans sample.Spans) {
	key = ingest.NoteKey(fmt.Sprint("waited ", turbine))
	if note := in.Sink.Noted(key); note != nil {
		must.Do(records.Unmarshal(note, &spans))
	}
	return key, spans
}

// noteWaited takes a span in which messages came that still wait.
func (in *Inputs) noteWaited(turbine int, span sample.Span) {
	if key, spans := in.waited(turbine); !spans.Covers(span) {
		span.To += waitedAhead
		spans = spans.Add(span)
		in.Sink.Note(state.Note{Key: key, Value: records.Marshal(spans[max(0, len(spans)-mostWaits):])})
	}
}

// ParkedGaps returns those times, with the words for a silence in them. The inputs may be nil.
func (in *Inputs) ParkedGaps(turbine int) (gaps []records.Gap) {
	if in == nil {
		return nil
	}
	_, spans := in.waited(turbine)
	for _, span := range spans {
		gaps = append(gaps, records.Gap{Span: span, Detail: waitedWords})
	}
	return gaps
}
