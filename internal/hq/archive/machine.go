package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// The topics of Status.Problems.
const (
	cannotApply = "changes cannot be stored on this machine"
	indexBroken = "the index is damaged"
)

// flushPatience is how long commands go on beside a snapshot's flush.
const flushPatience = 2 * time.Second

// machine is the Archive as its ledger sees it. A snapshot is only the index's state:
// the index itself is on disk, and a machine that lacks it copies it from another.
// That copy may be ahead of the ledger here, so Apply skips what it already holds.
type machine struct{ *Archive }

// persist repeats a step, holding the turn, until it succeeds or the ledger closes.
// A machine must not skip a command that the others have applied.
func (a *Archive) persist(step func() error) {
	<-a.opened
	a.turn <- struct{}{}
	defer func() { <-a.turn }()
	for a.ctx.Err() == nil {
		err := step()
		if a.note(cannotApply, err); err == nil {
			return
		}
		a.salvageAt = 0 // It may get no further, so it looks for a whole copy again.
		chans.Sleep(a.ctx, retryAfter)
	}
}

func (m machine) Apply(index uint64, cmd []byte) {
	m.persist(func() error {
		if err := m.reach(m.state); err != nil || index <= m.state.Applied {
			return err
		}
		c, err := m.commandOf(cmd)
		if err != nil {
			return err
		}
		return m.apply(index, c, len(cmd))
	})
}

// commandOf decodes an entry, unless it is a large batch of records whose writer waits on this machine.
func (a *Archive) commandOf(entry []byte) (c *command, err error) {
	a.locked(func() {
		for _, w := range a.written {
			if bytes.Equal(w.encoded, entry) {
				c = w.command
			}
		}
	})
	if c != nil {
		return c, nil
	}
	c = &command{}
	return c, c.decode(entry)
}

func (a *Archive) apply(index uint64, c *command, size int) error {
	e := &edit{index: a.index, batch: newBatch(a.index.db, c), state: a.state, packBytes: a.cfg.packBytes, sizeHint: size + size/8, rows: map[packID]*packRow{}}
	defer e.batch.Close()
	if e.run(index, c); e.err != nil {
		a.index.damaged.Store(true)
		if a.rouse(); !a.alone() {
			return e.err
		}
		a.settle(c, outcome{err: fmt.Errorf("%w: %w", ErrDamaged, e.err)})
		return nil
	}
	free, reserve := a.space()
	kept := reserve / 4
	if len(c.Moves) > 0 {
		kept = min(kept, moveRoom)
	}
	if free < kept && slices.ContainsFunc(e.writes, a.packs.grows) {
		return ErrFull
	}
	for _, w := range e.writes {
		if err := a.packs.write(w.at, w.records); err != nil {
			return err
		}
	}
	if err := a.index.recent.change(e.applied(c), func() error { return e.batch.Commit(pebble.NoSync) }); err != nil {
		return err
	}
	if c.Upgrade != 0 {
		// An earlier release is then refused as it starts. If this fails, it stops at the command.
		_ = a.index.flush(a.ctx)
	}
	if e.state.Pack != a.state.Pack {
		a.packs.close()
	}
	a.catchUpListener()
	a.locked(func() { a.state = e.state })
	if b := e.applied(c); b != nil {
		a.noteCleared(b.Clear)
	}
	if e.freed {
		a.rouse()
	}
	if e.conflict {
		a.settle(c, outcome{err: ErrConflict})
		return nil
	}
	a.settle(c, outcome{index: e.state.index()})
	if c.Batch != nil {
		a.tell(Applied{Index: e.state.index(), Batch: c.Batch})
	}
	return nil
}

func (a *Archive) settle(c *command, o outcome) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if w := a.waiting[c.ID]; w != nil {
		w.outcome = o
	}
}

func (a *Archive) tell(change Applied) {
	if a.skipped = !a.Ready(); !a.skipped && a.cfg.OnApply != nil {
		a.cfg.OnApply(change)
	}
}

func (a *Archive) catchUpListener() {
	if a.skipped {
		a.tell(Applied{Index: a.state.index()})
	}
}

func (a *Archive) alone() bool { return len(a.others()) == 0 }

func (m machine) Snapshot() func() []byte {
	var data []byte
	var holder *index
	isFounding := false
	m.persist(func() error {
		if err := m.reach(m.state); err != nil {
			return err
		}
		if group := m.group.Incarnation(); m.state.Group != group {
			isFounding = true
			if err := m.joinGroup(group, formatVersion); err != nil {
				return err
			}
		}
		if data, holder = records.Marshal(m.state), m.index; isFounding {
			return m.index.flush(m.ctx)
		}
		return nil
	})
	return func() []byte {
		if !isFounding {
			m.makeDurable(holder)
		}
		return data
	}
}

