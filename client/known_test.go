//go:build known

package client

import (
	"errors"
	"testing"
	"time"
)

// This is expected to fail: see known/README.md.
func TestKnownALaggingSourcesClockIsPutRightInAPause(t *testing.T) {
	wrong := 20 * time.Second
	clock := func() time.Time { return time.Now().Add(wrong) }
	withProbe(t, PublishOptions{Clock: clock}, func(p *probe) {
		p.send(time.Second)
		wrong = 0
		time.Sleep(40 * time.Second)
		at := clock().Add(-5 * time.Second)
		must(p.T, errors.Join(p.Resume(at), p.Add(p.oil, at.Add(tenth), 0), p.Flush(at.Add(tenth))))
		if offset := p.Status().Offset; offset != 0 {
			p.Errorf("a right clock has the offset %v", offset)
		}
	})
}
