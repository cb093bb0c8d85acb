package series

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// Early is a span whose samples arrived before their times, as those of a clock that is slightly fast do.
type Early struct {
	_       struct{} `cbor:",toarray"`
	Span    sample.Span
	Arrived sample.Time
}

// EarlySpans is a list of those, by rising start.
type EarlySpans []Early

// Note adds an entry, if it came over Timely before its time.
func (list EarlySpans) Note(e *log.Entry) EarlySpans {
	if e.Flags&(log.Carry|log.Void) != 0 || e.Span.To-Timely <= e.Arrived {
		return list
	}
	i, _ := slices.BinarySearchFunc(list, e.Span.From, func(early Early, from sample.Time) int { return cmp.Compare(early.Span.From, from) })
	return slices.Insert(list, i, Early{Span: e.Span, Arrived: e.Arrived})
}

// Take returns the parts that lie in a span, and drops all that end by its end.
func (list *EarlySpans) Take(span sample.Span) (parts EarlySpans) {
	*list = slices.DeleteFunc(*list, func(early Early) bool {
		if part := early.Span.Clip(span); !part.Empty() {
			parts = append(parts, Early{Span: part, Arrived: early.Arrived})
		}
		return early.Span.To <= span.To
	})
	return parts
}

// EarlyIn returns the parts of a span in which some entries came early.
func EarlyIn(entries []log.Entry, span sample.Span) EarlySpans {
	var list EarlySpans
	for i := range entries {
		list = list.Note(&entries[i])
	}
	return list.Take(span)
}
