package sim

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

func TestOnlyAnAnsweredPingShowsThatAMessageIsTaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := sample.Now()
		powerCut := start + 3*sample.Second
		gateway, edge := net.Pipe()
		defer gateway.Close()
		p := newPinger()
		go func() { _ = p.Run(t.Context(), gateway, 30) }()
		go func() {
			// Writes go on succeeding after the cut.
			for ping := make([]byte, 2); ; {
				if _, err := io.ReadFull(edge, ping); err != nil {
					return
				}
				if sample.Now() <= powerCut {
					p.PingResp()
				}
			}
		}()
		for range 100 {
			time.Sleep(time.Duration(BatchEvery))
			p.follow(sample.Now())
		}
		if taken := sample.Time(p.taken.Load()); taken != powerCut-sample.Second {
			t.Errorf("all up to %v before the cut counts as taken, want 1s", time.Duration(powerCut-taken))
		}
	})
}

func TestAGatewayLeavesAFrozenEdgeLongBeforeItsKeepAliveEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, edge := net.Pipe()
		defer gateway.Close()
		go func() { _, _ = io.Copy(io.Discard, edge) }()
		p, froze := newPinger(), time.Now()
		p.follow(sample.Now())
		if err := p.Run(t.Context(), gateway, 30); err == nil || time.Since(froze) != 5*time.Second {
			t.Errorf("after %v, it ends with %v", time.Since(froze), err)
		}
	})
}
