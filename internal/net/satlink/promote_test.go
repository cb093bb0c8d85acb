package satlink

import "testing"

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
