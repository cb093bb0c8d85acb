package chans

import "sync"

// Inbox hands things to one reader in their order, and never makes a sender wait for that reader's work.
type Inbox[T any] struct {
	// Wake is signalled after each Put. The reader may have other reasons to signal it.
	Wake chan struct{}

	mu          sync.Mutex
	items       []T
	size, limit int
}

// NewInbox returns an inbox that is full once its things' sizes come to a limit.
func NewInbox[T any](limit int) *Inbox[T] {
	return &Inbox[T]{Wake: make(chan struct{}, 1), limit: limit}
}

// Put adds a thing, or drops it if the inbox is full.
func (in *Inbox[T]) Put(item T, size int) {
	in.mu.Lock()
	if in.size < in.limit {
		in.items, in.size = append(in.items, item), in.size+size
	}
	in.mu.Unlock()
	Signal(in.Wake)
}

// Take empties the inbox.
func (in *Inbox[T]) Take() []T {
	in.mu.Lock()
	defer in.mu.Unlock()
	items := in.items
	in.items, in.size = nil, 0
	return items
}
