package records_test

import (
	"bytes"
	"sync"
	"testing"

	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestMarshalledBytesAreTheCallersOwn(t *testing.T) {
	var callers sync.WaitGroup
	for caller := range 4 {
		callers.Go(func() {
			var values, encoded [][]byte
			for size := 1; size < 100000; size *= 3 {
				value := bytes.Repeat([]byte{byte(caller + size)}, size)
				values, encoded = append(values, value), append(encoded, records.Marshal(value))
			}
			for i, want := range values {
				var got []byte
				if err := records.Unmarshal(encoded[i], &got); err != nil || !bytes.Equal(got, want) {
					t.Errorf("%d bytes came back as %d others: %v", len(want), len(got), err)
				}
			}
		})
	}
	callers.Wait()
}

func BenchmarkMarshalAReply(b *testing.B) {
	reply := struct{ Entries []byte }{make([]byte, 1<<18)}
	b.ReportAllocs()
	for b.Loop() {
		records.Marshal(&reply)
	}
}
