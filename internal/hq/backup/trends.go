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

func nameOf(part store.Part) archive.PartName {
	sum := sha256.Sum256(fmt.Appendf(nil, "trends %d %d %d", part.Farm, part.From, part.Digest))
	return archive.PartName(sum[:])
}

func namesOf(parts []store.Part) (names []archive.PartName) {
	for _, part := range parts {
		names = append(names, nameOf(part))
	}
	return names
}

// giveTrends names each part by what it has read. It fails at new damage, which another machine can mend before the next try.
func giveTrends(ctx context.Context, from *store.Store, to archive.PartTaker) ([]store.Part, error) {
	losses := from.Losses()
	parts, err := from.Parts(ctx)
	for i := 0; i < len(parts) && err == nil; i++ {
		if to.Has(nameOf(parts[i])) {
			continue
		}
		var chunks []trend.Chunk
		if chunks, parts[i].Digest, err = from.ReadPart(ctx, parts[i]); err == nil {
			err = to.Take(nameOf(parts[i]), records.Marshal(chunks))
		}
	}
	if err == nil && from.Losses() != losses {
		err = errors.New("some of this machine's trends were damaged, so it will try again")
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
