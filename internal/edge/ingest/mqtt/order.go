package mqtt

import (
	"math"
	"slices"
	"sort"

	"github.com/windsnap/windsnap/internal/sample"
)

// A node numbers its messages from 0 to 255, and round again. Their timestamps tell which round a late one is of.

const (
	// remembered is how many of the newest messages are known again if they are resent.
	remembered = 2048
	// halfRound is how far a message may be out of order with no timestamp to show that.
	halfRound = 128
	// stampSlack is how far timestamps may disagree with the order of the numbers.
	stampSlack = 20 * sample.Millisecond
	// mostTied is how many messages may overtake one of their own millisecond.
	mostTied = 16
)

// turn is how a message stands to those before it.
type turn uint8

const (
	inTurn   turn = iota
	afterGap      // It leaves some numbers out.
	filling       // It has one of those.
	repeat
	stray // It was sent before the node's birth.
)

// order is the numbers that have come since a node's birth. They are counted on past 255, and none is zero.
type order struct {
	first, newest int64
	stamp         sample.Time // That of the newest.
	began         sample.Time // When the first came.
	run           int         // How many have come in turn.
	former        int64       // The last before the birth, or zero.
	// wholeUntil is the timestamp of that one, or zero if any before it was missing.
	wholeUntil sample.Time
	gaps       []*gap // By number.
	// lost is the last number that is no longer waited for, or zero.
	lost int64
	// unread is how many messages since the newest could not be read, and were no births.
	unread int
	// hasRead says that a sample has been read since the last gap.
	hasRead bool
	hashes  *[remembered]uint32
}

// beginAt returns the order that follows a birth.
func beginAt(birth *incoming) order {
	next := order{first: 256 + int64(birth.Seq), began: birth.Came, run: halfRound, hashes: new([remembered]uint32)}
	next.advance(birth, next.first)
	return next
}

func (o *order) advance(m *incoming, number int64) {
	m.number, o.newest, o.unread, o.hashes[number%remembered] = number, number, 0, m.Hash
	if m.Stamp != 0 {
		o.stamp = m.Stamp
	}
}

// place gives a message its number. Unless it may be late, the next number outweighs a timestamp from before the birth.
func (o *order) place(m *incoming, isBorn, mayBeLate bool, birth *slip) turn {
	if o.newest == 0 {
		*o = beginAt(m)
		o.run, m.Run = 1, 1
		return inTurn
	}
	ahead := int64(m.Seq-uint8(o.newest)-1) + 1
	isNext := ahead <= int64(1+o.unread)
	if (m.IsStamped || !isNext) && o.hasHad(m, o.newest+ahead-256) {
		return repeat
	}
	if (!isNext || mayBeLate && m.Stamp < birth.Stamp && m.IsStamped) && isBorn && o.precedes(m, birth) {
		return stray
	}
	if len(o.gaps) > 0 && (!isNext || m.Stamp != 0 && m.Stamp < o.stamp) && o.fill(m) {
		return filling
	}
	turn := inTurn
	if o.run++; !isNext {
		turn, o.run = afterGap, 1
	}
	if m.Run = uint8(min(o.run, halfRound)); !isNext {
		o.gaps = append(o.gaps, &gap{first: o.newest + 1, last: o.newest + ahead - 1, left: int(ahead - 1), before: o.stamp, next: m.slip})
	}
	for number := o.newest + 1; number < o.newest+ahead; number++ {
		o.hashes[number%remembered] = 0
	}
	o.advance(m, o.newest+ahead)
	return turn
}

// hasHad looks for a message at a number, and at those of earlier rounds.
func (o *order) hasHad(m *incoming, number int64) bool {
	for ; number >= o.first && number > o.newest-remembered; number -= 256 {
		if o.hashes[number%remembered] == m.Hash {
			m.number = number
			return true
		}
	}
	return false
}

// precedes reports whether a message was sent before the birth that has overtaken it.
func (o *order) precedes(m *incoming, birth *slip) bool {
	if o.stamp < birth.Stamp { // The clock has gone back since.
		return false
	}
	onFromFormer := m.Seq - uint8(o.former)
	if m.Stamp == birth.Stamp && m.IsStamped && o.former != 0 && onFromFormer-1 < mostTied && onFromFormer < m.Seq-birth.Seq && !m.isParked && !m.isBirth() {
		m.Stamp-- // So that any edge sees it.
	}
	return !m.isAfter(birth)
}

// fill looks for a message's place among the missing numbers.
func (o *order) fill(m *incoming) bool {
	fits := func(g *gap, slack sample.Time) bool {
		return g.before-slack <= m.Stamp && m.Stamp <= g.next.Stamp+slack
	}
	var near *gap
	for _, g := range slices.Backward(o.gaps) {
		switch number := g.numberOf(m.Seq); {
		case !g.lacks(number):
		case m.Stamp != 0 && fits(g, 0):
			return o.put(m, g)
		case o.newest-number < halfRound && (!m.IsStamped || fits(g, stampSlack)):
			near = g
		}
	}
	return near != nil && o.put(m, near)
}

func (o *order) put(m *incoming, g *gap) bool {
	m.number = g.numberOf(m.Seq)
	g.got[m.Seq/64] |= 1 << (m.Seq % 64)
	if g.left--; m.number > o.newest-remembered {
		o.hashes[m.number%remembered] = m.Hash
	}
	return true
}

// gapAfter returns the first gap that lacks a later number than one, and that number.
func (o *order) gapAfter(number int64) (*gap, int64) {
	for _, g := range o.gaps[sort.Search(len(o.gaps), func(i int) bool { return o.gaps[i].last > number }):] {
		for missing := max(g.first, number+1); missing <= g.last; missing++ {
			if g.lacks(missing) {
				return g, missing
			}
		}
	}
	return nil, math.MaxInt64
}

func (o *order) missingAfter(number int64) int64 {
	if len(o.gaps) == 0 {
		return math.MaxInt64
	}
	_, missing := o.gapAfter(number)
	return missing
}

func (o *order) isWhole() bool { return len(o.gaps) == 0 && o.lost == 0 }
