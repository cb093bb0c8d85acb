package backup

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/net/trust"
)

// Restored describes a backup that has been restored.
type Restored struct {
	archive.Copy
	// These are zero for a backup in a folder.
	At        time.Time
	Authority *trust.Authority
}

func (r Restored) String() string {
	text := fmt.Sprintf("Restored every record and %.1f MB of samples", float64(r.PieceBytes)/1e6)
	if !r.At.IsZero() {
		text += ", as of " + r.At.Format(time.RFC3339)
	}
	return text + "."
}

// Restore fills an empty archive from a folder, or from the bucket that a file names. If before is set,
// it takes the bucket's last backup before then. With archive.ErrDamaged, it has restored all but some samples.
func Restore(ctx context.Context, disk vfs.FS, from string, before time.Time, dir string) (r Restored, err error) {
	if info, err := disk.Stat(from); err == nil && !info.IsDir() {
		b, err := Open(from)
		if err != nil {
			return r, err
		}
		return b.Restore(ctx, disk, before, dir)
	}
	if !before.IsZero() {
		return r, errors.New("a folder has only one backup, so leave out --before")
	}
	r.Copy, err = fromFolder(ctx, disk, from, dir)
	return r, err
}

// latest returns the last backup that the bucket lists, or the last before some time.
func (b *Bucket) latest(ctx context.Context, before time.Time) (label, error) {
	labels, err := b.labels(ctx)
	if err != nil {
		return label{}, err
	}
	if len(labels) == 0 {
		return label{}, errors.New("there is no backup at that url")
	}
	first := labels[0].at
	if labels = slices.DeleteFunc(labels, func(l label) bool { return !before.IsZero() && !l.at.Before(before) }); len(labels) == 0 {
		return label{}, fmt.Errorf("the earliest backup is of %s", first.Format(time.RFC3339))
	}
	return labels[len(labels)-1], nil
}

// Restore is the function of that name, for one bucket.
func (b *Bucket) Restore(ctx context.Context, disk vfs.FS, before time.Time, dir string) (r Restored, err error) {
	last, err := b.latest(ctx, before)
	if err != nil {
		return r, err
	}
	s := b.safeOf(last.fleet)
	if s.key != last.key {
		return r, fmt.Errorf("the backup of %s was made with another passphrase", last.at.Format(time.RFC3339))
	}
	c, err := s.read(ctx, last)
	if errors.Is(err, errUnreadable) {
		return r, fmt.Errorf("%w: restore an earlier one, with --before", err)
	} else if err != nil {
		return r, err
	}
	cert, err := x509.ParseCertificate(c.Authority)
	if err != nil {
		return r, err
	}
	if r.Authority, err = trust.AuthorityWith(cert, c.AuthorityKey); err != nil {
		return r, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r.At = last.at
	r.Copy, err = archive.RestoreParts(ctx, disk, c.Parts, s.readAhead(ctx, c.Parts.Names()), dir, func() error {
		return s.restoreTrends(ctx, disk, c.Trends, disk.PathDir(dir))
	})
	return r, err
}

// readAhead returns a function that gets a part, and begins on those that follow it.
func (s *safe) readAhead(ctx context.Context, order []archive.PartName) func(archive.PartName) ([]byte, error) {
	begun := map[archive.PartName]func() ([]byte, error){}
	return func(part archive.PartName) ([]byte, error) {
		order = order[slices.Index(order, part)+1:]
		earlier := begun
		begun = map[archive.PartName]func() ([]byte, error){}
		for _, next := range append([]archive.PartName{part}, order[:min(len(order), transfers-1)]...) {
			if begun[next] = earlier[next]; begun[next] == nil {
				get := sync.OnceValues(func() ([]byte, error) { return s.get(ctx, s.partsFolder()+s.fileOf(next)) })
				begun[next] = get
				go func() { _, _ = get() }() // Its turn brings the result.
			}
		}
		return begun[part]()
	}
}
