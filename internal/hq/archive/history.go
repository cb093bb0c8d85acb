package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A machine that is put back from a disk image fills the same places of the same packs with
// other pieces, whose checksums are all good. So a backup goes by what its packs hold, and not by their names.
var errOtherHistory = errors.New("holds a newer backup, or one from another headquarters, or from before a restore or a disk image was put back, or one whose packs were laid out otherwise during an upgrade; back up to a new folder")

// startKey begins the key of each start of a machine. Its value is the index at which it was first written.
// No table of the callers' begins so.
const startKey = "\x00start"

// MarkStart must be called at each start, so that a backup can tell if this machine has gone on from an earlier disk.
func (a *Archive) MarkStart(ctx context.Context) error {
	key := []byte(startKey + rand.Text())
	at, err := a.Write(ctx, &Batch{Vital: true, Set: []Pair{{Key: key}}})
	if err == nil {
		_, err = a.Write(ctx, &Batch{Vital: true, Set: []Pair{{Key: key, Value: binary.BigEndian.AppendUint64(nil, at)}}})
	}
	return err
}

// checkFollows refuses a dump that can't have come after the one in a backup's folder.
func checkFollows(disk vfs.FS, path string, next *contents) error {
	var earlier contents
	var hasPacks bool
	errEnough := errors.New("the rest is records")
	err := readDumpFile(disk, path, &earlier, func(c *chunk, _ []byte) error {
		if hasPacks = c.Last || c.Pairs[len(c.Pairs)-1].Key[0] > packSpace; c.Last || bytes.Compare(c.Pairs[len(c.Pairs)-1].Key, userKey([]byte{1})) > 0 {
			return errEnough
		}
		return nil
	})
	if errors.Is(err, errVersion) {
		return fmt.Errorf("holds a backup in %w", err)
	}
	if !hasPacks {
		return nil // There is no backup to spoil.
	}
	was, is := earlier.state, next.state
	filled := cmp.Or(cmp.Compare(is.Pack, was.Pack), next.packs[is.Pack].Size-earlier.packs[was.Pack].Size)
	if was.Group != is.Group || was.Applied > is.Applied || filled < 0 {
		return errOtherHistory
	}
	for start, at := range next.starts {
		if _, isKnown := earlier.starts[start]; !isKnown && at != 0 && at <= was.index() && errors.Is(err, errEnough) {
			return errOtherHistory
		}
	}
	return nil
}

// berth is where a dump has a piece within a pack. There is one for every piece, so it is small.
type berth struct{ offset, size, keySum uint32 }

func berthOf(key []byte, offset, size int) berth {
	return berth{uint32(offset), uint32(size), crc32.Checksum(key, castagnoli)}
}

// berths says where a dump has its pieces.
type berths struct {
	disk   vfs.FS
	path   string
	byPack map[packID][]berth // By rising offset.
}

func readBerths(disk vfs.FS, path string) (*berths, error) {
	all := &berths{disk: disk, path: path, byPack: map[packID][]berth{}}
	err := all.visit(func(e entry) {
		at := e.Place
		all.byPack[at.Pack] = append(all.byPack[at.Pack], berthOf(e.key, at.Offset, at.Size))
	})
	for _, list := range all.byPack {
		slices.SortFunc(list, func(a, b berth) int { return cmp.Compare(a.offset, b.offset) })
	}
	return all, err
}

// visit reads the dump's entries that have data.
func (all *berths) visit(take func(entry)) error {
	return readDumpFile(all.disk, all.path, &contents{}, func(c *chunk, _ []byte) error {
		for _, p := range c.Pairs {
			if !bytes.HasPrefix(p.Key, []byte{pieceSpace}) {
				continue
			}
			e := entry{key: p.Key}
			if err := records.Unmarshal(p.Value, &e.pieceRow); err != nil {
				return err
			}
			if e.Place.Size > 0 {
				take(e)
			}
		}
		return nil
	})
}

// entries reads the whole dump again, for one pack's entries, in the order of its berths.
func (all *berths) entries(id packID) (entries []entry, err error) {
	err = all.visit(func(e entry) {
		if e.Place.Pack == id {
			entries = append(entries, e)
		}
	})
	sortByOffset(entries)
	return entries, err
}

// check refuses a pack that has a good record where the dump has another piece, or across the pack's end.
func (all *berths) check(in *packs, id packID, size int) error {
	due, next := all.byPack[id], 0
	entries := sync.OnceValues(func() ([]entry, error) { return all.entries(id) })
	b := in.read(place{Pack: id, Size: in.size(id)})
	for at := 0; at < min(len(b), size); {
		key, data, n := parseRecord(b[at:], id, at)
		if n == 0 {
			at++
			continue
		}
		if at+n > size {
			return errOtherHistory
		}
		for next < len(due) && int(due[next].offset+due[next].size) <= at {
			next++
		}
		if overlaps := next < len(due) && int(due[next].offset) < at+n; overlaps && due[next] != berthOf(key, at, n) {
			list, err := entries()
			if err != nil {
				return err
			}
			if e := &list[next]; e.Place != (place{Pack: id, Offset: at, Size: n}) || !e.is(key, data) {
				return errOtherHistory
			}
		}
		at += n
	}
	return nil
}

// areFilled reports whether each berth of a pack has a good record under the dump's own key.
func (all *berths) areFilled(in *packs, id packID, size int) bool {
	b := in.read(place{Pack: id, Size: size})
	return !slices.ContainsFunc(all.byPack[id], func(due berth) bool {
		at := int(due.offset)
		key, _, n := parseRecord(b[min(at, len(b)):], id, at)
		return due != berthOf(key, at, n)
	})
}
