package archive

import (
	"bytes"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// command is an entry of the ledger.
type command struct {
	ID    uint64 `cbor:"1,keyasint"` // Tells its writer the outcome.
	Batch *Batch `cbor:"2,keyasint,omitempty"`
	Moves []move `cbor:"3,keyasint,omitempty"`
	// Upgrade is a format to raise the archive to. Release 0.3.0 also used the key 4 for it.
	Upgrade byte `cbor:"-"`
}

// move takes a piece out of a pack that is mostly dead.
type move struct {
	_         struct{} `cbor:",toarray"`
	Key, Data []byte
	From      place
}

// edit works out what a command does to the index and the packs. It reads the index
// and changes nothing, and every machine gets the same result.
type edit struct {
	index     *index
	batch     *pebble.Batch
	state     state
	packBytes int
	sizeHint  int // About how many bytes of records there will be.
	rows      map[packID]*packRow
	writes    []packWrite
	freed     bool
	conflict  bool
	err       error // The first failure to read the index.
}

type packWrite struct {
	at      place
	records []byte
}

// newBatch gives a command that handles pieces a batch that sees its own changes.
// Others don't need that, and it costs as much as storing their keys does.
func newBatch(db *pebble.DB, c *command) *pebble.Batch {
	if b := c.Batch; b != nil && len(b.Pieces)+len(b.Drop)+len(c.Moves) == 0 {
		return db.NewBatch()
	}
	return db.NewIndexedBatch()
}

func (e *edit) must(err error) { e.err = errors.Join(e.err, err) }

func (e *edit) put(key []byte, record any) { e.must(e.batch.Set(key, records.Marshal(record), nil)) }

func (e *edit) get(key []byte, record any) bool {
	found, err := get(e.batch, key, record)
	e.must(err)
	return found
}

func (e *edit) run(index uint64, c *command) {
	e.state.Applied = index
	if c.Upgrade != 0 {
		e.state.Version = max(e.state.Version, int(c.Upgrade))
	}
	if c.Batch != nil {
		e.apply(c.Batch)
	}
	for _, m := range c.Moves {
		piece, err := entryAt(e.batch, m.From, m.Key, m.Data)
		if e.must(err); piece != nil {
			e.free(piece.Place)
			piece.Place = e.store(piece.key, m.Data)
			e.put(piece.key, piece.pieceRow)
		}
	}
	if row := e.rows[e.state.Pack]; row != nil && row.sparse() {
		e.seal()
	}
	for id, row := range e.rows {
		if row.Live == 0 {
			e.must(e.batch.Delete(packKey(id), nil))
		} else {
			e.put(packKey(id), row)
		}
	}
	e.put(stateKey(), e.state)
}

// applied returns the command's batch, unless it has none or a condition has failed.
func (e *edit) applied(c *command) *Batch {
	if e.conflict {
		return nil
	}
	return c.Batch
}

// sparse reports whether the pack is worth emptying.
func (r packRow) sparse() bool { return 2*r.Live < r.Size }

// check tests conditions. Every later batch waits for this, so many are read on several processors.
func (e *edit) check(conditions []Condition) {
	const perProcessor = 64
	var failed atomic.Bool
	test := func(some []Condition) error {
		for i := range some {
			if holds, err := e.index.holds(&some[i]); !holds {
				failed.Store(true)
				return err
			}
		}
		return nil
	}
	own := min(perProcessor, len(conditions))
	var others errgroup.Group
	for some := range slices.Chunk(conditions[own:], perProcessor) {
		others.Go(func() error { return test(some) })
	}
	e.must(errors.Join(test(conditions[:own]), others.Wait()))
	e.conflict = failed.Load()
}

func (e *edit) apply(b *Batch) {
	if e.check(b.If); e.conflict {
		return
	}
	for _, r := range b.Clear {
		if r = userRange(r); bytes.Compare(r.From, r.To) < 0 {
			e.must(e.batch.DeleteRange(r.From, r.To, nil))
		}
	}
	space := slices.Grow(userKey(nil), keyBytes) // The batch copies each key.
	for _, key := range b.Delete {
		e.must(e.batch.Delete(append(space, key...), nil))
	}
	for _, p := range b.Set {
		e.must(e.batch.Set(append(space, p.Key...), p.Value, nil))
	}
	for _, d := range b.Drop {
		heads, err := readHeads(e.batch, d.Farm, d.Group, d.Span)
		e.must(err)
		for _, h := range heads {
			if d.Span.From <= h.Span.From && h.Span.To <= d.Span.To {
				e.must(e.batch.Delete(h.key, nil))
				e.free(h.place)
				e.state.PieceBytes -= int64(h.Bytes)
			}
		}
	}
	for i := range b.Pieces {
		p := &b.Pieces[i]
		if key := b.pieceKey(i); !e.get(key, &pieceRow{}) {
			e.put(key, pieceRow{Index: e.state.index(), Order: i, Place: e.store(key, p.Piece.Data), Gaps: p.Piece.Gaps, Summary: p.Summary})
			e.state.PieceBytes += int64(len(p.Piece.Data))
		}
	}
}

func (e *edit) row(id packID) *packRow {
	if e.rows[id] == nil {
		e.rows[id] = &packRow{}
		e.get(packKey(id), e.rows[id])
	}
	return e.rows[id]
}

func (e *edit) seal() { e.state.Pack = e.state.Pack.next(e.state.Group) }

func (e *edit) store(key, data []byte) place {
	if len(data) == 0 {
		return place{}
	}
	row := e.row(e.state.Pack)
	at := place{Pack: e.state.Pack, Offset: row.Size, Size: recordOverhead + len(key) + len(data)}
	if n := len(e.writes); n == 0 || e.writes[n-1].at.Pack != at.Pack {
		e.writes = append(e.writes, packWrite{at: at, records: make([]byte, 0, e.sizeHint)})
	}
	w := &e.writes[len(e.writes)-1]
	w.records = appendRecord(w.records, at.Pack, at.Offset, key, data)
	row.Size, row.Live = row.Size+at.Size, row.Live+at.Size
	if row.Size >= e.packBytes {
		e.seal()
	}
	return at
}

func (e *edit) free(at place) {
	if at.Size > 0 {
		e.row(at.Pack).Live -= at.Size
		e.freed = true
	}
}
