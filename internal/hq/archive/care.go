package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/windsnap/windsnap/internal/base/chans"
)

const (
	// Each step of a scrub reads one pack and scrubKeys of the index: about 4 MB/s,
	// or three days for a terabyte.
	careEvery     = 4 * time.Second
	scrubKeys     = 20_000
	scrubRest     = time.Hour
	mendAgain     = 20 * time.Second
	moveBytes     = 1 << 20
	moveRoom      = 4 << 20 // What moves leave free.
	packsHurt     = "some samples have no good copy on this machine"
	cannotTidy    = "space cannot be given back"
	cannotReclaim = "the index cannot give space back"
	indexStuck    = "the index cannot be written to disk"
)

// caretaker repairs, scrubs and tidies one machine's copy, on its own goroutine.
type caretaker struct {
	*Archive
	surveyed *index               // The index whose packs have been counted.
	lacking  map[packID]time.Time // Packs that could not be mended, and when.
	untidy   bool

	ballast int64 // The bytes that are set aside.

	scrubAt    time.Time
	scrubPacks []packID
	scrubFrom  []byte // Nil once the index is done.
}

func (a *Archive) rouse() {
	chans.Signal(a.wake)
}

func (a *Archive) suspect(id packID) {
	a.locked(func() { a.suspects[id]++ })
	a.rouse()
}

// mend runs a check of a pack, which is a suspect no more once that has found it sound, unless it was suspected anew meanwhile.
func (a *Archive) mend(id packID, check func() (int, error)) (int, error) {
	var reasons int
	a.locked(func() { reasons = a.suspects[id] })
	n, err := check()
	a.locked(func() {
		if a.repaired += int64(n); err != nil {
			a.suspects[id]++
		} else if a.suspects[id] == reasons {
			delete(a.suspects, id)
		}
	})
	return n, err
}

// survey suspects the packs whose lengths show that they are not as an index has them.
func (a *Archive) survey(rows map[packID]packRow, present packID) {
	for id, row := range rows {
		if size := a.packs.size(id); size < row.Size || size > row.Size && id < present {
			a.suspect(id)
		}
	}
}

func (a *Archive) takeCare() {
	c := &caretaker{Archive: a, lacking: map[packID]time.Time{}, untidy: true, scrubAt: time.Now().Add(time.Minute)}
	for wait := retryAfter / 10; ; wait = min(2*wait, careEvery) {
		select {
		case <-a.wake:
			c.untidy = true
		case <-time.After(wait):
		case <-a.ctx.Done():
			return
		}
		if a.group.Stalled() && a.dropBallast() {
			c.ballast = 0
		}
		sound := a.group.Ready() && c.checkIndex()
		if a.group.Strain(a.full() || !sound && a.group.Ready()); !sound {
			wait = retryAfter / 4
			continue
		}
		c.keepBallast()
		c.repair()
		c.scrub()
		c.reclaim()
		if c.untidy {
			c.tidy()
		}
		chans.Sleep(a.ctx, retryAfter/10)
	}
}

// checkIndex replaces a damaged index, and surveys a new one.
func (c *caretaker) checkIndex() bool {
	select {
	case c.turn <- struct{}{}:
	case <-c.ctx.Done():
		return false
	}
	err := c.reach(c.state)
	c.catchUpListener()
	ix, present := c.index, c.state.Pack
	<-c.turn
	if c.note(cannotApply, err); err != nil {
		return false
	}
	c.note(indexStuck, ix.failing())
	if ix != c.surveyed {
		rows, err := c.rows()
		if err != nil {
			return false
		}
		c.survey(rows, present)
		c.surveyed, c.untidy = ix, true
	}
	return true
}

func (a *Archive) full() bool {
	free, reserve := a.space()
	return free < reserve
}

func (c *caretaker) rows() (rows map[packID]packRow, err error) {
	err = c.use(func(db *pebble.DB) (err error) { rows, err = readPackRows(db); return err })
	return rows, err
}

func (c *caretaker) row(id packID) (row packRow, err error) {
	err = c.use(func(db *pebble.DB) error { _, err := get(db, packKey(id), &row); return err })
	return row, err
}

// repair mends the suspects, the newest first. One that has been deleted has size zero.
func (c *caretaker) repair() {
	var ids []packID
	c.locked(func() { ids = slices.Sorted(maps.Keys(c.suspects)) })
	rows := map[packID]packRow{}
	for _, id := range ids {
		row, err := c.row(id)
		if err != nil {
			return
		}
		rows[id] = row
	}
	missing := c.packs.missing(rows)
	c.locked(func() { c.missing = missing })
	for _, id := range slices.Backward(ids) {
		if time.Since(c.lacking[id]) < mendAgain {
			continue
		}
		before := c.packs.size(id)
		if row, err := c.row(id); err != nil || c.ctx.Err() != nil {
			return
		} else if c.check(id, row) {
			c.locked(func() { c.missing -= int64(max(0, rows[id].Size-before)) })
		}
	}
}

