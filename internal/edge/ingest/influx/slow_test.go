package influx

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/ingest/ingesttest"
)

func TestASlowEdgeSendsAGatewayAwayOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slowFrom := time.Now().Add(1500 * time.Millisecond)
		port := newFarm(t).ServeField(func(ctx context.Context, l net.Listener, config *tls.Config, inputs *field.Inputs) {
			inputs.SlowSince = func() (since time.Time) {
				if time.Now().After(slowFrom) {
					since = slowFrom
				}
				return since
			}
			Serve(ctx, l, config, inputs)
		})
		post := poster(t, port, port.Client)
		for i, want := range []int{http.StatusNoContent, http.StatusServiceUnavailable, http.StatusNoContent, http.StatusNoContent} {
			time.Sleep(time.Second)
			if status, text := post("/write?p="+ingesttest.Token, []byte("scada,turbine=2 stop_command=true")); status != want {
				t.Errorf("write %d got %d %s, want %d", i+1, status, text, want)
			}
		}
	})
}
