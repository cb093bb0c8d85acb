package backup

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/windsnap/windsnap/internal/net/trust"
)

const (
	// The latest keptLatest backups that can be read stay, and the first of each day for keptFor.
	keptLatest = 6
	keptFor    = 7 * day
	day        = 24 * time.Hour
)

// made is a backup's time. After one from a clock that was ahead, the names are ahead too.
func (l label) made() time.Time {
	if l.at.Sub(l.stored) > time.Hour && !l.stored.IsZero() {
		return l.stored
	}
	return l.at
}

// Prune deletes old backups and then, if it could read all the others, the parts that those don't need. It leaves those of other passphrases.
func (b *Bucket) Prune(ctx context.Context, authority *trust.Authority, now time.Time) error {
	s := b.safeOf(fleetOf(authority))
	unused, err := b.Store.List(ctx, s.partsFolder())
	if err != nil {
		return err
	}
	labels, err := b.labels(ctx)
	if err != nil {
		return err
	}
	labels = slices.DeleteFunc(labels, func(l label) bool { return l.key != s.key })
	var unreadable error
	kept := 0
	for i, l := range slices.Backward(labels) {
		isDaily := now.Sub(l.made()) < keptFor && (i == 0 || labels[i-1].made().Before(l.made().Truncate(day)))
		if !isDaily && kept >= keptLatest {
			if err := b.Store.Delete(ctx, l.name()); err != nil {
				return err
			}
			continue
		}
		c, err := s.read(ctx, l)
		if errors.Is(err, errUnreadable) {
			unreadable = err
			continue
		} else if err != nil {
			return err
		}
		kept++
		for _, part := range c.names() {
			delete(unused, s.fileOf(part))
		}
	}
	if unreadable != nil || kept == 0 {
		return unreadable
	}
	work, ctx := errgroup.WithContext(ctx)
	work.SetLimit(transfers)
	for file, listed := range unused {
		if now.Sub(listed.Stored) > day { // A newer one may be of a backup that is still being made.
			work.Go(func() error { return b.Store.Delete(ctx, s.partsFolder()+file) })
		}
	}
	return work.Wait()
}
