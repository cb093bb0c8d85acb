package client

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

func TestASmallCorrectionSqueezesNoSamples(t *testing.T) {
	for _, then := range []time.Duration{0, 2001 * time.Millisecond} {
		var ahead atomic.Int64
		ahead.Store(int64(1999 * time.Millisecond))
		withProbe(t, PublishOptions{Clock: func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) }}, func(p *probe) {
			p.send(5 * time.Second)
			ahead.Store(int64(then))
			p.send(30 * time.Second)
			p.expectAll(0)
			points := p.site.Points(1, oilTemp, 0)
			for i := 1; i < len(points); i++ {
				if step := points[i].Time - points[i-1].Time; step < 89*sample.Millisecond {
					t.Fatalf("sample %d is %v s after the last", i, step.Seconds())
				}
			}
			if p.Status().Offset != -then {
				t.Errorf("the offset ends as %v", p.Status().Offset)
			}
		})
	}
}
