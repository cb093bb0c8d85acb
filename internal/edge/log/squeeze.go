package log

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// A squeezed run is a mask, with a bit for each eight bytes of its header that differ from the run's before; its size;
// those differences, as varints; its times; its values; and its qualities. With the bit afresh, the header before counts as zeros.
//
// Each four bytes of a value are XORed with those of the row before or, in the first row, the value before. Four such
// words share a tag, which says how many low bytes of each are kept.
const afresh = 0x80

// header is a run's, as words.
type header [sample.HeaderSize / 8]uint64

// keptBytes and keptMask are by a word's two bits of the tag.
var (
	keptBytes = [4]int{4, 3, 2, 0}
	keptMask  = [4]uint32{1<<32 - 1, 1<<24 - 1, 1<<16 - 1, 0}
)

// pair is how two words are squeezed. From its lowest byte up: the bits that are kept of the first, the bytes of both, and their part of the tag.
type pair uint32

func (p pair) size() int { return int(p >> 8 & 15) }
func (p pair) tag() byte { return byte(p >> 16) }

// pairs is by which of their eight bytes are not zero.
var pairs = func() (all [256]pair) {
	// A word of zeros keeps nothing. So a constant value leaves no sector of zeros, which would look like a torn write.
	tagOf := func(used int) int { return [...]int{3, 2, 2, 1, 0}[bits.Len(uint(used))] }
	for used := range all {
		a, b := tagOf(used&15), tagOf(used>>4)
		all[used] = pair(8*keptBytes[a] | (keptBytes[a]+keptBytes[b])<<8 | (a|b<<2)<<16)
	}
	return all
}()

// squeezePair returns the bytes that are kept of two words.
func squeezePair(words uint64) (uint64, pair) {
	const low = 0x7f7f7f7f7f7f7f7f
	p := pairs[((words&low+low)|words)&^low*0x02040810204081>>56]
	return uint64(uint32(words)) | words>>32<<(p&63), p
}

// squeeze appends some encoded runs in a shorter form.
func squeeze(dst, runs []byte) []byte {
	var before header
	var r sample.Run
	for mask := byte(afresh); len(runs) > 0; mask = 0 {
		size, _ := r.Parse(runs) // They were checked on their way in.
		maskAt := len(dst)
		dst = binary.AppendUvarint(append(dst, 0), uint64(size))
		for i := range before {
			if word := le.Uint64(runs[8*i:]); word != before[i] {
				dst, mask, before[i] = binary.AppendVarint(dst, int64(word-before[i])), mask|1<<i, word
			}
		}
		dst[maskAt] = mask
		values, width := sample.HeaderSize+len(r.Times), r.Width()
		dst = append(dst, r.Times...)
		dst = squeezeWords(dst, runs[values-width:values+r.Sensors*width], width)
		dst = squeezeWords(dst, r.Values, r.Sensors*width)
		dst, runs = append(dst, r.Quality...), runs[size:]
	}
	return dst
}

// squeezeWords appends what follows the first lag bytes of some words, each against the one so far before it.
func squeezeWords(dst, words []byte, lag int) []byte {
	now, at := words[lag:], len(dst)
	dst = slices.Grow(dst, len(now)+len(now)/16+2*groupRoom)
	dst = dst[:cap(dst)]
	whole := len(now) &^ 15
	for i := 0; i < whole; i += 16 {
		n, t := (*[16]byte)(now[i:i+16]), (*[16]byte)(words[i:i+16])
		at += putGroup((*[groupRoom]byte)(dst[at:at+groupRoom]), le.Uint64(n[:])^le.Uint64(t[:]), le.Uint64(n[8:])^le.Uint64(t[8:]))
	}
	if whole == len(now) {
		return dst[:at]
	}
	var last [2]uint64
	for i := 0; whole+i < len(now); i += 4 {
		last[i/8] |= uint64(le.Uint32(now[whole+i:])^le.Uint32(words[whole+i:])) << (i % 8 * 8)
	}
	size := putGroup((*[groupRoom]byte)(dst[at:]), last[0], last[1])
	dst[at] &= 1<<((len(now)-whole)/2) - 1 // The words that it lacks have no tag.
	return dst[:at+size]
}

// groupRoom is more than putGroup writes.
const groupRoom = 24

// putGroup writes four words with their tag, and returns their size.
func putGroup(out *[groupRoom]byte, low, high uint64) int {
	low, a := squeezePair(low)
	le.PutUint64(out[1:], low)
	high, b := squeezePair(high)
	le.PutUint64(out[1+a.size():], high)
	out[0] = a.tag() | b.tag()<<4
	return 1 + a.size() + b.size()
}

// unsqueeze appends the runs of some kinds that squeeze was given, in one call or several. A checksum has vouched for the bytes.
func unsqueeze(dst, squeezed []byte, wants func(sample.KindID) bool) []byte {
	var head [sample.HeaderSize]byte
	for len(squeezed) > 0 {
		mask := squeezed[0]
		size, n := binary.Uvarint(squeezed[1:])
		if squeezed = squeezed[1+n:]; mask&afresh != 0 {
			clear(head[:])
		}
		for changed := mask &^ afresh; changed != 0; changed &= changed - 1 {
			word := head[8*bits.TrailingZeros8(changed):]
			difference, n := binary.Varint(squeezed)
			le.PutUint64(word, le.Uint64(word)+uint64(difference))
			squeezed = squeezed[n:]
		}
		rows, time, row, quality := sample.RowSizes(head[:])
		if !wants(sample.KindID(le.Uint16(head[:]))) {
			squeezed = skipWords(skipWords(squeezed[rows*time:], row/4), (rows-1)*row/4)[rows*quality:]
			continue
		}
		start := len(dst)
		dst = append(slices.Grow(dst, int(size)), head[:]...)[:start+int(size)]
		run, values, width := dst[start:], sample.HeaderSize+rows*time, row/int(le.Uint16(head[4:]))
		squeezed = squeezed[copy(run[sample.HeaderSize:values], squeezed):]
		squeezed = unsqueezeWords(run[values-width:values+row], squeezed, width)
		squeezed = unsqueezeWords(run[values:values+rows*row], squeezed, row)
		squeezed = squeezed[copy(run[values+rows*row:], squeezed):]
	}
	return dst
}

func anyKind(sample.KindID) bool { return true }

func skipWords(squeezed []byte, count int) []byte {
	at := 0
	for ; count > 0; count -= 4 {
		tags := squeezed[at] | 0xff<<(2*min(count, 4))
		at += 1 + keptBytes[tags&3] + keptBytes[tags>>2&3] + keptBytes[tags>>4&3] + keptBytes[tags>>6]
	}
	return squeezed[at:]
}

// unsqueezeWords fills what follows the first lag bytes of some words, and returns the rest of its input.
func unsqueezeWords(words, squeezed []byte, lag int) []byte {
	var tags byte
	at := 0
	for i := lag; i < len(words); i, tags = i+4, tags>>2 {
		if (i-lag)&15 == 0 {
			tags, at = squeezed[at], at+1
		}
		var word [4]byte
		if at+4 <= len(squeezed) {
			word = [4]byte(squeezed[at:])
		} else {
			copy(word[:], squeezed[at:])
		}
		le.PutUint32(words[i:], le.Uint32(word[:])&keptMask[tags&3]^le.Uint32(words[i-lag:]))
		at += keptBytes[tags&3]
	}
	return squeezed[at:]
}
