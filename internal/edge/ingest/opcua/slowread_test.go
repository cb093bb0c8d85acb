package opcua

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gopcua/opcua/ua"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/edge/ingest/direct"
	"github.com/windsnap/windsnap/internal/edge/ingest/direct/directtest"
)

// bridged is a settling server whose Reads wait for a device behind it, until some time.
type bridged struct {
	settling
	slowUntil   time.Time
	published   time.Time
	longestWait time.Duration // For a Publish.
}

func (s *bridged) Call(ctx context.Context, token *ua.NodeID, request ua.Request, answer any) error {
	switch answer.(type) {
	case *readResponse:
		if time.Now().Before(s.slowUntil) && !chans.Sleep(ctx, 8*time.Second) {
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

func TestASlowReadHoldsUpNoNotificationAndSilencesNoSteadyNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := &bridged{settling: settling{values: []float64{60}}, slowUntil: time.Now().Add(time.Minute)}
		t.Cleanup(func() {
			if server.longestWait > readPatience {
				t.Errorf("notifications waited for %v", server.longestWait)
			}
		})
		line := directtest.Connect(t, func(ctx context.Context, d *direct.Device, line direct.Line) error {
			sub := &subscription{session: &session{channel: server}, line: line, next: 1, pace: usualPace}
			must.Do(sub.monitor(ctx, d.Sensors))
			for { // This is run, with a channel that needs no opening again.
				answer, err := ask[publishResponse](ctx, sub.session, new(ua.PublishRequest))
				if err != nil {
					return err
				}
				must.Do(sub.take(ctx, answer))
				_ = sub.askForSteady(ctx)
			}
		}, directtest.Device("name,unit,hz,on change,node\nlevel,,1,,i=1", "opc.tcp://plc", ""))
		for _, isSlow := range []bool{true, false} {
			time.Sleep(30 * time.Second)
			line.Look(func(g *directtest.Got) {
				if count := len(g.Readings["level"]); count < 28 || strings.Contains(g.Warnings, "publishes a change: level.") != isSlow {
					t.Errorf("%d samples in 30 s, and the warnings %q", count, g.Warnings)
				}
			})
			time.Sleep(unaskedFor)
			line.Look(func(g *directtest.Got) { clear(g.Readings) })
		}
	})
}
