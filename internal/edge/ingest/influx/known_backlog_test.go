//go:build known

package influx

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/edge/ingest/ingesttest"
)

func TestKnownEveryWriteOfAGatewayThatReconnectsIsPaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		busy := ingesttest.NewBusy(t, 30*time.Millisecond, 0)
		port := newFarm(t).ServeField(busy.Serving(Serve))
		ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second)
		defer cancel()
		var sending sync.WaitGroup
		defer sending.Wait()
		for range 60 {
			client := clientOf(t, port, port.Client)
			client.Timeout = time.Second
			sending.Go(func() { postBacklog(ctx, client, port.Addr, new(atomic.Int64)) })
		}
		<-ctx.Done()
		if tally := busy.Tally(); tally.Paced < tally.Entries {
			t.Errorf("only %d of %d entries are paced", tally.Paced, tally.Entries)
		}
	})
}
