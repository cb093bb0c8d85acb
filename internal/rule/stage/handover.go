package stage

import "github.com/windsnap/windsnap/internal/sample"

// handover guards a change against the members of earlier totals and counts that no turnover follows.
//
// A shadow fills in both ends of the window alike, so a member that left cancels one that came.
// While that could be, each shadow's change starts from the other's value.
type handover struct {
	sides  []*change
	totals []distantTotal
}

// distantTotal is a total or a count, as a later change sees it.
type distantTotal struct {
	*take
	members [][]int     // By key of the change.
	lag     sample.Time // How long a member's absence shows in the change's input.
}

// attendance is when a member of a total last came, and last left.
type attendance struct{ came, left sample.Time }

func (a *attendance) isThere() bool { return a.came > a.left }

func (a *attendance) note(t sample.Time, isThere bool) {
	switch {
	case isThere == a.isThere():
	case isThere:
		a.came = t
	default:
		a.left = t
	}
}

// newHandover follows the totals and counts before the change at step i, but for that of its turnover, which may be nil.
func newHandover(t *Task, i int, turns *turnover) *handover {
	h := &handover{}
	members, lag := t.levels[i].inputs, sample.Time(0)
	for step := i - 1; step >= t.received; step-- {
		earlier := make([][]int, len(members))
		for key, columns := range members {
			for _, column := range columns {
				earlier[key] = append(earlier[key], t.ownInputs(step, column)...)
			}
		}
		members, lag = earlier, lag+t.cond.Steps[step].Window
		if total, _ := t.steps[step].calculator.(*take); t.cond.Steps[step].Adds() && (turns == nil || total != turns.total) {
			total.attendance = filled(len(t.before(step)), attendance{never, never})
			h.totals = append(h.totals, distantTotal{total, members, lag})
		}
	}
	return h
}

// ownInputs returns the inputs of a step's column, less its peers.
func (l *layout) ownInputs(step, column int) []int {
	if l.cond.Steps[step].Peers != "" {
		return []int{column}
	}
	return l.levels[step].inputs[column]
}

// cross is called before the shadows are calculated for t.
func (h *handover) cross(t sample.Time) {
	if h == nil || len(h.totals) == 0 {
		return
	}
	low, high := h.sides[0].past.row(t), h.sides[1].past.row(t)
	for key := range low {
		for i := range h.totals {
			if h.totals[i].changedHands(key, t, h.sides[0].plan.Window) {
				low[key], high[key] = high[key], low[key]
				break
			}
		}
	}
}

// changedHands reports whether one member may be absent from just the start of the window up to t, and another from just its end.
func (d *distantTotal) changedHands(key int, t, window sample.Time) bool {
	since := t - window - d.lag
	var anyCame, anyLeft bool
	moved := 0
	for _, member := range d.members[key] {
		a := &d.attendance[member]
		came, left := a.came > since, a.left > since && (!a.isThere() || a.came > t-d.lag)
		if anyCame, anyLeft = anyCame || came, anyLeft || left; came || left {
			moved++
		}
	}
	return anyCame && anyLeft && moved > 1
}
