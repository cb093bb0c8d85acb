package task

import (
	"slices"

	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// finishing is the tasks that a clear by hand has replaced, and that go on only to seal their
// alerts. Their successors would have to replay those windows, which a full outbox has dropped.
type finishing []*task

// seals reports whether one of the tasks seals an alert.
func (f finishing) seals(id records.AlertID) bool {
	return slices.ContainsFunc(f, func(t *task) bool { return t.sealing[id] != nil })
}

// keepToSeal takes some tasks that are being replaced on this edge.
func (r *Runner) keepToSeal(tasks []*task) {
	for _, t := range tasks {
		t.replaced = true
		r.finishing = append(r.finishing, t)
	}
}

// stopFinished stops the replaced tasks that have nothing left to seal, or whose work has left this edge.
func (r *Runner) stopFinished(fenced bool) {
	r.finishing = slices.DeleteFunc(r.finishing, func(t *task) bool {
		if t.stopped = fenced || len(t.sealing) == 0 || r.slots[slot{t.watch, t.partition.Turbine}] == nil; !t.stopped {
			return false
		}
		for _, in := range t.inputs {
			r.inputs[in.shard] = slices.DeleteFunc(r.inputs[in.shard], func(other *input) bool { return other == in })
		}
		return true
	})
}