// makeDurable returns once all that an index holds is on disk, or the ledger closes. Later commands
// wait for that only if the disk is slow or fails, since the index would then fill the memory.
func (a *Archive) makeDurable(holder *index) {
	ctx, cancel := context.WithTimeout(a.ctx, flushPatience)
	defer cancel()
	if ix, _ := a.hold(); ix != nil {
		isFlushed := ix == holder && ix.flush(ctx) == nil
		if ix.users.Done(); isFlushed {
			return
		}
	}
	a.persist(func() error {
		if err := a.reach(a.state); err != nil {
			return err
		}
		return a.index.flush(a.ctx)
	})
}

// joinGroup makes the index the starting state of a new ledger, whose commands come after 1.
func (a *Archive) joinGroup(group uint64, version int) error {
	s := a.state
	s.Version = version
	if s.Applied == 0 {
		s.Pack = 0
	}
	s.Base += s.Applied
	s.Group, s.Applied, s.Pack = group, min(s.Applied, 1), s.Pack.next(group)
	if err := a.index.db.Set(stateKey(), records.Marshal(s), pebble.NoSync); err != nil {
		return err
	}
	a.locked(func() { a.state = s })
	return nil
}

func (m machine) Restore(data []byte) error {
	var want state
	if err := records.Unmarshal(data, &want); err != nil {
		return err
	}
	m.persist(func() error {
		if err := want.check(); err != nil {
			return err
		}
		switch {
		case m.index == nil || m.state.Group == want.Group:
		case m.state.Applied > 0:
			return fmt.Errorf("%s holds the data of another headquarters, or from before a restore: move it away to join this one", m.cfg.Dir)
		case want.Applied == 0:
			return m.joinGroup(want.Group, want.Version)
		}
		return m.reach(want)
	})
	return nil
}

// reach makes sure of an index that is at least as far as want, and that is sound or on its way to being salvaged.
func (a *Archive) reach(want state) error {
	isFarEnough := a.index != nil && a.state.Applied >= want.Applied
	isFit := a.index != nil && (!a.index.damaged.Load() || a.state.Applied < a.salvageAt)
	if a.index != nil && !isFit {
		if isFit = a.alone(); isFit {
			a.note(indexBroken, errors.New("no other machine has a copy, so restore from a backup"))
		} else if !a.index.withdrawn.Swap(true) {
			a.log.Error("the index is damaged; taking a copy from the others")
		}
	}
	if isFit && isFarEnough {
		return nil
	}
	err := errors.New("no other machine has one")
	for _, addr := range a.others() {
		if err = a.pull(addr, want); err == nil {
			return nil
		}
	}
	if isFarEnough {
		if err = a.salvage(); err == nil {
			return nil
		}
	}
	return fmt.Errorf("waiting for a copy of the index: %w", err)
}

// pull replaces the index with another machine's.
func (a *Archive) pull(addr string, want state) error {
	conn, err := a.peers.dial(a.ctx, addr)
	if err != nil {
		return err
	}
	defer conn.Close()
	var seen contents
	if err := draftIndex(a.ctx, a.cfg.FS, a.cfg.Dir, a.log, func(take func([]Pair) error) error {
		return askDump(a.ctx, conn, request{Dump: &want}, &seen, func(c *chunk, _ []byte) error { return take(c.Pairs) })
	}); err != nil {
		return err
	}
	// This machine may have acknowledged commands that the copy makes it skip. So it
	// must hold their data before it lets the ledger forget them. Older packs can wait.
	var recent []packID
	for id, row := range seen.packs {
		if id < min(want.Pack, seen.state.Pack) {
			continue
		}
		recent = append(recent, id)
		_, err := a.mend(id, func() (int, error) {
			return a.packs.mend(a.ctx, id, row.Size, func(ctx context.Context, at place, take func([]byte) bool) error {
				b, err := a.peers.ask(ctx, addr, at)
				take(b)
				return err
			})
		})
		if err != nil && !errors.Is(err, ErrDamaged) {
			return err
		}
	}
	missing := a.packs.missing(seen.packs)
	a.locked(func() { a.missing = missing })
	a.closeIndex()
	// The copy may have pieces in other places than this machine had them.
	a.survey(seen.packs, seen.state.Pack)
	for _, id := range recent {
		a.suspect(id)
	}
	a.peers.prefer(addr)
	a.log.Info("copied the index", "from", addr, "index", seen.state.Applied)
	return a.openDraft()
}

// openDraft goes on with the draft, in place of the index that has been closed.
func (a *Archive) openDraft() error {
	if err := adoptDraft(a.cfg.FS, a.cfg.Dir); err != nil {
		return err
	}
	if err := a.openIndex(); err != nil {
		return err
	}
	a.skipped = true
	a.catchUpListener()
	a.rouse()
	return nil
}
