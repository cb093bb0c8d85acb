package archive

import (
	"bytes"
	"sync"
)

const (
	// recentBytes is the size of a generation, which holds a storm of 60,000 alerts. A key counts for keyBytes besides its value.
	recentBytes, keyBytes = 32 << 20, 128
	largestRecent         = 4 << 10
)

// recent has the values of the keys that were lately read, or set on a condition. An alert's row is read for each
// change, again for that change's condition, and by every list of the newest alerts. It belongs to one index.
type recent struct {
	mu         sync.Mutex
	young, old map[string]*known
	bytes      int  // Of young.
	isChanging bool // What is read now may be about to change.
	// hasAny says, by their first byte, which keys it has ever had. Most that are set are never read.
	hasAny [256]bool
}

// known is what the index has for a key, once that isRead.
type known struct {
	value         []byte
	found, isRead bool
}

// get returns a key's value, which must not be changed. It calls read unless it knows.
func (r *recent) get(key []byte, read func() ([]byte, bool, error)) ([]byte, bool, error) {
	r.mu.Lock()
	k := r.young[string(key)]
	if k == nil {
		k = r.old[string(key)]
	}
	if k != nil && k.isRead {
		r.mu.Unlock()
		return k.value, k.found, nil
	}
	// It is listed before the read, so that a change which comes meanwhile drops it.
	if k = new(known); !r.isChanging {
		r.add(key, k)
	}
	r.mu.Unlock()

	value, found, err := read()
	if err == nil && len(value) <= largestRecent {
		r.mu.Lock()
		defer r.mu.Unlock()
		*k, r.bytes = known{value, found, true}, r.bytes+len(value)
	}
	return value, found, err
}

func (r *recent) add(key []byte, k *known) {
	if r.young == nil || r.bytes > recentBytes {
		r.young, r.old, r.bytes = map[string]*known{}, r.young, 0
	}
	r.young[string(key)], r.hasAny[firstByte(key)] = k, true
	r.bytes += keyBytes + len(key) + len(k.value)
}

func (r *recent) forget(key []byte) {
	if r.hasAny[firstByte(key)] {
		delete(r.young, string(key))
		delete(r.old, string(key))
	}
}

func firstByte(key []byte) byte {
	if len(key) == 0 {
		return 0
	}
	return key[0]
}

// change has commit apply a batch, which may be nil, to the index. One goroutine at a time may call it.
func (r *recent) change(b *Batch, commit func() error) error {
	if b == nil {
		return commit()
	}
	r.beginChange(b)
	err := commit()
	conditional := make(map[string]bool, len(b.If))
	for _, c := range b.If {
		conditional[string(c.Key)] = true
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.isChanging = false
	for _, p := range b.Set {
		switch {
		case err != nil || !conditional[string(p.Key)]:
		case len(p.Value) > largestRecent:
			r.forget(p.Key) // The batch may set it twice.
		default:
			r.add(p.Key, &known{append([]byte{}, p.Value...), true, true})
		}
	}
	return err
}

func (r *recent) beginChange(b *Batch) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.isChanging = true; len(b.Clear) > 0 {
		r.young, r.old = nil, nil
	}
	for _, key := range b.Delete {
		r.forget(key)
	}
	for _, p := range b.Set {
		r.forget(p.Key)
	}
}

// get returns the value of one of the users' keys, which must not be changed.
func (ix *index) get(key []byte) ([]byte, bool, error) {
	return ix.recent.get(key, func() ([]byte, bool, error) { return getBytes(ix.db, userKey(key)) })
}

// holds tests a condition.
func (ix *index) holds(c *Condition) (bool, error) {
	value, found, err := ix.get(c.Key)
	return err == nil && found != c.Absent && (!found || bytes.Equal(value, c.Value)), err
}
