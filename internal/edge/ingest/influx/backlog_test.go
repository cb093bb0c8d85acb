package influx

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/edge/ingest/ingesttest"
)

// postBacklog writes old samples, one request after another, until ctx ends. It counts those that are acknowledged.
func postBacklog(ctx context.Context, client *http.Client, addr string, acknowledged *atomic.Int64) {
	var body []byte
	for i := range 4000 {
		body = fmt.Appendf(body, "scada,turbine=1 power=%d.1 %d\n", i, time.Now().Add(-time.Minute).UnixNano()+int64(i)*1e5)
	}
	for ctx.Err() == nil {
		response, err := client.Post("https://"+addr+"/write?p="+ingesttest.Token, "text/plain", bytes.NewReader(body))
		if err != nil {
			continue
		}
		if response.Body.Close(); response.StatusCode == http.StatusNoContent {
			acknowledged.Add(1)
		}
	}
}

// Telegraf is set to give up after a second, and then sends the same again on a new connection.
func TestBacklogsWaitTheirTurnAndAreServedWhateverTheirGatewaysPatience(t *testing.T) {
	const gateways, perWrite, length = 60, 30 * time.Millisecond, 6 * time.Second
	for _, patience := range []time.Duration{time.Second, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			busy := ingesttest.NewBusy(t, perWrite, 0)
			port := newFarm(t).ServeField(busy.Serving(Serve))
			ctx, cancel := context.WithTimeout(t.Context(), length)
			defer cancel()
			var sending sync.WaitGroup
			var acknowledged atomic.Int64
			for range gateways {
				client := clientOf(t, port, port.Client)
				client.Timeout = patience
				sending.Go(func() { postBacklog(ctx, client, port.Addr, &acknowledged) })
				time.Sleep(time.Second / gateways / 2)
			}
			<-ctx.Done()
			tally, useful := busy.Tally(), time.Duration(acknowledged.Load())*perWrite
			if t.Logf("%v: %+v, %v of it acknowledged", patience, tally, useful); tally.Queued > time.Second || useful < length*3/4 {
				t.Errorf("with a patience of %v, up to %v of work waited, and %v in %v was acknowledged", patience, tally.Queued, useful, length)
			}
			if patience > length && tally.Paced < tally.Entries-3*gateways {
				t.Errorf("%d of %d entries say that the farm set their pace", tally.Paced, tally.Entries)
			}
			sending.Wait()
		})
	}
}

// The way to some other edge takes 1.2 s. Ten gateways write once a second, each time on a new connection.
func TestLiveWritesOnNewConnectionsGetPastABacklogOnASlowPath(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		busy := ingesttest.NewBusy(t, 0, 0)
		busy.RoundTrip.Store(int64(1200 * time.Millisecond))
		port := newFarm(t).ServeField(busy.Serving(Serve))
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		var sending sync.WaitGroup
		defer sending.Wait()
		sending.Go(func() { postBacklog(ctx, clientOf(t, port, port.Client), port.Addr, new(atomic.Int64)) })
		for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
			sending.Go(func() {
				client := clientOf(t, port, port.Client)
				defer client.CloseIdleConnections()
				response, err := client.Post("https://"+port.Addr+"/write?p="+ingesttest.Token, "text/plain", bytes.NewReader([]byte("scada,turbine=2 power=1\n")))
				if err != nil {
					t.Error(err)
				} else if response.Body.Close(); response.StatusCode != http.StatusNoContent {
					t.Errorf("a live write got %d", response.StatusCode)
				}
			})
		}
	})
}
