package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A store that can't change a file gets a backup in parts: runs of the index, and packs. A part's
// name follows from what it holds, so backups share whatever has not changed, in any history.

// PartName is a digest.
type PartName [16]byte

// Parts lists one backup's.
type Parts struct {
	Index []PartName // In key order.
	Packs map[packID]PartName
}

// Names lists them in the order in which a restore reads them.
func (p *Parts) Names() []PartName {
	names := slices.Clone(p.Index)
	for _, id := range slices.Sorted(maps.Keys(p.Packs)) {
		names = append(names, p.Packs[id])
	}
	return names
}

// PartTaker stores parts.
type PartTaker interface {
	Has(PartName) bool
	// Take may keep data.
	Take(name PartName, data []byte) error
}

func nameOf(data []byte) PartName {
	sum := sha256.Sum256(data)
	return PartName(sum[:])
}

// GiveParts backs up the archive as it stands at one moment, once this machine has proved that it is up to date.
//
// If some samples have no good copy, it gives the rest and returns ErrDamaged.
func (a *Archive) GiveParts(ctx context.Context, to PartTaker) (Parts, error) {
	defer a.pin()()
	if err := a.Barrier(ctx); err != nil {
		return Parts{}, err
	}
	g := giver{Archive: a, to: to, parts: Parts{Packs: map[packID]PartName{}}, seen: newContents(), sums: map[packID]uint64{}}
	var failure error // The index is not to blame for it.
	err := a.atOneMoment(func(r pebble.Reader) error {
		if err := scan(r, Range{}, false, func(key, value []byte) bool {
			failure = cmp.Or(g.add(Pair{Key: key, Value: value}), ctx.Err())
			return failure == nil
		}); err != nil || failure != nil {
			return err
		}
		if failure = g.endRun(); failure == nil {
			failure = g.givePacks(ctx, r)
		}
		return nil
	})
	return g.parts, errors.Join(err, failure)
}

// giver is the state of one GiveParts.
type giver struct {
	*Archive
	to    PartTaker
	parts Parts
	seen  contents
	sums  map[packID]uint64 // Of the pieces that are due in each, and their places.
	run   []byte            // Keys and values, each after its length.
}

// add ends runs at keys that chance picks, so that a change moves no other run's ends.
func (g *giver) add(p Pair) error {
	sum, size := xxhash.Sum64(p.Key), len(p.Key)+len(p.Value)
	if bytes.HasPrefix(p.Key, []byte{pieceSpace}) {
		var row pieceRow
		if err := records.Unmarshal(p.Value, &row); err != nil {
			return err
		}
		g.sums[row.Place.Pack] += xxhash.Sum64(numbers(sum, uint64(row.Place.Offset), uint64(row.Place.Size)))
	}
	if err := g.seen.learn([]Pair{p}); err != nil {
		return err
	}
	g.run = protowire.AppendBytes(protowire.AppendBytes(g.run, p.Key), p.Value)
	if sum%chunkBytes < uint64(size) || len(g.run) >= 8*chunkBytes {
		return g.endRun()
	}
	return nil
}

func pairsOf(run []byte) (pairs []Pair, err error) {
	for len(run) > 0 {
		var p Pair
		for _, field := range []*[]byte{&p.Key, &p.Value} {
			var n int
			if *field, n = protowire.ConsumeBytes(run); n < 0 {
				return nil, protowire.ParseError(n)
			}
			run = run[n:]
		}
		pairs = append(pairs, p)
	}
	return pairs, nil
}

func numbers(list ...uint64) (b []byte) {
	for _, n := range list {
		b = binary.BigEndian.AppendUint64(b, n)
	}
	return b
}

func (g *giver) endRun() error {
	data, name := g.run, nameOf(g.run)
	if g.parts.Index, g.run = append(g.parts.Index, name), g.run[:0]; g.to.Has(name) {
		return nil
	}
	return g.to.Take(name, append([]byte{}, data...))
}

func (g *giver) givePacks(ctx context.Context, r pebble.Reader) error {
	var damage error
	for _, id := range slices.Sorted(maps.Keys(g.seen.packs)) {
		size := g.seen.packs[id].Size
		name := nameOf(numbers(uint64(id), uint64(size), g.sums[id]))
		if !g.to.Has(name) {
			data, err := g.readPack(ctx, r, id, size)
			if errors.Is(err, ErrDamaged) {
				name, damage = nameOf(data), err // So the next backup tries again.
			} else if err != nil {
				return err
			}
			if err := g.to.Take(name, data); err != nil {
				return err
			}
		}
		g.parts.Packs[id] = name
	}
	return damage
}

// readPack returns a pack that agrees with the index, from this machine and the others, or else the best that it can and ErrDamaged.
func (g *giver) readPack(ctx context.Context, r pebble.Reader, id packID, size int) ([]byte, error) {
	draft := &packs{fs: vfs.NewMem(), dir: "/"}
	_, err := draft.mend(ctx, id, size, func(ctx context.Context, at place, take func([]byte) bool) error {
		if take(g.packs.read(at)) {
			return nil
		}
		return g.peers.fetch(ctx, at, take)
	})
	if err == nil {
		var agrees bool
		if agrees, err = draft.agrees(r, id); err == nil && !agrees {
			err = fmt.Errorf("pack %s: %w", id, ErrDamaged)
		}
	}
	return draft.read(place{Pack: id, Size: size}), err
}

// RestoreParts is Restore for a backup in parts. get returns ErrDamaged for one that the store has lost.
func RestoreParts(ctx context.Context, disk vfs.FS, parts Parts, get func(PartName) ([]byte, error), dir string, beside ...Beside) (Copy, error) {
	dump := disk.PathJoin(dir, dumpName+".new")
	defer func() { _ = disk.Remove(dump) }() // It may not have been made.
	var pack []byte
	var packOf packID
	return restore(ctx, disk, dump, dir, beside, func() error { return joinDump(disk, dump, parts.Index, get) }, func(_ context.Context, at place, take func([]byte) bool) (err error) {
		if at.Pack != packOf {
			if pack, err = get(parts.Packs[at.Pack]); err != nil && !errors.Is(err, ErrDamaged) {
				return err
			}
			packOf = at.Pack
		}
		take(pack[min(at.Offset, len(pack)):])
		return nil
	})
}

func joinDump(disk vfs.FS, path string, runs []PartName, get func(PartName) ([]byte, error)) error {
	f, err := disk.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	for n := 0; n < len(runs) && err == nil; n++ {
		c := chunk{N: n, Last: n == len(runs)-1}
		var data []byte
		if data, err = get(runs[n]); errors.Is(err, ErrDamaged) {
			err = errors.New("part of the backup's index is missing or damaged: restore an earlier one, with --before")
		} else if err == nil {
			c.Pairs, err = pairsOf(data)
			err = errors.Join(err, writeChunk(f, &c))
		}
	}
	return errors.Join(err, f.Close())
}
