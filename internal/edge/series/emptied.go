package series

import (
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// Emptied returns where some entries void samples of a kind.
func Emptied(entries []log.Entry, kind sample.KindID) (spans sample.Spans) {
	for i := range entries {
		if e := &entries[i]; e.Flags&log.Void != 0 && e.Kinds.Has(kind) && !isRefutation(e, kind) {
			spans = spans.Add(e.Span)
		}
	}
	return spans
}
