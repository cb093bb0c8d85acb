package hq

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/hq/restore"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// noticeRestore renumbers if the archive has been restored since a machine last looked.
// It is a machine's first write, so nobody sees the configuration before that.
func (h *HQ) noticeRestore() error {
	self := restore.Machine{Name: h.opts.Settings.Name}
	if h.opts.Creds != nil {
		self.Revoked = h.opts.Creds.Revocations()
	}
	return h.changeLineage(h.ctx, func(b *archive.Batch, old *restore.Lineage, config *records.Config) error {
		if _, err := restore.SealKey(h.archive, b); err != nil { // Any disk image then has it.
			return err
		}
		farms, err := index.All[index.Farm](h.archive, index.Farms.Range())
		life := h.lifeNow()
		for _, farm := range farms {
			life.Heard = max(life.Heard, farm.Value.LastContact)
		}
		return h.changePolicy(b, func(policy *model.Policy) error {
			return errors.Join(err, restore.Notice(b, old, life, config, policy, self), h.closeUnwatchedLinks(b, policy.Webhooks))
		})
	})
}

func (h *HQ) lifeNow() restore.Lineage {
	life := restore.Lineage{Incarnation: h.archive.Incarnation()}
	if h.opts.Creds != nil {
		life.Authority = fmt.Sprintf("%x", sha256.Sum256(h.opts.Creds.Authority().RawSubjectPublicKeyInfo))
	}
	return life
}

func (h *HQ) changeLineage(ctx context.Context, change func(*archive.Batch, *restore.Lineage, *records.Config) error) error {
	return h.update(ctx, func(b *archive.Batch) error {
		old, err := index.Get[restore.Lineage](h.archive, index.Lineage.Key())
		config, configErr := index.ReadConfig(h.archive)
		if err := errors.Join(err, configErr); err != nil {
			return err
		}
		b.If, b.Vital = append(b.If, old.Unchanged()), true // A machine does no work before noticeRestore.
		return change(b, old.Value, config)
	})
}

func (h *HQ) restoredLately() bool {
	v := h.view()
	return v != nil && v.lineage.Lately(sample.Now())
}

// restoredAt is when headquarters last found that it had gone back in time, or zero.
func (h *HQ) restoredAt() sample.Time {
	if v := h.view(); v != nil {
		return v.lineage.At
	}
	return 0
}
