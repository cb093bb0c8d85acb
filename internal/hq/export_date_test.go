package hq

import (
	"context"

	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
)

// DateAfterReports returns the time that retention goes by, once other machines have reported theirs.
func (h *HQ) DateAfterReports(ctx context.Context, clocks map[string]sample.Time) (sample.Time, error) {
	var b archive.Batch
	for name, at := range clocks {
		index.Set(&b, index.Machines.Named(name), machineRecord{At: at})
	}
	err := h.write(ctx, &b)
	return h.witnessedNow(), err
}
