package edge

import (
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// tellUnlisted has the tasks in reach judge late samples while the ledger is slow or has no leader, so that a backlog's alerts
// don't wait for it. Nothing depends on this message: the ledger lists the same spans once it can.
func (e *Edge) tellUnlisted(late []state.Late) {
	if len(late) == 0 {
		return
	}
	for name := range e.mesh.Statuses() {
		e.mesh.SendRecord(name, mesh.Unlisted, late)
	}
}

func (e *Edge) receiveUnlisted(_ string, body []byte) {
	var late []state.Late
	if records.Unmarshal(body, &late) == nil {
		e.work.Go(func() { e.runner.Doubt(late) }) // That waits for tasks' locks.
	}
}
