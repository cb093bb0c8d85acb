package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/trend/store"
)

const (
	// The latest keptLatest backups stay, and the first of each day for keptFor.
	keptLatest = 6
	keptFor    = 7 * day
	day        = 24 * time.Hour
)

// Save stores a backup, and returns its time unless that has failed. With archive.ErrDamaged, it lacks some samples.
func (b *Bucket) Save(ctx context.Context, from *archive.Archive, trends *store.Store, authority *trust.Authority) (time.Time, error) {
	made := label{at: time.Now(), fleet: fleetOf(authority)}
	labels, err := b.labels(ctx)
	if err != nil {
		return time.Time{}, err
	}
	if slices.ContainsFunc(labels, func(l label) bool { return l.fleet != made.fleet }) {
		return time.Time{}, errors.New("it holds another fleet's backups: name another folder in url")
	}
	s := b.safeOf(made.fleet)
	made.key = s.key
	c := contents{Authority: authority.Certificate().Raw}
	if c.AuthorityKey, err = authority.Key(); err != nil {
		return time.Time{}, err
	}
	damage := s.takeParts(ctx, from, trends, &c)
	if damage != nil && !errors.Is(damage, archive.ErrDamaged) {
		return time.Time{}, damage
	}
	named := made
	if n := len(labels); n > 0 && !made.at.After(labels[n-1].at) { // A clock was wrong, and a restore takes the last name.
		named.at = labels[n-1].at.Add(time.Millisecond)
	}
	if err := s.put(ctx, named.name(), records.Marshal(c)); err != nil {
		return time.Time{}, err
	}
	return made.at, damage
}

func fleetOf(authority *trust.Authority) string {
	sum := sha256.Sum256(authority.Certificate().RawSubjectPublicKeyInfo)
	return hex.EncodeToString(sum[:8])
}

func (s *safe) takeParts(ctx context.Context, from *archive.Archive, trends *store.Store, c *contents) error {
	stored, err := s.store.List(ctx, s.partsFolder())
	if err != nil {
		return err
	}
	u := &upload{safe: s, stored: stored}
	u.work, u.ctx = errgroup.WithContext(ctx)
	u.work.SetLimit(transfers)
	if c.Trends, err = giveTrends(u.ctx, trends, u); err == nil {
		c.Parts, err = from.GiveParts(u.ctx, u)
	}
	return cmp.Or(u.work.Wait(), err)
}

// upload is an archive.PartTaker.
type upload struct {
	*safe
	stored map[string]time.Time
	work   *errgroup.Group
	ctx    context.Context
}

func (u *upload) Has(part archive.PartName) bool {
	_, has := u.stored[u.fileOf(part)]
	return has
}

func (u *upload) Take(part archive.PartName, data []byte) error {
	u.work.Go(func() error { return u.put(u.ctx, u.partsFolder()+u.fileOf(part), data) })
	return u.ctx.Err()
}

// Prune deletes old backups, and then the parts that no other needs. It leaves those of other passphrases.
func (b *Bucket) Prune(ctx context.Context, authority *trust.Authority) error {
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
	for i, l := range labels {
		isDaily := time.Since(l.at) < keptFor && (i == 0 || labels[i-1].at.Before(l.at.Truncate(day)))
		if !isDaily && i < len(labels)-keptLatest {
			if err := b.Store.Delete(ctx, l.name()); err != nil {
				return err
			}
			continue
		}
		c, err := s.read(ctx, l)
		if err != nil && !errors.Is(err, errUnreadable) {
			return err
		}
		for _, part := range append(c.Parts.Names(), namesOf(c.Trends)...) {
			delete(unused, s.fileOf(part))
		}
	}
	work, ctx := errgroup.WithContext(ctx)
	work.SetLimit(transfers)
	for file, stored := range unused {
		if time.Since(stored) > day { // A newer one may be of a backup that is still being made.
			work.Go(func() error { return b.Store.Delete(ctx, s.partsFolder()+file) })
		}
	}
	return work.Wait()
}
