package hq

import (
	"slices"

	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Stored gives tests the pieces in this machine's archive.
func (h *HQ) Stored() assemble.Source { return index.Source(h.ctx, h.archive) }

// DateAhead gives an alert's row the dates of a clock that was ahead.
func (h *HQ) DateAhead(id records.AlertID, by sample.Time) error {
	return h.update(h.ctx, func(b *archive.Batch) error {
		before, err := index.GetRow(h.archive, id)
		if err != nil {
			return err
		}
		row := *before.Value
		row.Received, row.Due, row.Revisions = row.Received+by, row.Due+by, slices.Clone(row.Revisions)
		for i := range row.Revisions {
			row.Revisions[i].Saved += by
		}
		index.PutRow(b, before, &row)
		return nil
	})
}

// Store writes a record as another release would have.
func (h *HQ) Store(key []byte, record any) error {
	var b archive.Batch
	index.Set(&b, key, record)
	return h.write(h.ctx, &b)
}
