package field

import (
	"bytes"
	"hash/maphash"
	"sync/atomic"
)

var spellingSeed = maphash.MakeSeed()

// spellingTable is a hash table that all of an edge's gateways read with no lock. Its length is a power of two, and it is never full.
type spellingTable []atomic.Pointer[spelling]

// find returns a name's spelling, or else nil and the slot for it.
func (t spellingTable) find(name []byte) (*spelling, *atomic.Pointer[spelling]) {
	for i := maphash.Bytes(spellingSeed, name); ; i++ {
		slot := &t[i&uint64(len(t)-1)]
		if s := slot.Load(); s == nil || bytes.Equal(s.name, name) {
			return s, slot
		}
	}
}

func (t spellingTable) add(s *spelling) {
	_, slot := t.find(s.name)
	slot.Store(s)
}

func (t spellingTable) doubled() spellingTable {
	larger := make(spellingTable, 2*len(t))
	for i := range t {
		if s := t[i].Load(); s != nil {
			larger.add(s)
		}
	}
	return larger
}
