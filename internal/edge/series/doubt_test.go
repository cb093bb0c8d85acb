package series

import (
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

func notice(t sample.Time, mode Mode) Reading { return Reading{Time: t0 + t, Mode: mode} }

func TestHistoryFromBeforeADeathDoesNotUndoIt(t *testing.T) {
	s := story{shape: switches}
	s.send(0, says(0, 1))
	s.send(9*second, notice(8*second, Replay))
	s.send(10*second, notice(10*second+1, Doubt))
	s.expectHoles(t, between(0, 20*second), "open(10.000000001s,20s]")
}

func TestADoubtThatIsMadeUpForDoesNotEndAnEarlierLoss(t *testing.T) {
	s := story{shape: switches}
	s.send(0, says(0, 1))
	s.send(5*second, notice(5*second, Lost))
	s.send(10*second, notice(10*second, Doubt))
	s.send(15*second, notice(11*second, Replay))
	s.expectHoles(t, between(0, 20*second), "open(5s,20s]")
}
