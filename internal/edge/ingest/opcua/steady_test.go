package opcua

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gopcua/opcua/ua"

	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/edge/ingest/direct"
	"github.com/windsnap/windsnap/internal/edge/ingest/direct/directtest"
)

// settling is a server that publishes some values of one node, and then only keep-alives.
type settling struct {
	secureChannel
	values []float64
	// isStale says that it has not known the value since then.
	isStale bool

	sent uint32
	last *ua.DataValue
}

func (s *settling) Call(ctx context.Context, _ *ua.NodeID, _ ua.Request, answer any) error {
	switch answer := answer.(type) {
	case *readResponse:
		if s.last.ServerTimestamp = time.Now(); s.isStale {
			s.last.ServerTimestamp = s.last.SourceTimestamp
		}
		answer.Results = []*dataValue{(*dataValue)(s.last)}
	case *ua.CreateMonitoredItemsResponse:
		answer.Results = []*ua.MonitoredItemCreateResult{{RevisedQueueSize: 300}}
	case *publishResponse:
		time.Sleep(200 * time.Millisecond)
		now := time.Since(noon).Seconds()
		if *answer = *notified(s.sent+1, now); int(s.sent) < len(s.values) {
			s.last = good(s.values[s.sent], now)
			s.sent++
			*answer = *notified(s.sent, now, s.last)
		}
	}
	return ctx.Err()
}

func TestASteadyValueIsAskedForUnlessItsQuietIsASilence(t *testing.T) {
	for name, c := range map[string]struct {
		server   settling
		onChange string
		more     int
	}{
		"steady":                  {settling{values: []float64{60, 61, 120}}, "", 10},
		"said to be periodic":     {settling{values: []float64{60, 61, 120}}, "no", 0},
		"sent again when steady":  {settling{values: []float64{60, 120, 120}}, "", 0},
		"not known to its server": {settling{values: []float64{60, 61, 120}, isStale: true}, "", 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			line := directtest.Connect(t, func(ctx context.Context, d *direct.Device, line direct.Line) error {
				sub := &subscription{session: &session{channel: &c.server}, line: line, next: 1, pace: keepAliveCount * publishEvery}
				must.Do(sub.monitor(ctx, d.Sensors))
				return sub.run(ctx)
			}, directtest.Device("name,unit,hz,on change,node\noil,,5,"+c.onChange+",i=1", "opc.tcp://plc", ""))
			time.Sleep(11700 * time.Millisecond)
			line.Look(func(g *directtest.Got) {
				if len(g.Readings["oil"]) != 3+c.more || g.Last("oil") != "120" {
					t.Errorf("%s: got %+v", name, g)
				}
			})
		})
	}
}
