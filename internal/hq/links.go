package hq

import (
	"context"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/hook"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
)

// lostAfter is how long a link is down before webhooks hear of it. A failover takes less.
const lostAfter = sample.Minute

// followLinks tells webhooks of lost and restored links, until ctx ends. It first gives the
// farms time to connect, since it may be headquarters that has been away.
func (h *HQ) followLinks(ctx context.Context) {
	for pause := time.Duration(lostAfter); chans.Sleep(ctx, pause); pause = time.Duration(recordEvery) {
		if err := h.update(ctx, h.queueLinks); err != nil && ctx.Err() == nil {
			h.log.Warn("could not tell webhooks of the links", "error", err)
		}
	}
}

func (h *HQ) queueLinks(b *archive.Batch) error {
	v, now := h.view(), sample.Now()
	if v == nil {
		return errCatchingUp
	}
	for _, farm := range v.config.Catalog.Farms {
		link := v.farms[farm.ID]
		told, err := index.Get[sample.Time](h.archive, index.HookLinks.Key(uint64(farm.ID)))
		switch {
		case err != nil:
			return err
		case told.Value == nil && link != nil && now-link.LastContact > lostAfter:
			b.If = append(b.If, told.Unchanged())
			index.Set(b, told.Key, link.LastContact)
			hook.QueueLink(b, h.audience(), api.HookLinkLost, farm.ID, link.LastContact)
		case told.Value != nil && link.LinkUp(now):
			b.If = append(b.If, told.Unchanged())
			b.Delete = append(b.Delete, told.Key)
			hook.QueueLink(b, h.audience(), api.HookLinkRestored, farm.ID, *told.Value)
		}
	}
	return nil
}

// farmName returns a farm's name, or "".
func (h *HQ) farmName(id int) string {
	if config := h.Config(); config != nil && config.Catalog.Farm(id) != nil {
		return config.Catalog.Farm(id).Name
	}
	return ""
}
