package hq

import (
	"cmp"
	"context"
	"slices"

	"github.com/windsnap/windsnap/internal/web/access"
)

// mayChangeGateways refuses a change of the accounts that a machine of an earlier release would drop from a gateway's record.
// A farm of such a release may be told its settings ahead of its upgrade. But it would know a gateway's new credentials by their own name.
func (h *HQ) mayChangeGateways(ctx context.Context, v *view, after []byte) error {
	old, oldErr := access.Decode(v.config.Access)
	next, err := access.Decode(after)
	if err := cmp.Or(oldErr, err); err != nil {
		return err
	}
	farms := next.JoinedSince(old)
	if farms == nil && slices.Equal(old.Gateways, next.Gateways) {
		return nil
	}
	return h.needRelease6(ctx, v, "a gateway's record", farms)
}
