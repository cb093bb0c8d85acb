package rollout

import (
	"context"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/signed"
	"github.com/windsnap/windsnap/internal/hq/archive"
	"github.com/windsnap/windsnap/internal/hq/index"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// keptPackages is how many of the latest stay, beside those that orders name.
const keptPackages = 4

// shelved is a package. It is listed before its parts are stored, so that those of an upload that broke off are deleted in time.
type shelved struct {
	Head     signed.Head
	Manifest signed.Manifest
	Key      string
	Added    sample.Time
	IsWhole  bool
}

func (p shelved) shown() api.Package {
	return api.Package{Release: p.Manifest.Release, Processor: p.Manifest.Processor, Bytes: p.Manifest.Size, Key: p.Key, Added: api.Time(p.Added)}
}

func partKey(sum string, number int) []byte {
	return append(index.Packages.Named(sum), byte(number>>8), byte(number))
}

// AddPackage implements model.Upgrader. It replaces one of the same release and processor.
func (d *Desk) AddPackage(ctx context.Context, file []byte) (api.Package, error) {
	p, err := signed.Parse(file)
	if err != nil {
		return api.Package{}, refuse("%v", err)
	}
	added := shelved{Head: p.Head, Added: sample.Now()}
	if added.Key, err = p.Signer(); err != nil {
		return api.Package{}, refuse("%v", err)
	}
	if added.Manifest, _ = p.Read(); added.Manifest.Formats > records.Release { // Parse has read it.
		return api.Package{}, refuse("release %s is ahead of headquarters': upgrade all of headquarters first", added.Manifest.Release)
	}
	m := added.Manifest
	isRival := func(o shelved) bool { return o.Manifest.Release == m.Release && o.Manifest.Processor == m.Processor }
	isThis := func(o shelved) bool { return o.Head == p.Head && !o.IsWhole }
	if err := d.edit(ctx, func(b *book, _ fleet, batch *archive.Batch) error {
		b.shelve(batch, added, func(o shelved) bool { return isRival(o) && !o.IsWhole })
		return nil
	}); err != nil {
		return api.Package{}, err
	}
	for number, part := range slices.Collect(slices.Chunk(p.Body, signed.PartSize)) { // Alerts are stored between them.
		if err := d.Update(ctx, func(batch *archive.Batch) error {
			batch.Set, batch.Bulk = []archive.Pair{{Key: partKey(m.Sum, number), Value: part}}, len(p.Body)-number*signed.PartSize
			return nil
		}); err != nil {
			return api.Package{}, err
		}
	}
	added.IsWhole = true
	return added.shown(), d.edit(ctx, func(b *book, _ fleet, batch *archive.Batch) error {
		if !slices.ContainsFunc(b.Packages, isThis) {
			return refuse("another package of release %s was added meanwhile", m.Release)
		}
		if b.isRunning() && b.Latest.Order.Release == m.Release && !slices.Contains(b.Latest.Order.Heads, p.Head) {
			return refuse("the upgrade to %s is under way: stop it before you change its packages", m.Release)
		}
		b.shelve(batch, added, isRival)
		return nil
	})
}

// shelve lists a package in place of some others, and deletes the bodies that are then not needed.
func (b *book) shelve(batch *archive.Batch, added shelved, replaces func(shelved) bool) {
	before := b.Packages
	b.Packages = append(slices.DeleteFunc(slices.Clone(before), replaces), added)
	for farm, order := range b.Orders { // A standing order goes on with the package that has replaced its own.
		if order.Installs() && order.Release == added.Manifest.Release && added.IsWhole {
			order.Heads = b.headsOf(order.Release)
			b.Orders[farm] = order
		}
	}
	for i := len(b.Packages) - keptPackages - 1; i >= 0 && added.IsWhole; i-- {
		if !b.needs(b.Packages[i].Head) {
			b.Packages = slices.Delete(b.Packages, i, i+1)
		}
	}
	for _, old := range before {
		if !slices.ContainsFunc(b.Packages, func(p shelved) bool { return p.Manifest.Sum == old.Manifest.Sum }) {
			batch.Clear = append(batch.Clear, archive.Prefix(index.Packages.Named(old.Manifest.Sum)))
		}
	}
}

func (b *book) needs(head signed.Head) bool {
	for _, order := range b.Orders {
		if slices.Contains(order.Heads, head) {
			return true
		}
	}
	return b.isRunning() && slices.Contains(b.Latest.Order.Heads, head)
}

// Part returns some of a package's body, or nil.
func (d *Desk) Part(sum string, number int) ([]byte, error) {
	data, _, err := d.Index.Get(partKey(sum, number))
	return data, err
}
