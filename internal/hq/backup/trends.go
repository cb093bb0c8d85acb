package backup

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/trend"
	"github.com/windsnap/windsnap/internal/trend/store"
)

func namesOf(parts []store.Part) (names []archive.PartName) {
	for _, part := range parts {
		sum := sha256.Sum256(fmt.Appendf(nil, "trends %d %d %d", part.Farm, part.From, part.Digest))
		names = append(names, archive.PartName(sum[:]))
	}
	return names
}

func giveTrends(ctx context.Context, from *store.Store, to archive.PartTaker) ([]store.Part, error) {
	parts, err := from.Parts(ctx)
	for i, name := range namesOf(parts) {
		if to.Has(name) {
			continue
		}
		chunks, err := from.ReadPart(ctx, parts[i])
		if err == nil {
			err = to.Take(name, records.Marshal(chunks))
		}
		if err != nil {
			return nil, err
		}
	}
	return parts, err
}

// restoreTrends adds them to those in a data folder. With archive.ErrDamaged, it has restored the other parts.
func (s *safe) restoreTrends(ctx context.Context, disk vfs.FS, parts []store.Part, data string) (damage error) {
	to, err := store.Open(store.Options{FS: disk, Dir: store.DirIn(data), Log: slog.Default()})
	if err != nil {
		return err
	}
	names := namesOf(parts)
	get := s.readAhead(ctx, names)
	for i, part := range parts {
		var chunks []trend.Chunk
		content, err := get(names[i])
		if errors.Is(err, archive.ErrDamaged) {
			damage = fmt.Errorf("some trends are missing, such as farm %d's of %s: %w", part.Farm, part.From.Start().UTC().Format("2006-01-02"), err)
			continue
		}
		if err == nil {
			err = records.Unmarshal(content, &chunks)
		}
		if err == nil {
			err = to.Put(ctx, part.Farm, chunks)
		}
		if err != nil {
			return err
		}
	}
	return damage
}

// thenTrends restores those, unless the archive's restore has failed.
func thenTrends(damage error, restore func() error) error {
	if damage != nil && !errors.Is(damage, archive.ErrDamaged) {
		return damage
	}
	err := restore()
	if err != nil && !errors.Is(err, archive.ErrDamaged) {
		return fmt.Errorf("not all trends were restored, so move the archive folder away and restore again: %w", err)
	}
	return errors.Join(damage, err)
}
