package log

import "github.com/cespare/xxhash/v2"

// An id's Number leaves room after it for those of the entry's parts, so that they keep its place in its taker's order.
// Earlier releases left none, and lack the bit hasRoom. All stay below 1<<52, since a void has one as a float64.
const hasRoom, partBits, mostParts = 1 << 51, 12, 1<<partBits - 1

// NewID names a taker's entry by its count.
func NewID(taker, count uint64) ID { return ID{Taker: taker, Number: hasRoom | count<<partBits} }

// OfPart returns the id for other data that is logged in an entry's place. An entry that is offered again may leave another part.
func (id ID) OfPart(data []byte) ID {
	if id.Number&hasRoom != 0 {
		id.Number = id.Whole().Number + 1 + xxhash.Sum64(data)%mostParts
	}
	return id
}

// Whole undoes OfPart.
func (id ID) Whole() ID {
	if id.Number&hasRoom != 0 {
		id.Number &^= mostParts
	}
	return id
}
