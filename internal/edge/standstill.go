package edge

import (
	"time"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// standsStillAfter is far longer than a task waits for a gateway.
const standsStillAfter = time.Minute

// standstill tells an edge whose tasks don't move from one whose tasks are only behind.
type standstill struct{ tasks map[state.Slot]lastMove }

type lastMove struct {
	through sample.Time
	at      time.Time
}

// look reports whether most of an edge's running tasks have stayed where they are. It goes by the looks before.
func (w *standstill) look(s *state.State, edge string) bool {
	tasks, still := map[state.Slot]lastMove{}, 0
	for slot, task := range s.Tasks {
		if task.Owner != edge || task.Span.To != sample.Forever {
			continue
		}
		move, isKnown := w.tasks[slot]
		if through := s.WaiverOf(slot).Through; !isKnown || through != move.through {
			move = lastMove{through, time.Now()}
		}
		if tasks[slot] = move; time.Since(move.at) > standsStillAfter {
			still++
		}
	}
	w.tasks = tasks
	return 2*still > len(tasks)
}
