package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/trend/store"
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
	if c.Site, err = siteOf(from); err != nil {
		return time.Time{}, err
	}
	u := &upload{safe: s, sound: b.sound}
	if u.sound == nil {
		u.sound = map[string]int64{}
	}
	if err := u.follow(ctx, labels, c.Site); err != nil {
		return time.Time{}, err
	}
	damage := u.takeParts(ctx, from, trends, &c)
	if damage != nil && !errors.Is(damage, archive.ErrDamaged) {
		return time.Time{}, damage
	}
	if err := c.Site.countBackup(ctx, from); err != nil {
		return time.Time{}, err
	}
	named := made
	if n := len(labels); n > 0 && !made.at.After(labels[n-1].at) { // A clock was wrong, and a restore takes the last name.
		named.at = labels[n-1].at.Add(time.Millisecond)
	}
	if _, err := s.put(ctx, named.name(), records.Marshal(c)); err != nil {
		return time.Time{}, err
	}
	if err := b.find(ctx, named); err != nil {
		return time.Time{}, err
	}
	clear(u.sound)
	return made.at, damage
}

// find looks for a new backup as a restore would. Some stores' lists lag a little.
func (b *Bucket) find(ctx context.Context, stored label) error {
	const looks = 5
	for look := 1; ; look++ {
		found, err := b.latest(ctx, stored.at.Add(time.Millisecond).Truncate(time.Millisecond))
		if err == nil && found.name() == stored.name() {
			return nil
		}
		if look == looks || !chans.Sleep(ctx, time.Second) {
			return fmt.Errorf("a restore would not find the backup that was just stored: %w", cmp.Or(err, errors.New("the bucket lists only earlier ones")))
		}
	}
}

func fleetOf(authority *trust.Authority) string {
	sum := sha256.Sum256(authority.Certificate().RawSubjectPublicKeyInfo)
	return hex.EncodeToString(sum[:8])
}

// upload is an archive.PartTaker.
type upload struct {
	*safe
	listed map[string]Listed
	work   *errgroup.Group
	ctx    context.Context

	mu    sync.Mutex
	sound map[string]int64 // The size that each part had when it was read back.
}

// follow learns from the earlier backups which parts are sound, unless a site's must not come after those.
func (u *upload) follow(ctx context.Context, earlier []label, next site) (err error) {
	if u.listed, err = u.store.List(ctx, u.partsFolder()); err != nil {
		return err
	}
	var sites []site
	for _, l := range earlier {
		if l.key != u.key {
			continue
		}
		c, err := u.read(ctx, l)
		if err != nil && !errors.Is(err, errUnreadable) { // Prune tells of that.
			return err
		}
		if err == nil {
			sites = append(sites, c.Site)
		}
		for i, part := range c.names() {
			if file := u.fileOf(part); c.Sizes != nil {
				u.sound[file] = c.Sizes[i]
			} else if size := u.listed[file].Size; size > 0 { // Reading all that release 0.4.0 stored could hold up backups for days.
				u.sound[file] = size
			}
		}
	}
	return next.mayFollow(sites)
}

func (u *upload) takeParts(ctx context.Context, from *archive.Archive, trends *store.Store, c *contents) (err error) {
	u.work, u.ctx = errgroup.WithContext(ctx)
	u.work.SetLimit(transfers)
	if c.Trends, err = giveTrends(u.ctx, trends, u); err == nil {
		c.Parts, err = from.GiveParts(u.ctx, u)
	}
	err = cmp.Or(u.work.Wait(), err)
	for _, part := range c.names() {
		c.Sizes = append(c.Sizes, u.sound[u.fileOf(part)])
	}
	return err
}

// Has reads a part that is listed, unless it is known to be sound at that size.
func (u *upload) Has(part archive.PartName) bool {
	file := u.fileOf(part)
	listed, isListed := u.listed[file]
	u.mu.Lock()
	size, isKnown := u.sound[file]
	u.mu.Unlock()
	if !isListed || isKnown && size == listed.Size {
		return isListed
	}
	_, err := u.get(u.ctx, u.partsFolder()+file)
	return u.note(file, listed.Size, err) == nil
}

func (u *upload) Take(part archive.PartName, data []byte) error {
	u.work.Go(func() error {
		file := u.fileOf(part)
		size, err := u.put(u.ctx, u.partsFolder()+file, data)
		return u.note(file, size, err)
	})
	return u.ctx.Err()
}

// note takes the outcome of reading a part, and returns its error.
func (u *upload) note(file string, size int64, err error) error {
	u.mu.Lock()
	defer u.mu.Unlock()
	if err == nil {
		u.sound[file] = size
	}
	return err
}
