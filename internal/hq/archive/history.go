package archive

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A machine that is put back from a disk image fills the same places of the same packs with
// other pieces, whose checksums are all good. So a backup goes by what its packs hold, and not by their names.
var errOtherHistory = errors.New("holds a newer backup, or one from another headquarters, or from before a restore or a disk image was put back; back up to a new folder")

// checkFollows refuses a dump that can't have come after the one in a backup's folder.
func checkFollows(disk vfs.FS, path string, next *contents) error {
	var earlier contents
	errEnough := errors.New("the rest is pieces and records")
	err := readDumpFile(disk, path, &earlier, func(c *chunk, _ []byte) error {
		if c.Last || c.Pairs[len(c.Pairs)-1].Key[0] > packSpace {
			return errEnough
		}
		return nil
	})
	if errors.Is(err, errVersion) {
		return fmt.Errorf("holds a backup in %w", err)
	}
	if !errors.Is(err, errEnough) {
		return nil // There is no backup to spoil.
	}
	was, is := earlier.state, next.state
	filled := cmp.Or(cmp.Compare(is.Pack, was.Pack), next.packs[is.Pack].Size-earlier.packs[was.Pack].Size)
	if was.Group != is.Group || was.Applied > is.Applied || filled < 0 {
		return errOtherHistory
	}
	return nil
}

// berth is where a dump has a piece within a pack. There is one for every piece, so it is small.
type berth struct {
	offset, size, keySum uint32
	hasGaps              bool
}

func berthOf(key []byte, hasGaps bool, offset, size int) berth {
	return berth{uint32(offset), uint32(size), crc32.Checksum(sharedPart(key, hasGaps), castagnoli), hasGaps}
}

// berths has each pack's by rising offset.
type berths map[packID][]berth

func readBerths(disk vfs.FS, path string) (berths, error) {
	all := berths{}
	err := readDumpFile(disk, path, &contents{}, func(c *chunk, _ []byte) error {
		for _, p := range c.Pairs {
			if !bytes.HasPrefix(p.Key, []byte{pieceSpace}) {
				continue
			}
			var row pieceRow
			if err := records.Unmarshal(p.Value, &row); err != nil {
				return err
			}
			if at := row.Place; at.Size > 0 {
				all[at.Pack] = append(all[at.Pack], berthOf(p.Key, len(row.Gaps) > 0, at.Offset, at.Size))
			}
		}
		return nil
	})
	for _, list := range all {
		slices.SortFunc(list, func(a, b berth) int { return cmp.Compare(a.offset, b.offset) })
	}
	return all, err
}

// check refuses a pack that has a good record where the dump has another piece, or across the pack's end.
func (all berths) check(in *packs, id packID, size int) error {
	due := all[id]
	b := in.read(place{Pack: id, Size: in.size(id)})
	for at := 0; at < min(len(b), size); {
		key, _, n := parseRecord(b[at:], id, at)
		if n == 0 {
			at++
			continue
		}
		for len(due) > 0 && int(due[0].offset+due[0].size) <= at {
			due = due[1:]
		}
		overlaps := len(due) > 0 && int(due[0].offset) < at+n
		if overlaps && due[0] != berthOf(key, due[0].hasGaps, at, n) || at+n > size {
			return errOtherHistory
		}
		at += n
	}
	return nil
}
