package hq

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/access"
	"github.com/windsnap/windsnap/internal/web/model"
)

// mayChangeGateways refuses a change of the accounts that a machine of an earlier release would drop from a gateway's record.
// A farm of such a release may be told its settings ahead of its upgrade. But it would know a gateway's new credentials by their own name.
func (h *HQ) mayChangeGateways(v *view, after []byte) error {
	old, oldErr := access.Decode(v.config.Access)
	next, err := access.Decode(after)
	if err := cmp.Or(oldErr, err); err != nil {
		return err
	}
	farms := next.JoinedSince(old)
	if farms == nil && slices.Equal(old.Gateways, next.Gateways) {
		return nil
	}
	earlier, err := h.machinesBefore(records.Release6)
	for _, farm := range farms {
		if known := v.farms[farm]; known != nil && known.Release != 0 && known.Release < records.Release6 {
			earlier = append(earlier, fmt.Sprint("farm ", farm))
		}
	}
	if len(earlier) > 0 {
		return fmt.Errorf("%w: a gateway's record needs release 0.6.0. Upgrade %s, and try again", model.ErrRefused, catalog.SomeOf(earlier))
	}
	return err
}
