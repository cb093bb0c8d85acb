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

// keptBytes is by a word's two bits of the tag. tagFor is by its number of significant bits.
var (
	keptBytes = [4]int{4, 3, 2, 0}
	keptMask  = [4]uint32{1<<32 - 1, 1<<24 - 1, 1<<16 - 1, 0}
	tagFor    = func() (tags [64]byte) {
		tags[0] = 3 // So a constant value leaves no sector of zeros, which would look like a torn write.
		for n := 1; n <= 32; n++ {
			tags[n] = byte(min(2, (32-n)/8))
		}
		return tags
	}()
)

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
	const longestGroup = 1 + 4*4
	now, then := words[lag:], words
	at := len(dst)
	dst = slices.Grow(dst, len(now)+len(now)/16+2*longestGroup)
	dst = dst[:cap(dst)]
	for ; len(now) >= 16; now, then = now[16:], then[16:] {
		low, high := le.Uint64(now)^le.Uint64(then), le.Uint64(now[8:])^le.Uint64(then[8:])
		out := (*[32]byte)(dst[at:])
		a, n := putWord(out, 1, uint32(low))
		b, n := putWord(out, n, uint32(low>>32))
		c, n := putWord(out, n, uint32(high))
		d, n := putWord(out, n, uint32(high>>32))
		out[0], at = a|b<<2|c<<4|d<<6, at+n
	}
	if len(now) > 0 {
		out, n := (*[32]byte)(dst[at:]), 1
		out[0] = 0
		for i := 0; i < len(now); i += 4 {
			var tag byte
			tag, n = putWord(out, n, le.Uint32(now[i:])^le.Uint32(then[i:]))
			out[0] |= tag << (i / 2)
		}
		at += n
	}
	return dst[:at]
}

func putWord(out *[32]byte, at int, word uint32) (tag byte, end int) {
	le.PutUint32(out[at&15:], word)
	tag = tagFor[bits.Len32(word)&63]
	return tag, at + keptBytes[tag&3]
}

// unsqueeze appends the runs of some kinds that squeeze was given, in one call or several. A checksum has vouched for the bytes.
func unsqueeze(dst, squeezed []byte, wants func(sample.KindID) bool) []byte {
	var before header
	for len(squeezed) > 0 {
		mask := squeezed[0]
		size, n := binary.Uvarint(squeezed[1:])
		if squeezed = squeezed[1+n:]; mask&afresh != 0 {
			before = header{}
		}
		start := len(dst)
		for i := range before {
			if mask&(1<<i) != 0 {
				difference, n := binary.Varint(squeezed)
				before[i], squeezed = before[i]+uint64(difference), squeezed[n:]
			}
			dst = le.AppendUint64(dst, before[i])
		}
		dst = slices.Grow(dst, int(size))[:start+int(size)]
		var r sample.Run
		run := dst[start:]
		_, _ = r.Parse(run) // Its slices are then the places to fill.
		values, width := sample.HeaderSize+len(r.Times), r.Width()
		if !wants(r.Kind) {
			row := r.Sensors * width
			dst, squeezed = dst[:start], skipWords(skipWords(squeezed[len(r.Times):], row/4), (len(r.Values)-row)/4)[len(r.Quality):]
			continue
		}
		squeezed = squeezed[copy(r.Times, squeezed):]
		squeezed = unsqueezeWords(run[values-width:values+r.Sensors*width], squeezed, width)
		squeezed = unsqueezeWords(r.Values, squeezed, r.Sensors*width)
		squeezed = squeezed[copy(r.Quality, squeezed):]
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
