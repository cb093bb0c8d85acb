package uplink

import (
	"sync"
	"time"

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
	impatience int       // Towards ackPatience.
	savedAt    time.Time // The last.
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
		a.impatience, a.savedAt = 0, time.Now()
	}
	return meaning
}

func (a *awaited) sinceSaved() time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	return time.Since(a.savedAt)
}

// has reports whether a message that was sent is among them.
func (a *awaited) has(message []byte) bool {
	var up struct {
		N uint64 `cbor:"1,keyasint"`
	}
	if records.Unmarshal(message, &up) != nil {
		return false
	}
	_, isUnsaved := a.find(up.N)
	return isUnsaved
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
