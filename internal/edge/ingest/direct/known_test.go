//go:build known

package direct

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

// missesOnce turns the message that has some time into a missed poll.
type missesOnce struct {
	Line
	at sample.Time
}

func (l missesOnce) Deliver(m Message) {
	if m.Span.Has(l.at) {
		m.Lacks, m.Readings = PollMissed, []Reading{{Sensor: door, Time: m.Span.From, Lost: true}}
	} else if m.Span.Has(l.at + step) {
		m.Readings = append(m.Readings, Reading{Sensor: door, Time: m.Span.To})
	}
	l.Line.Deliver(m)
}

// This is expected to fail: see known/README.md.
func TestKnownAValueOutlastsAPollThatOnlyTheStandbyMade(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFarm(t, true)
		owner, missed := f.edges["a"], sample.Now()+sample.Minute
		owner.readers.Protocols[catalog.OPCUA] = func(ctx context.Context, _ *Device, line Line) error {
			return f.serve(ctx, owner, missesOnce{line, missed})
		}
		f.place("b", "c") // It hangs up, and comes back with that protocol.
		time.Sleep(30 * time.Second)
		f.place("a", "b")
		time.Sleep(time.Minute)
		if got := f.Read(1, door, sample.Span{From: missed - 5*sample.Second, To: missed + 5*sample.Second}); len(got.Holes) > 0 {
			t.Errorf("the door is unknown for %+v", got.Holes)
		}
	})
}
