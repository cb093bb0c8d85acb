package store

import (
	"context"

	"github.com/windsnap/windsnap/internal/trend"
)

const partLength = 6 * trend.Hour

// Part names six hours of a farm as they stand, for a backup that copies only what has changed.
type Part struct {
	_      struct{} `cbor:",toarray"`
	Farm   int
	From   trend.Period
	Digest uint64
}

// Parts lists all that the store has.
func (s *Store) Parts(ctx context.Context) (all []Part, err error) {
	for _, farm := range s.Farms() {
		for _, b := range s.booksOf(farm) {
			parts, err := b.listParts(ctx)
			if err != nil {
				return nil, err
			}
			all = append(all, parts...)
		}
	}
	return all, nil
}

// listParts reads the index only if the book has changed since the last call.
func (b *book) listParts(ctx context.Context) (parts []Part, err error) {
	if listed := b.parts.Load(); listed != nil {
		digest := b.digest.Load()
		for _, part := range *listed {
			digest -= part.Digest
		}
		if digest == 0 {
			return *listed, nil
		}
	}
	cells, err := b.store.Cells(ctx, b.farm, b.day)
	for _, c := range cells {
		if from := c.Cell.Period.Floor(partLength); len(parts) == 0 || parts[len(parts)-1].From != from {
			parts = append(parts, Part{Farm: b.farm, From: from})
		}
		parts[len(parts)-1].Digest += c.Sum
	}
	b.parts.Store(&parts)
	return parts, err
}

// ReadPart returns a part's rows, or those that have since replaced them, and the digest of what it has read.
func (s *Store) ReadPart(ctx context.Context, part Part) (chunks []trend.Chunk, digest uint64, err error) {
	cells, err := s.Cells(ctx, part.Farm, part.From)
	for _, c := range cells {
		if c.Cell.Period.Floor(partLength) != part.From {
			continue
		}
		rows, err := s.Rows(ctx, part.Farm, c.Cell)
		if err != nil {
			return nil, 0, err
		}
		digest += digestOf(c.Cell, rows)
		chunks = append(chunks, trend.Chunk{Cell: c.Cell, Rows: appendRows(nil, rows)})
	}
	return chunks, digest, err
}

func appendRows(dst []byte, rows []trend.Encoded) []byte {
	for i := range rows {
		dst = append(dst, rows[i].Bytes...)
	}
	return dst
}
