package hq

import (
	"context"
	"iter"

	"github.com/windsnap/windsnap/internal/hq/archive"
)

// A batch of rows ends at either limit, so that an alert never waits long behind one.
// People's notes can make a row a thousand times its usual size.
const rowsPerBatch, rowBytesPerBatch = 256, 2 << 20

// updateAll is update for a list, in as many batches as it takes. Each call of build must range
// over all of some, which gives items with their indexes until the batch is full.
func updateAll[T any](ctx context.Context, h *HQ, items []T, build func(b *archive.Batch, some iter.Seq2[int, T]) error) error {
	for from, next := 0, 0; from < len(items); from = next {
		end := min(from+rowsPerBatch, len(items))
		if err := h.update(ctx, func(b *archive.Batch) error {
			return build(b, func(yield func(int, T) bool) {
				for next = from; next < end && b.RecordBytes() < rowBytesPerBatch && yield(next, items[next]); {
					next++
				}
			})
		}); err != nil {
			return err
		}
	}
	return nil
}
