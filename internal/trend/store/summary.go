package store

import (
	"context"
	"slices"

	"github.com/windsnap/windsnap/internal/base/durable"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/trend"
)

// A summary has a day's rows in steps of six hours, so that a year is read quickly. It is an entry with the digest of the day
// as it was summed up, whose chunk is an index, and then the chunks of that. One that is outdated or damaged is not used.
const summaryStep = 6 * trend.Hour

// summaryEdition is the side of that entry. Release 0.4.0 wrote zero, and gave a step no extremes if any of its rows had none.
const summaryEdition = 1

// summary gives the rows of a query's kind, each at its step's start. It is nil if the book has no good summary.
func (b *book) summary(ctx context.Context, q Query) cellReader {
	head, err := b.entryAt(summarySuffix, false)
	if err != nil || head.side != summaryEdition || head.dayDigest != b.digest.Load() || q.Events && head.cell.Kind != hasEvents {
		return nil
	}
	f, err := b.store.FS.Open(b.path(summarySuffix))
	if err != nil {
		return nil
	}
	defer f.Close()
	entries, _ := readChunk(f, head.place)
	if entries == nil {
		return nil
	}
	steps := map[trend.Period][]trend.Encoded{}
	for data := range slices.Chunk(entries, entrySize) {
		e, _ := parseEntry(data) // They have passed a checksum together.
		if e.cell.Kind != q.Kind {
			continue
		}
		e.offset += head.offset + int64(head.size)
		chunk, _ := readChunk(f, e.place)
		if steps[e.cell.Period], err = trend.Split(nil, chunk); chunk == nil || err != nil {
			return nil
		}
	}
	return func(cell trend.Cell) ([]trend.Encoded, error) { return steps[cell.Period], ctx.Err() }
}

// summarise writes the summary of a book that has some digest, unless that changes meanwhile.
func (b *book) summarise(ctx context.Context, digest uint64) error {
	var chunks []trend.Chunk
	if err := b.eachKind(ctx, func(o *openBook, kind sample.KindID) error {
		q := Query{Kind: kind, From: b.day, To: b.day + trend.Day, Step: summaryStep, Events: true}
		return q.sum(o.rows, func(row *trend.Row) error {
			if n := len(chunks); n == 0 || chunks[n-1].Cell != row.Cell() {
				chunks = append(chunks, trend.Chunk{Cell: row.Cell()})
			}
			last := &chunks[len(chunks)-1]
			last.Rows = row.Append(last.Rows)
			return nil
		})
	}); err != nil || b.digest.Load() != digest {
		return err
	}
	ix := index{cells: map[trend.Cell]cellIndex{}}
	var entries, data []byte
	for _, c := range chunks {
		entries, data = ix.appendNext(entries, c.Cell, c.Rows, 0), append(data, c.Rows...)
	}
	head := entry{place: place{entrySize, uint32(len(entries)), checksum(entries)}, cell: trend.Cell{Kind: hasEvents}, side: summaryEdition, dayDigest: digest}
	return b.replace(summarySuffix, slices.Concat(head.append(nil), entries, data))
}

func (b *book) replace(suffix string, content []byte) error {
	f, err := durable.Replace(b.store.FS, b.path(suffix), content)
	if err != nil {
		return err
	}
	return f.Close()
}
