package mqtt

import (
	"fmt"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/sample"
)

// The first client sends 1 and 0 with one time, and another then sends 1 with that time on a new connection.
func TestOnlyAKnownClientsSampleIsATwinsCopy(t *testing.T) {
	for id, want := range map[string]string{"second": "[0 1 0]", "made up at a restart": "[0 1 0 1]"} {
		onBench(t, func(b *bench) {
			b.farm.Record.Store(&field.Gateway{IsTwin: true})
			send := func(id string, at int64, values ...int) {
				b.reconnect()
				b.hello.clientID = id
				for _, value := range values {
					b.deliver(change(at, value))
					time.Sleep(time.Millisecond)
				}
			}
			began := nowMillis()
			send("first", began, 0)
			send("second", began, 0)
			time.Sleep(time.Second)
			send("first", began+1000, 1, 0)
			send(id, began+1000, 1)
			var got []float64
			for _, p := range b.farm.Points(1, stopCommand, 0) {
				if p.Quality&sample.Restated == 0 {
					got = append(got, p.Value)
				}
			}
			if fmt.Sprint(got) != want {
				t.Errorf("%s: %v, want %s", id, got, want)
			}
		})
	}
}
