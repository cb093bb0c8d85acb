package log

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

func TestAReadOfFieldEntriesHasNoBatch(t *testing.T) {
	inBubble(t, 0, unlimited, func(r *rig) {
		batches := r.stream(3)
		span := sample.Span{From: batches[0].Span.From - sample.Second, To: batches[0].Span.From - 1}
		field := r.entry(Field, 0, 1, allKinds, span)
		r.put(field)
		for _, asked := range []sample.Span{span, always} {
			found := r.Read(Query{Turbine: 1, Kinds: allKinds, Span: asked, OnlyField: true})
			if len(found.Entries) != 1 || found.Entries[0].ID != field.ID {
				t.Errorf("it has %d entries of %v", len(found.Entries), asked)
			}
		}
	})
}
