package edge

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/state"
)

// mostUnsavedNotes bounds those that wait for a quorum.
const mostUnsavedNotes = 4096

// unsavedNotes are in force on this edge, though the ledger hasn't taken them.
type unsavedNotes struct {
	mu    sync.RWMutex
	list  []state.Note
	added chan struct{} // Nil until runNotes has begun.
}

// Noted returns the value that a key has, or nil.
func (s sink) Noted(key uint64) (value []byte) {
	s.notes.mu.RLock()
	defer s.notes.mu.RUnlock()
	s.Read(func(farm *state.State) { value = farm.Notes[key].Value })
	for i := range s.notes.list {
		if n := &s.notes.list[i]; n.Key == key {
			value = n.After(value)
		}
	}
	return value
}

// Note counts on this edge at once, and on all as soon as there is a quorum.
func (s sink) Note(n state.Note) {
	if was := s.Noted(n.Key); bytes.Equal(was, n.After(was)) {
		return
	}
	s.notes.mu.Lock()
	defer s.notes.mu.Unlock()
	if len(s.notes.list) < mostUnsavedNotes {
		s.notes.list = append(s.notes.list, n)
		chans.Signal(s.notes.added)
	}
}

// runNotes commits the notes in order.
func (e *Edge) runNotes(ctx context.Context) {
	added := make(chan struct{}, 1)
	e.notes.mu.Lock()
	e.notes.added = added
	e.notes.mu.Unlock()
	for ctx.Err() == nil {
		switch n, ok := e.notes.first(); {
		case !ok:
			select {
			case <-ctx.Done():
			case <-added:
			}
		case e.Commit(ctx, state.Command{Note: &n}) != nil:
			chans.Sleep(ctx, mesh.Beat)
		default:
			e.notes.mu.Lock()
			e.notes.list = slices.Delete(e.notes.list, 0, 1)
			e.notes.mu.Unlock()
		}
	}
}

func (u *unsavedNotes) first() (n state.Note, ok bool) {
	u.mu.RLock()
	defer u.mu.RUnlock()
	if len(u.list) == 0 {
		return n, false
	}
	return u.list[0], true
}
