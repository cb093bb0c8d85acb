package uplink

import (
	"sync"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// unsaved is what a message's acknowledgement will mean.
type unsaved struct {
	alerts  []state.Sent
	saved   chan struct{}
	piece   *records.Piece
	edition uint64
	parts   []unsaved // Those of a round.
	// instead is what to do if headquarters says that its samples differ. After a check it sends the
	// piece, and after a piece it has that pulled again.
	instead func() error
}

// awaited is a session's messages that headquarters has yet to acknowledge. Its mutex is taken last.
type awaited struct {
	mu         sync.Mutex
	last       uint64
	messages   map[uint64]unsaved
	impatience int // Towards ackPatience.
}

// add returns a message's number.
func (a *awaited) add(meaning unsaved) uint64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.messages) == 0 {
		a.impatience = 0
	}
	a.last++
	a.messages[a.last] = meaning
	return a.last
}

func (a *awaited) find(n uint64) (unsaved, bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	meaning, found := a.messages[n]
	return meaning, found
}

// end takes a message off, and returns what it meant.
func (a *awaited) end(n uint64, isSaved bool) unsaved {
	a.mu.Lock()
	defer a.mu.Unlock()
	meaning := a.messages[n]
	if delete(a.messages, n); isSaved {
		a.impatience = 0
	}
	return meaning
}

func (a *awaited) count() int {
	a.mu.Lock()
	defer a.mu.Unlock()
	return len(a.messages)
}

// losesPatience counts a status since which nothing has crossed, and reports whether those are too many.
func (a *awaited) losesPatience() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.messages) > 0 {
		a.impatience++
	}
	return a.impatience > ackPatience
}
