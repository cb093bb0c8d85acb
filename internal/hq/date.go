package hq

import (
	"slices"

	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
)

// witnessedNow is the latest time that has come by more clocks than this machine's, or zero. Whatever deletes by age goes by it.
// The witnesses are most of headquarters' machines or, for a lone one, any farm.
func (h *HQ) witnessedNow() sample.Time {
	var told []sample.Time
	for _, m := range h.fellows() {
		var at sample.Time
		if record, _ := index.Get[machineRecord](h.archive, index.Machines.Named(m.Name)); record.Value != nil { // One that can't be read is no witness.
			at = record.Value.At
		}
		told = append(told, at)
	}
	if slices.Sort(told); len(told) > 0 {
		return min(sample.Now(), told[len(told)/2])
	}
	var latest sample.Time
	if v := h.view(); v != nil {
		for _, farm := range v.farms {
			if farm.Lost == 0 || farm.Config != farm.Lost { // Else it may be about to show that this retention is a disk image's.
				latest = max(latest, farm.CaughtUp)
			}
		}
	}
	return min(sample.Now(), latest)
}