// check mends one pack, and reports whether it is sound.
func (c *caretaker) check(id packID, row packRow) bool {
	short := c.packs.size(id) < row.Size
	n, err := c.mend(id, func() (int, error) {
		copied, err := c.packs.mend(c.ctx, id, row.Size, func(ctx context.Context, at place, take func([]byte) bool) error {
			if short && c.full() {
				return ErrFull
			}
			return c.peers.fetch(ctx, at, take)
		})
		if err != nil && !errors.Is(err, ErrDamaged) {
			return copied, err
		}
		rebuilt, err := c.audit(id)
		return copied + rebuilt, err
	})
	if n > 0 && !short {
		c.log.Warn("repaired a damaged pack", "pack", id.String(), "bytes", n)
	}
	if delete(c.lacking, id); err != nil {
		c.lacking[id] = time.Now()
		c.note(packsHurt, fmt.Errorf("%d packs, such as %w", len(c.lacking), err))
	} else if len(c.lacking) == 0 {
		c.note(packsHurt, nil)
	}
	return err == nil
}

// scrub takes one step through the packs and the index. Packs go in random order, so
// that restarts don't favour any.
func (c *caretaker) scrub() {
	if time.Now().Before(c.scrubAt) {
		return
	}
	if len(c.scrubPacks) == 0 && c.scrubFrom == nil {
		rows, err := c.rows()
		if err != nil {
			return
		}
		ids := slices.Collect(maps.Keys(rows))
		rand.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
		c.scrubPacks, c.scrubFrom = ids, stateKey()
	}
	if len(c.scrubPacks) > 0 {
		if row, err := c.row(c.scrubPacks[0]); err == nil {
			c.check(c.scrubPacks[0], row)
			c.scrubPacks = c.scrubPacks[1:]
		}
	}
	if from, n := c.scrubFrom, 0; from != nil {
		c.scrubFrom = nil
		_ = c.use(func(db *pebble.DB) error { // A failure marks the index as damaged.
			return scan(db, Range{From: from}, false, func(key, _ []byte) bool {
				if n++; n > scrubKeys {
					c.scrubFrom = slices.Clone(key)
				}
				return n <= scrubKeys
			})
		})
	}
	if c.scrubAt = time.Now().Add(careEvery); len(c.scrubPacks) == 0 && c.scrubFrom == nil {
		c.scrubAt = time.Now().Add(scrubRest)
	}
}

// tidy deletes dead packs and, on the leader, empties the sparse pack that takes least room to move.
func (c *caretaker) tidy() {
	ix, s := c.hold()
	if ix == nil {
		return
	}
	rows, err := c.rows()
	if err == nil {
		c.untidy, err = c.sweep(ix, rows, s.Pack)
	}
	ix.users.Done()
	byLive := func(x, y packID) int { return cmp.Or(cmp.Compare(rows[x].Live, rows[y].Live), cmp.Compare(x, y)) }
	for _, id := range slices.SortedFunc(maps.Keys(rows), byLive) {
		if _, hurt := c.lacking[id]; rows[id].sparse() && !hurt && err == nil {
			if c.untidy = true; c.Leader() == c.cfg.Name {
				err = c.empty(id, rows[id])
			}
			break
		}
	}
	c.note(cannotTidy, err)
}

func (c *caretaker) sweep(ix *index, rows map[packID]packRow, present packID) (left bool, err error) {
	dead, err := c.packs.unused(rows, present)
	if err != nil || len(dead) == 0 {
		return err != nil, err
	}
	c.locked(func() { left = c.pins > 0 })
	if left {
		return true, nil
	}
	if err = ix.flush(c.ctx); err == nil {
		err = c.packs.remove(dead)
	}
	return err != nil, err
}

// empty moves a pack's live pieces to the present pack, through the ledger.
func (c *caretaker) empty(id packID, row packRow) error {
	// It gives room back, so it may use the reserve. Its pieces are written twice: to the log, and to a pack.
	if free, reserve := c.space(); reserve > 0 && free < 2*int64(row.Live)+moveRoom {
		return ErrFull
	}
	if !c.check(id, row) {
		return nil
	}
	var moves []move
	size := 0
	for b, offset := c.packs.read(place{Pack: id, Size: row.Size}), 0; offset < row.Size; {
		key, data, n := parseRecord(b[min(offset, len(b)):], id, offset)
		if n == 0 {
			return ErrDamaged
		}
		at := place{Pack: id, Offset: offset, Size: n}
		var piece *entry
		if err := c.use(func(db *pebble.DB) (err error) { piece, err = entryAt(db, at, key, data); return err }); err != nil {
			return err
		}
		if piece != nil {
			moves, size = append(moves, move{Key: piece.key, Data: data, From: at}), size+n
		}
		if offset += n; size >= moveBytes || offset == row.Size && size > 0 {
			ctx, cancel := context.WithTimeout(c.ctx, silence)
			_, err := c.commit(ctx, &command{Moves: moves})
			if cancel(); err != nil {
				return errors.Join(errors.New("a sparse pack was not emptied"), err)
			}
			moves, size = nil, 0
		}
	}
	return nil
}
