package satlink

import (
	"testing"

	"github.com/windsnap/windsnap/internal/base/must"
)

func TestAPromotedMessageGoesFirst(t *testing.T) {
	var q sendQueue
	begun, plain, promoted := make([]byte, 2000), make([]byte, 100), make([]byte, 100)
	for rank, data := range [][]byte{begun, plain, promoted} {
		if err := q.add(data, Bulk, int64(rank)); err != nil {
			t.Fatal(err)
		}
	}
	q.fill(Bulk, 1000)
	unsent := q.unsent()
	q.promote(promoted, Tail, 5)
	q.promote(begun, Tail, -1)
	q.promote(make([]byte, 100), Tail, 0)
	if q.ahead(Tail, 2) != len(promoted) || q.ahead(Bulk, -1) != unsent-len(plain) || q.unsent() != unsent {
		t.Errorf("its classes have %v bytes", q.bytes)
	}
}

func TestWhatABegunMessageLacksWaitsForNoOtherOfItsClass(t *testing.T) {
	for name, holdUp := range map[string]func(*sendQueue, []byte){
		"lost": func(q *sendQueue, data []byte) {
			_, parts := q.fill(Bulk, 3000)
			q.promote(data, Tail, 9)
			q.lost(parts)
		},
		"promoted": func(q *sendQueue, data []byte) { q.fill(Bulk, 1000); q.promote(data, Tail, 9) },
	} {
		var q sendQueue
		begun := make([]byte, 2000)
		must.Do(q.add(begun, Bulk, 9))
		holdUp(&q, begun)
		must.Do(q.add(make([]byte, 2000), Bulk, 1))
		if _, parts := q.fill(Bulk, 500); &parts[0].message.data[0] != &begun[0] {
			t.Errorf("%s: a new message goes first", name)
		}
	}
}

func TestALossPromotesNoMessage(t *testing.T) {
	var q sendQueue
	idle, wanted := make([]byte, 2000), make([]byte, 2000)
	must.Do(q.add(idle, Bulk, 9))
	_, parts := q.fill(Bulk, 3000)
	q.lost(parts)
	must.Do(q.add(wanted, Bulk, 1))
	_, parts = q.fill(Bulk, 5000)
	if &parts[0].message.data[0] != &wanted[0] {
		t.Error("what was lost goes ahead of a better rank")
	}
	if q.arrived(parts); len(q.flying) > 0 {
		t.Errorf("%d messages are remembered after they have arrived", len(q.flying))
	}
}
