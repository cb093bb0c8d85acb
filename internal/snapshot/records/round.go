package records

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// Shipped is a piece with its Mark, and with what Up.Period and Up.Timed say of it.
type Shipped struct {
	Piece
	Period sample.Time
	Timed  bool
}

// Round is several pieces that are so short that their envelopes would be half of their bytes.
type Round struct {
	_ struct{} `cbor:",toarray"`
	// Heads has, for each piece, its digest (u64, little-endian) and then its head. Each number of that is a varint, less the last piece's.
	Heads []byte
	Edges []string
	Data  [][]byte
	Gaps  map[int][]Gap // By index.
}

type head struct{ turbine, kind, from, to, edition, edge, opened, closed, period int64 }

func (h *head) numbers() []*int64 {
	return []*int64{&h.turbine, &h.kind, &h.from, &h.to, &h.edition, &h.edge, &h.opened, &h.closed, &h.period}
}

// NewRound makes one.
func NewRound(pieces []Shipped) *Round {
	r := &Round{Gaps: map[int][]Gap{}}
	var last head
	for i, p := range pieces {
		if !slices.Contains(r.Edges, p.Mark.By) {
			r.Edges = append(r.Edges, p.Mark.By)
		}
		h := head{
			int64(p.Group.Turbine), int64(p.Group.Kind), int64(p.Span.From), int64(p.Span.To), int64(p.Mark.Edition),
			2 * int64(slices.Index(r.Edges, p.Mark.By)), int64(p.Mark.Opened), int64(p.Mark.Closed), int64(p.Period),
		}
		if p.Timed { // That is the edge's lowest bit.
			h.edge++
		}
		r.Heads = binary.LittleEndian.AppendUint64(r.Heads, p.Mark.Digest)
		before := last.numbers()
		for at, n := range h.numbers() {
			r.Heads = binary.AppendVarint(r.Heads, *n-*before[at])
		}
		if r.Data, last = append(r.Data, p.Data), h; len(p.Gaps) > 0 {
			r.Gaps[i] = p.Gaps
		}
	}
	return r
}

var errRound = errors.New("a round's heads don't fit its pieces")

// spread adds the round's pieces to a message.
func (r *Round) spread(up *Up) error {
	var h head
	rest := r.Heads
	for i, data := range r.Data {
		if len(rest) < 8 {
			return errRound
		}
		digest := binary.LittleEndian.Uint64(rest)
		rest = rest[8:]
		for _, n := range h.numbers() {
			step, size := binary.Varint(rest)
			if size <= 0 {
				return errRound
			}
			*n, rest = *n+step, rest[size:]
		}
		if h.edge < 0 || h.edge/2 >= int64(len(r.Edges)) {
			return errRound
		}
		p := Piece{Group: sample.Group{Turbine: int(h.turbine), Kind: sample.KindID(h.kind)}, Span: sample.Span{From: sample.Time(h.from), To: sample.Time(h.to)}, Gaps: r.Gaps[i], Data: data}
		if h.edge%2 == 1 {
			p.Gaps = append(p.Gaps, TimedNote(p.Span))
		}
		up.Pieces, up.Periods = append(up.Pieces, p), append(up.Periods, sample.Time(h.period))
		up.Marks = append(up.Marks, Mark{Digest: digest, Edition: uint64(h.edition), By: r.Edges[h.edge/2], Opened: sample.Time(h.opened), Closed: sample.Time(h.closed)})
	}
	return nil
}

// PeriodOf returns the Period of one of the message's pieces.
func (up *Up) PeriodOf(piece int) sample.Time {
	if piece < len(up.Periods) {
		return up.Periods[piece]
	}
	return up.Period
}
