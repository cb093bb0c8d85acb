package pubsub

import (
	"context"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestAGapsStartIsFoundWithoutJoinedBatches(t *testing.T) {
	const each, last, resumed = 100, 120_000, 150_000
	for oldest, want := range map[sample.Time]sample.Time{1000: last, last - each: last, last: 0} {
		questions := 0
		s := &session{source: ingest.Source{Recall: func(_ context.Context, span sample.Span, _ []sample.KindID) (ingest.Batch, error) {
			questions++
			from := max(oldest, span.From/each*each)
			if from >= last {
				from = resumed
			}
			return ingest.Batch{Span: sample.Span{From: from, To: from + each}}, nil
		}}}
		if got, err := s.gapStart(t.Context(), sample.Span{From: 140_000, To: resumed}); got != want || err != nil || questions > 30 {
			t.Errorf("with batches from %d: got %d, %v after %d questions", oldest, got, err, questions)
		}
	}
}
