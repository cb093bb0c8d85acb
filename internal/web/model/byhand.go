package model

import (
	"context"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// RoomByHand returns ErrTooManyUnsaved if a person may ask a farm for no more snapshots.
func RoomByHand(ctx context.Context, from Backend, farm int) error {
	unsaved, err := from.Alerts(ctx, Query{ByHand: true, ByPeople: true, Farm: farm, State: api.Collecting, Limit: records.MostUnsavedByHand})
	if len(unsaved) == records.MostUnsavedByHand {
		return ErrTooManyUnsaved
	}
	return err
}
