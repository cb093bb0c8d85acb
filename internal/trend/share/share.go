// Package share brings one store the trends that another has. Edges pull from each other, a farm's leader and
// headquarters from each other, and so do headquarters' machines.
//
// The puller compares digests, of days, then periods, then cells, and asks for the rows that it lacks, newest first.
// Nothing is acknowledged and nobody keeps a position. So the same steps end an outage, fill an empty disk, and mend damage.
package share

import (
	"context"
	"slices"

	"github.com/windsnap/windsnap/internal/trend"
	"github.com/windsnap/windsnap/internal/trend/store"
)

// NearbyBytes is the size of an answer between machines of one site.
const NearbyBytes = 1 << 20

// Ask is one question about a farm's trends. With nothing else set, it asks for the digests of the days from that of Period on.
type Ask struct {
	Farm   int          `cbor:"1,keyasint"`
	Period trend.Period `cbor:"2,keyasint,omitempty"`
	// Unless spares the list of days if their digests add up to it.
	Unless uint64 `cbor:"3,keyasint,omitempty"`
	// Periods asks for the digests of that day's periods, and Cells for those of the cells of some of them.
	Periods bool           `cbor:"4,keyasint,omitempty"`
	Cells   []trend.Period `cbor:"5,keyasint,omitempty"`
	Rows    []Want         `cbor:"6,keyasint,omitempty"`
}

// Want asks for the rows of a cell that count in place of those which the asker has.
type Want struct {
	_    struct{} `cbor:",toarray"`
	Cell trend.Cell
	Has  []trend.Label // By rising turbine.
}

// Answer answers an Ask.
type Answer struct {
	Digests []store.Digest     `cbor:"1,keyasint,omitempty"`
	Cells   []store.CellDigest `cbor:"2,keyasint,omitempty"`
	// Chunks has one for each of the first wants, as far as there was room.
	Chunks []trend.Chunk `cbor:"3,keyasint,omitempty"`
	Farms  []int         `cbor:"4,keyasint,omitempty"`
}

// Peer asks another machine.
type Peer func(context.Context, Ask) (Answer, error)

// Reply answers from a store. It adds no more cells once it has some bytes of rows.
func Reply(ctx context.Context, s *store.Store, ask Ask, bytes int) (a Answer, err error) {
	switch {
	case len(ask.Rows) > 0:
		for _, want := range ask.Rows {
			rows, err := s.Rows(ctx, ask.Farm, want.Cell)
			if err != nil {
				return a, err
			}
			chunk := want.among(rows)
			if a.Chunks, bytes = append(a.Chunks, chunk), bytes-len(chunk.Rows); bytes <= 0 {
				break
			}
		}
	case len(ask.Cells) > 0:
		a.Cells, err = s.Cells(ctx, ask.Farm, ask.Period)
		a.Cells = slices.DeleteFunc(a.Cells, func(c store.CellDigest) bool { return !slices.Contains(ask.Cells, c.Cell.Period) })
	case ask.Periods:
		cells, err := s.Cells(ctx, ask.Farm, ask.Period)
		return Answer{Digests: periodsOf(cells)}, err
	default:
		if days := s.Days(ask.Farm, ask.Period); total(days) != ask.Unless {
			a.Digests = days
		}
	}
	return a, err
}

func (w *Want) among(rows []trend.Encoded) trend.Chunk {
	chunk := trend.Chunk{Cell: w.Cell}
	for i := range rows {
		at, found := slices.BinarySearchFunc(w.Has, rows[i].Turbine, func(l trend.Label, turbine int) int { return l.Turbine - turbine })
		if !found || rows[i].Label().Replaces(w.Has[at]) {
			chunk.Rows = append(chunk.Rows, rows[i].Bytes...)
		}
	}
	return chunk
}

func periodsOf(cells []store.CellDigest) (periods []store.Digest) {
	for _, c := range cells {
		if n := len(periods); n == 0 || periods[n-1].Period != c.Cell.Period {
			periods = append(periods, store.Digest{Period: c.Cell.Period})
		}
		periods[len(periods)-1].Sum += c.Sum
	}
	return periods
}

func total(digests []store.Digest) (sum uint64) {
	for _, d := range digests {
		sum += d.Sum
	}
	return sum
}
