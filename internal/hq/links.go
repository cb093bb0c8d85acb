package hq

import (
	"context"
	"encoding/binary"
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

const linksEvery = 2 * time.Second

// followLinks tells webhooks of lost and restored links, until ctx ends. A link counts as lost only once
// the farms have had time to connect since this machine was away, as all of headquarters may have been.
func (h *HQ) followLinks(ctx context.Context, away sample.Time) {
	for chans.Sleep(ctx, linksEvery) {
		if err := h.update(ctx, func(b *archive.Batch) error { return h.queueLinks(b, away) }); err != nil && ctx.Err() == nil {
			h.log.Warn("could not tell webhooks of the links", "error", err)
		}
	}
}

func (h *HQ) queueLinks(b *archive.Batch, away sample.Time) error {
	b.Vital = true // A full headquarters drops its farms, and this is all that says so.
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
		case told.Value == nil && link != nil && now-max(link.LastContact, away) > lostAfter:
			b.If = append(b.If, told.Unchanged())
			index.Set(b, told.Key, link.LastContact)
			hook.QueueLink(b, h.audience(), api.HookLinkLost, farm.ID, link.LastContact)
		case told.Value != nil && link.LinkUp(now):
			b.If = append(b.If, told.Unchanged())
			b.Delete = append(b.Delete, told.Key)
			hook.QueueLink(b, h.audience(), api.HookLinkRestored, farm.ID, *told.Value)
		}
	}
	return h.endRemovedLinks(b)
}

// endRemovedLinks ends the outages of farms that have been taken out of the layout.
func (h *HQ) endRemovedLinks(b *archive.Batch) error {
	lost, err := index.All[sample.Time](h.archive, archive.Prefix(index.HookLinks.Key()))
	for _, told := range lost {
		if farm := int(binary.BigEndian.Uint64(told.Key[1:])); !h.hasFarm(farm) {
			b.If, b.Delete = append(b.If, told.Unchanged()), append(b.Delete, told.Key)
			hook.QueueLink(b, h.audience(), api.HookLinkRestored, farm, *told.Value)
		}
	}
	return err
}

// closeUnwatchedLinks is for a machine that starts. If the archive is from a backup or a disk image, a link may have been paged for since its last word of that.
func (h *HQ) closeUnwatchedLinks(b *archive.Batch, to hook.Audience) error {
	farms, err := index.All[index.Farm](h.archive, index.Farms.Range())
	for _, farm := range farms {
		if sample.Now()-farm.Value.LastContact > lostAfter {
			hook.CloseLostLink(b, to, int(index.Number(farm.Key)))
		}
	}
	return err
}

// hasFarm is false only for one that is known not to be in the layout.
func (h *HQ) hasFarm(id int) bool {
	config := h.Config()
	return config == nil || config.Catalog.Farm(id) != nil
}

// farmName returns a farm's name, or "".
func (h *HQ) farmName(id int) string {
	if config := h.Config(); config != nil && config.Catalog.Farm(id) != nil {
		return config.Catalog.Farm(id).Name
	}
	return ""
}
