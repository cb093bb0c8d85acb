package hq

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/web/model"
)

// The methods below are those of model.CaseKeeper. Files are in the index, so whatever copies that has them.
// Each is written in parts, so that no alert waits long behind one, and is an upload until a case lists it.

// Cases implements model.CaseKeeper.
func (h *HQ) Cases() (all []*model.Case, err error) {
	stored, err := index.All[model.Case](h.archive, index.Cases.Range())
	for _, record := range stored {
		all = append(all, record.Value)
	}
	return all, err
}

// Case implements model.CaseKeeper.
func (h *HQ) Case(id string) (*model.Case, error) {
	record, err := index.Get[model.Case](h.archive, index.Cases.Named(id))
	if err == nil && record.Value == nil {
		err = model.ErrNotFound
	}
	return record.Value, err
}

// mayKeepCases refuses while a machine could lead whose retention knows nothing of their holds.
func (h *HQ) mayKeepCases(ctx context.Context) error { return h.needRelease6(ctx, nil, "a case", nil) }

// ChangeCase implements model.CaseKeeper.
func (h *HQ) ChangeCase(ctx context.Context, id string, change func(*model.Case) (*model.Case, error)) error {
	if err := h.mayKeepCases(ctx); err != nil {
		return err
	}
	var isHeld bool
	err := h.update(ctx, func(b *archive.Batch) error {
		before, err := index.Get[model.Case](h.archive, index.Cases.Named(id))
		if err != nil {
			return err
		}
		var had []model.CaseFile
		var wasHeld bool
		if before.Value != nil {
			had, wasHeld = slices.Clone(before.Value.Files), before.Value.Hold
		}
		after, err := change(before.Value)
		if err != nil {
			return err
		}
		isHeld = after != nil && after.Hold
		b.Vital = wasHeld && !isHeld // Nothing of it can be deleted before.
		return h.putCase(b, before, had, after)
	})
	if err != nil || !isHeld || h.Policy().RetentionDays == 0 || len(h.archive.Members()) > 1 {
		return err
	}
	return h.leaveTrace(ctx)
}

// putCase replaces a case that had some files. Nil deletes it.
func (h *HQ) putCase(b *archive.Batch, before index.Record[model.Case], had []model.CaseFile, after *model.Case) error {
	b.If = append(b.If, before.Unchanged())
	var has []model.CaseFile
	if after == nil {
		b.Delete = append(b.Delete, before.Key)
	} else {
		has = after.Files
		index.Set(b, before.Key, after)
		index.Set(b, index.CasesChanged.Key(), rand.Uint64())
	}
	for _, file := range had {
		if !slices.Contains(has, file) {
			b.Clear = append(b.Clear, index.Files.Range(file.Number))
		}
	}
	for _, file := range has {
		if slices.Contains(had, file) {
			continue
		}
		upload, err := index.Get[sample.Time](h.archive, index.Uploads.Key(file.Number))
		if err != nil {
			return err
		} else if upload.Value == nil {
			return fmt.Errorf("%w: the file was not stored whole: attach it again", model.ErrRefused)
		}
		b.If, b.Delete = append(b.If, upload.Unchanged()), append(b.Delete, upload.Key)
	}
	return nil
}

// StoreFile implements model.CaseKeeper.
func (h *HQ) StoreFile(ctx context.Context, data []byte) (uint64, error) {
	if err := h.mayKeepCases(ctx); err != nil {
		return 0, err
	}
	number := rand.Uint64()
	upload := archive.Pair{Key: index.Uploads.Key(number), Value: records.Marshal(sample.Now())}
	err := h.write(ctx, &archive.Batch{Set: []archive.Pair{upload}})
	for i, part := range slices.Collect(slices.Chunk(data, index.BlobPart)) {
		if err == nil {
			err = h.write(ctx, &archive.Batch{
				If:   []archive.Condition{{Key: upload.Key, Value: upload.Value}},
				Set:  []archive.Pair{{Key: index.Files.Key(number, uint64(i)), Value: part}},
				Bulk: len(data) - i*index.BlobPart,
			})
		}
	}
	if errors.Is(err, archive.ErrFull) {
		_ = h.write(ctx, &archive.Batch{Clear: []archive.Range{index.Files.Range(number)}, Delete: [][]byte{upload.Key}}) // Or else expireCases does it.
		err = fmt.Errorf("%w: %w", model.ErrRefused, err)
	}
	return number, err
}

// ReadFile implements model.CaseKeeper.
func (h *HQ) ReadFile(_ string, file model.CaseFile) ([]byte, error) {
	data := make([]byte, 0, file.Size)
	if err := h.archive.Scan(index.Files.Range(file.Number), func(_, part []byte) bool {
		data = append(data, part...)
		return true
	}); err != nil {
		return nil, err
	}
	if sum := sha256.Sum256(data); hex.EncodeToString(sum[:]) != file.SHA256 {
		return nil, fmt.Errorf("%w: the file %q has just been removed, or is damaged", model.ErrNotFound, file.Name)
	}
	return data, nil
}

// expireCases deletes the uploads that no case has taken in a day, and the closed cases with no hold that nobody has changed since cutoff.
func (h *HQ) expireCases(ctx context.Context, now, cutoff sample.Time) error {
	return h.update(ctx, func(b *archive.Batch) error {
		uploads, err := index.All[sample.Time](h.archive, index.Uploads.Range())
		for _, upload := range uploads {
			if now-*upload.Value > day {
				b.If, b.Delete = append(b.If, upload.Unchanged()), append(b.Delete, upload.Key)
				b.Clear = append(b.Clear, index.Files.Range(index.Number(upload.Key)))
			}
		}
		if err != nil || cutoff == 0 {
			return err
		}
		cases, err := index.All[model.Case](h.archive, index.Cases.Range())
		for _, record := range cases {
			if c := record.Value; c.Closed && !c.Hold && c.Changed <= cutoff && b.RecordBytes() < rowBytesPerBatch {
				err = errors.Join(err, h.putCase(b, record, c.Files, nil))
			}
		}
		return err
	})
}

// caseHolds is what the cases that are on hold have in them.
type caseHolds struct {
	asOf   index.Record[uint64] // Each deletion is on condition that no case has changed since.
	alerts map[records.AlertID]bool
}

// refresh works them out again if any case has changed.
func (held *caseHolds) refresh(ctx context.Context, h *HQ) error {
	changed, err := index.Get[uint64](h.archive, index.CasesChanged.Key())
	if err != nil || held.alerts != nil && bytes.Equal(changed.Raw, held.asOf.Raw) {
		return err
	}
	cases, err := h.Cases()
	if err != nil {
		return err
	}
	byFarm := map[int][]model.Alert{}
	for _, c := range slices.DeleteFunc(cases, func(c *model.Case) bool { return !c.Hold }) {
		alerts, _, err := c.Alerts(ctx, h, sample.Span{To: sample.Forever}, model.All)
		if err != nil {
			return err
		}
		byFarm[c.Farm] = append(byFarm[c.Farm], alerts...)
	}
	ids := map[records.AlertID]bool{}
	for farm, alerts := range byFarm {
		more, err := model.SnapshotsOf(ctx, h, farm, alerts)
		if err != nil {
			return err
		}
		for _, a := range slices.Concat(alerts, more) {
			ids[a.ID()] = true
		}
	}
	held.asOf, held.alerts = changed, ids
	return nil
}
