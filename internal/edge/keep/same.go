package keep

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// Most of what another log has for a query, the asker's own has too. So a request has a digest of the asker's entries for each
// couple of seconds of arrivals, and the reply leaves out those that the other log has just alike.

// digests is by slot.
type digests map[int64]uint64

// slotOf reports false for an entry that is always sent: one that was copied afterwards, or has no name.
func slotOf(e *log.Entry) (slot int64, ok bool) {
	return int64(e.Arrived / (2 * sample.Second)), !e.Copied && e.ID != log.ID{}
}

func mix(sum, word uint64) uint64 {
	sum = (sum ^ word) * 0x9e3779b97f4a7c15
	sum = (sum ^ sum>>32) * 0xbf58476d1ce4e5b9
	return sum ^ sum>>29
}

// digestsOf goes by the entries' names, and by those of some kinds that they speak for, since a log may have lost others.
func digestsOf(entries []log.Entry, kinds sample.Kinds) digests {
	all := digests{}
	for i := range entries {
		e := &entries[i]
		slot, ok := slotOf(e)
		if !ok {
			continue
		}
		sum := mix(mix(mix(mix(uint64(e.Flags), e.ID.Taker), e.ID.Number), uint64(e.Arrived)), uint64(e.Span.To))
		for at := range min(len(kinds), len(e.Kinds)) {
			if some := kinds[at] & e.Kinds[at]; some != 0 {
				sum = mix(sum, uint64(at)<<8|uint64(some))
			}
		}
		all[slot] += sum
	}
	return all
}

func (all digests) encode() []byte {
	encoded := make([]byte, 0, 16*len(all))
	for slot, sum := range all {
		encoded = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(encoded, uint64(slot)), sum)
	}
	return encoded
}

// sameAs returns, in order, the slots for which some encoded digests are the same.
func (all digests) sameAs(encoded []byte) (same slots) {
	for ; len(encoded) >= 16 && len(all) > 0; encoded = encoded[16:] {
		slot := int64(binary.LittleEndian.Uint64(encoded))
		if sum, ok := all[slot]; ok && sum == binary.LittleEndian.Uint64(encoded[8:]) {
			same = append(same, slot)
		}
	}
	slices.Sort(same)
	return same
}

// slots is sorted.
type slots []int64

func (list slots) have(e *log.Entry) bool {
	slot, ok := slotOf(e)
	_, isListed := slices.BinarySearch(list, slot)
	return ok && isListed
}

// all ranges over a log's entries, with those that it did not send.
func (l *oneLog) all() iter.Seq[*log.Entry] {
	return func(yield func(*log.Entry) bool) {
		for i := range l.Entries {
			if !yield(&l.Entries[i]) {
				return
			}
		}
		for i := range l.askers {
			if l.same.have(&l.askers[i]) && !yield(&l.askers[i]) {
				return
			}
		}
	}
}
