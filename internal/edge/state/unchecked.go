package state

import (
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// UncheckedKey is that of the note which lists when the edges' clocks may have been behind: from a blackout until headquarters' agreed.
const UncheckedKey = 3

// UncheckedNote keeps the latest of those spans. The last ends at sample.Forever while it lasts.
func UncheckedNote(spans sample.Spans) Note {
	const kept = 32
	return Note{Key: UncheckedKey, Value: records.Marshal(spans[max(0, len(spans)-kept):])}
}

// UncheckedIn returns the spans in that note's value, which may be nil.
func UncheckedIn(value []byte) (spans sample.Spans) {
	if value != nil {
		must.Do(records.Unmarshal(value, &spans))
	}
	return spans
}
