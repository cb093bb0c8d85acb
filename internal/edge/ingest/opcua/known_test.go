//go:build known

package opcua

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gopcua/opcua/ua"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/edge/ingest/direct"
	"github.com/windsnap/windsnap/internal/edge/ingest/direct/directtest"
)

// bridged is a settling server whose Reads wait for a device behind it.
type bridged struct {
	settling
	published   time.Time
	longestWait time.Duration // For a Publish.
}

func (s *bridged) Call(ctx context.Context, token *ua.NodeID, request ua.Request, answer any) error {
	switch answer.(type) {
	case *readResponse:
		if !chans.Sleep(ctx, 8*time.Second) {
			return ctx.Err()
		}
	case *publishResponse:
		if !s.published.IsZero() {
			s.longestWait = max(s.longestWait, time.Since(s.published))
		}
		defer func() { s.published = time.Now() }()
	}
	return s.settling.Call(ctx, token, request, answer)
}

func TestKnownASlowReadHoldsUpNoNotification(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := &bridged{settling: settling{values: []float64{60}}}
		t.Cleanup(func() {
			if server.longestWait > time.Second {
				t.Errorf("notifications waited for %v", server.longestWait)
			}
		})
		directtest.Connect(t, func(ctx context.Context, d *direct.Device, line direct.Line) error {
			sub := &subscription{session: &session{channel: server}, line: line, next: 1, pace: usualPace}
			must.Do(sub.monitor(ctx, d.Sensors))
			return sub.run(ctx)
		}, directtest.Device("name,unit,hz,on change,node\nlevel,,1,,i=1", "opc.tcp://plc", ""))
		time.Sleep(30 * time.Second)
	})
}
