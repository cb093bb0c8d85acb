package hq

import (
	"context"
	"errors"
	"reflect"
	"slices"

	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/web/model"
)

// writeAdmitted stores a request's batch on condition that whatever lets its caller in is unchanged. So no change
// comes after the revocation of its maker, however long it was under way, and whichever machine took the revocation.
func (h *HQ) writeAdmitted(ctx context.Context, b *archive.Batch, admission model.Admission) error {
	var tried []archive.Condition
	for {
		grounds, err := h.groundsOf(admission)
		if err != nil {
			return err
		}
		if reflect.DeepEqual(grounds, tried) { // It was one of the batch's own conditions that failed.
			return archive.ErrConflict
		}
		if err := admission.Check(); err != nil {
			return err
		}
		guarded := *b
		guarded.If, tried = slices.Concat(b.If, grounds), grounds
		if _, err := h.archive.Write(ctx, &guarded); !errors.Is(err, archive.ErrConflict) {
			return err
		}
	}
}

// groundsOf returns the conditions that the accounts, company sign-in and the caller's session are as this machine now has them.
func (h *HQ) groundsOf(admission model.Admission) ([]archive.Condition, error) {
	config := h.Config()
	if config == nil {
		return nil, errCatchingUp
	}
	grounds := []archive.Condition{index.IsLatest(config)}
	if admission.Session == "" {
		return grounds, nil
	}
	session, err := index.Get[struct{}](h.archive, index.Web.Named(admission.Session))
	return append(grounds, session.Unchanged()), err
}
