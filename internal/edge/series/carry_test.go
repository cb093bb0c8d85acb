package series

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/log"
)

func TestACarryKeepsAPulseThatOverlapsTheOneBefore(t *testing.T) {
	t.Parallel()
	for gateway := range uint32(2) {
		s := story{shape: switches}
		s.send(0, Reading{Time: t0, Mode: Follow})
		off, on := says(second, 0), says(second, 1)
		s.send(second, off, on)
		off.Gateway, on.Gateway = gateway, gateway
		s.send(2*second, on, off, on)
		s.live(30*second, between(0, 3*second), 0)
		later := between(25*second, 30*second)
		if gateway == 0 {
			s.live(30*second, between(0, 30*second), 0)
		}
		want := tell(s.shape, s.read(later))

		at := between(10*second-1, 10*second)
		s.add(10*second, log.Entry{Form: log.Field, Flags: log.Carry, Span: at, Data: Carry(s.entries[:3], s.shape, at.To)})
		expectSame(t, tell(s.shape, s.read(later)), want)
	}
}
