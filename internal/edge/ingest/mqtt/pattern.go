package mqtt

import (
	"bytes"
	"cmp"
	"slices"
)

// pattern is a JSON object that has been read, with holes for what changes. A program writes all of
// a message's records alike, so the next is most often read by comparing it with the last.
type pattern struct {
	text  []byte // Nil if there is none.
	holes []hole
}

// hole is a string without its quotes, or a number.
type hole struct {
	from, to int
	into     *[]byte
}

// begin takes an object that a scanner has just read, from start to rest.
func (p *pattern) begin(start, rest scanner) {
	p.text, p.holes = start[:len(start)-len(rest)], p.holes[:0]
}

// open makes a hole of a slice of the pattern's text, which each match then fills. It passes over any other slice.
func (p *pattern) open(part *[]byte) {
	from := cap(p.text) - cap(*part)
	if len(*part) > 0 && 0 < from && from < len(p.text) && &p.text[from] == &(*part)[0] && (p.text[from-1] == '"' || numberLength(*part) > 0) {
		p.holes = append(p.holes, hole{from, from + len(*part), part})
	}
}

// end follows the last open.
func (p *pattern) end() {
	slices.SortFunc(p.holes, func(a, b hole) int { return cmp.Compare(a.from, b.from) })
}

// match fills the holes from an object that differs only in those, and returns what follows it. If it fails, it may have filled some.
func (p *pattern) match(in scanner) (rest scanner, ok bool) {
	if p.text == nil || in.peek() == 0 {
		return nil, false
	}
	at := 0
	for _, h := range p.holes {
		if in, ok = bytes.CutPrefix(in, p.text[at:h.from]); !ok {
			return nil, false
		}
		var length int
		if p.text[h.from-1] == '"' {
			length = plainLength(in)
		} else {
			length = numberLength(in)
		}
		if length == 0 {
			return nil, false
		}
		*h.into, in, at = in[:length], in[length:], h.to
	}
	return bytes.CutPrefix(in, p.text[at:])
}
