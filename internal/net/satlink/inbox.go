package satlink

import "errors"

const (
	// With fullInbox bytes waiting for Receive, the peer is asked for urgent messages only.
	fullInbox = 2 << 20
	// maxInbox is where a reader that is still behind loses the connection.
	maxInbox = fullInbox + MaxQueued
)

var errOverrun = errors.New("messages from the link were not read in time")

// inbox puts messages together, once each, and holds them for Receive.
type inbox struct {
	partial   map[uint64]*partial
	gathering int     // Bytes in partial. The sender holds them too, so MaxQueued bounds them.
	finished  spanSet // Ids.
	ready     [classes][][]byte
	waiting   int // Bytes in ready.
}

type partial struct {
	data []byte
	have spanSet
}

// add takes a body of fragments.
func (b *inbox) add(body []byte) error {
	for len(body) > 0 {
		f, rest, err := parseFragment(body)
		if err == nil {
			err = b.addFragment(f)
		}
		if err != nil {
			return err
		}
		body = rest
	}
	return nil
}

func (b *inbox) addFragment(f fragment) error {
	id := span{int64(f.id), int64(f.id) + 1}
	if b.finished.covers(id) {
		return nil
	}
	cost := f.size + messageCost
	p := b.partial[f.id]
	if p == nil {
		if b.gathering += cost; b.gathering > MaxQueued {
			return errMalformed
		}
		if b.partial == nil {
			b.partial = map[uint64]*partial{}
		}
		p = &partial{data: make([]byte, f.size)}
		b.partial[f.id] = p
	}
	// An honest sender leaves far fewer holes than these limits, which bound our memory.
	if len(p.data) != f.size || len(p.have) > 8+f.size/128 || len(b.finished) > MaxQueued/messageCost {
		return errMalformed
	}
	copy(p.data[f.offset:], f.data)
	p.have.add(span{int64(f.offset), int64(f.offset + len(f.data))})
	if !p.have.covers(span{0, int64(f.size)}) {
		return nil
	}
	delete(b.partial, f.id)
	b.gathering -= cost
	b.finished.add(id)
	b.ready[f.class] = append(b.ready[f.class], p.data)
	if b.waiting += cost; b.waiting > maxInbox {
		return errOverrun
	}
	return nil
}

func (b *inbox) full() bool { return b.waiting >= fullInbox }

func (b *inbox) take() (msg []byte, ok bool) {
	for class, ready := range b.ready {
		if len(ready) > 0 {
			msg, ready[0] = ready[0], nil
			b.ready[class] = ready[1:]
			b.waiting -= len(msg) + messageCost
			return msg, true
		}
	}
	return nil, false
}
