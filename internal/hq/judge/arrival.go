package judge

import (
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// askForArrivals makes the requests that some records call for. It goes before they are stored, so that no crash can come between.
func (j *judge) askForArrivals(due []record) error {
	type alike struct {
		snapshot      string
		rule, turbine int
		timing        records.AlertTiming
	}
	done, asked := map[alike]bool{}, map[records.AlertID]bool{}
	for i := range due {
		r, a := &due[i], &due[i].row.Value.Alert
		key := alike{a.Snapshot, a.Rule, a.Key.Turbine, a.Timing}
		if !r.isNew || r.sheets == nil || a.Standing == records.Withdrawn || done[key] {
			continue
		}
		done[key] = true
		sheets := make([]*assemble.Sheet, len(r.sheets))
		for part, found := range r.sheets {
			if found != nil {
				sheets[part] = found.Sheet
			}
		}
		for _, request := range assemble.ArrivalWindows(r.scope, sheets, r.revision.Saved) {
			if asked[request.ID()] {
				continue
			}
			asked[request.ID()] = true
			if err := j.TakeSnapshot(j.ctx, request); err != nil {
				return err
			}
		}
	}
	return nil
}
