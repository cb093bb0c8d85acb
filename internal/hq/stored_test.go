package hq

import (
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
)

// Stored gives tests the pieces in this machine's archive.
func (h *HQ) Stored() assemble.Source { return index.Source(h.ctx, h.archive) }
