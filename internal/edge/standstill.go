package edge

import (
	"time"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// standsStillAfter is far longer than a task waits for a gateway. Tasks that have input, and processors to spare, get only idlesAfter.
const standsStillAfter, idlesAfter = time.Minute, 8 * time.Second

// standstill tells an edge whose tasks don't move from one whose tasks are only behind.
type standstill struct {
	tasks map[state.Slot]lastMove
	// owing is as at the last look. worked is when one of those last moved, or the edge had no processor to spare.
	owing  map[state.Slot]sample.Time
	worked time.Time
}

type lastMove struct {
	through sample.Time
	at      time.Time
}

// look reports whether most of an edge's running tasks have stayed where they are. It goes by the looks before.
// owing is flow.Runner's.
func (w *standstill) look(s *state.State, edge string, owing map[state.Slot]sample.Time, isCrowded bool) bool {
	hasWorked := isCrowded || 2*len(w.owing) <= len(w.tasks)
	for slot, done := range owing {
		if before, wasOwing := w.owing[slot]; wasOwing && before != done {
			hasWorked = true
		}
	}
	if w.owing = owing; hasWorked {
		w.worked = time.Now()
	}
	tasks, still := map[state.Slot]lastMove{}, 0
	for slot, task := range s.Tasks {
		if task.Owner != edge || task.Span.To != sample.Forever {
			continue
		}
		move, isKnown := w.tasks[slot]
		if through := s.WaiverOf(slot).Through; !isKnown || through != move.through {
			move = lastMove{through, time.Now()}
		}
		_, owes := owing[slot]
		if tasks[slot] = move; time.Since(move.at) > standsStillAfter || owes && min(time.Since(move.at), time.Since(w.worked)) > idlesAfter {
			still++
		}
	}
	w.tasks = tasks
	return 2*still > len(tasks)
}
