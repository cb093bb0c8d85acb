package lastvalue

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A will is dated by the farm's clock, and a change by its source's, so their times don't order them. Their arrivals do:
// a will holds until the next report arrives. The gateway's own latest value then holds again, whatever its stamp.

// Placed is a change as it is served.
type Placed struct {
	Change
	Index int // Among those that Place was given.
}

// Place takes a sensor's changes in order of time, and orders them against its wills.
// It also returns the spans in which fewer entries may have given other samples.
func (s *Sensor) Place(changes []Change) (placed []Placed, moved sample.Spans) {
	var wills []Placed
	for i := range changes {
		switch c := &changes[i]; {
		case !c.isWill():
			placed = append(placed, Placed{*c, i})
		case s.isReplaced(c, changes[:i]):
			moved = moved.Add(sample.Span{From: c.Dated - 1, To: c.At})
		default:
			wills = append(wills, Placed{*c, i})
		}
	}
	own := placed
	placed = make([]Placed, 0, len(changes)+len(wills))
	var last *Placed // Of the gateway's own.
	for i, will := range wills {
		n := countThrough(own, will.At)
		onTime := n
		for onTime > 0 && own[onTime-1].overtakes(&will.Change) {
			onTime--
			moved = moved.Add(sample.Span{From: own[onTime].Dated - 1, To: will.At})
			own[onTime].Dated, own[onTime].At = will.At+1, will.At+1
		}
		if onTime > 0 {
			last = &own[onTime-1]
		}
		placed, own = append(append(placed, own[:onTime]...), will), own[onTime:]

		next := sample.Forever
		if i+1 < len(wills) {
			next = wills[i+1].At
		}
		if again, isDue := s.revived(last, &will.Change); isDue && again.At < next {
			moved = moved.Add(sample.Span{From: will.At, To: again.At})
			if len(own) == 0 || own[0].At > again.At {
				placed = append(placed, again)
			}
		}
	}
	placed = append(placed, own...)
	for i := 1; i < len(placed); i++ {
		placed[i].At = max(placed[i].At, placed[i-1].At+1)
	}
	return placed, moved
}

func countThrough(list []Placed, t sample.Time) int {
	n, _ := slices.BinarySearchFunc(list, t+1, func(p Placed, t sample.Time) int { return cmp.Compare(p.At, t) })
	return n
}

// ended returns when a will's connection did. The will itself is later if it must follow a fast clock's change.
func (c *Change) ended() sample.Time { return min(c.Dated, c.Arrived+1) }

// follows reports whether a change came on another connection than a will, after that one's end.
func (c *Change) follows(will *Change) bool {
	return c.Gateway == will.Gateway && c.Arrived >= will.ended() && (c.Taker != will.Taker || c.Arrived > will.Arrived)
}

// overtakes reports whether it was also on time, so that a clock which is a little slow explains its earlier date.
func (c *Change) overtakes(will *Change) bool {
	return c.follows(will) && c.Arrived-c.Dated <= records.OnTime && c.Traits&Replayed == 0
}

// revived takes the last change before a will, or nil. If the sensor was reported after the will, it returns that change as of then.
func (s *Sensor) revived(last *Placed, will *Change) (again Placed, isDue bool) {
	if last == nil {
		return again, false
	}
	again = *last
	at := s.affirms.first(will.ended() + 1)
	if last.follows(will) { // Its connection may have no will.
		at = min(at, last.Arrived+1)
	}
	again.Dated, again.At, again.Arrived = at, at, at
	return again, at != sample.Forever
}

// closing returns the Doubt that came with a will, or nil if its connection had vouched for nothing.
func (s *Sensor) closing(will *Change) *Notice {
	list := s.notices.through(will.Dated)
	for i := range slices.Backward(list) {
		if n := &list[i]; n.Kind == Doubt && n.Arrived == will.Arrived && n.Entry.Taker == will.Taker && n.Gateway == will.Gateway {
			return n
		}
	}
	return nil
}

// rival returns the Affirm of a connection that has vouched since a will's own did, and the notice that ended it before the will. Either may be nil.
func (s *Sensor) rival(will *Change) (affirm, end *Notice) {
	affirm, own := s.lastAffirm(will.ended()), s.closing(will)
	if affirm == nil || affirm.Gateway != will.Gateway || own != nil && affirm.Time <= own.From {
		return nil, nil
	}
	list := s.notices.through(will.Dated).after(affirm.Time)
	for i := range list {
		if n := &list[i]; (n.Kind == Doubt || n.Kind == Unbind) && n.isOf(affirm.Gateway, affirm.Time) {
			end = n
		}
	}
	if own == nil && end != nil { // It may have come and gone before the will's connection began.
		return nil, end
	}
	return affirm, end
}

// isReplaced reports whether a will's client has gone on with a later connection. If it has moved, that one's report stands.
// If it had both and has died, that one's will comes. It takes the changes before the will.
func (s *Sensor) isReplaced(will *Change, before []Change) bool {
	affirm, end := s.rival(will)
	if affirm == nil || end != nil || affirm.Source != will.Source {
		return false
	}
	for _, last := range slices.Backward(before) {
		if !last.isWill() {
			return last.Taker != will.Taker || last.Arrived < affirm.Time
		}
	}
	return true
}

// isDisputed reports whether a will's gateway may as well have moved to another connection as have died.
func (s *Sensor) isDisputed(will *Change) bool {
	affirm, end := s.rival(will)
	return affirm != nil && (end == nil || end.Kind == Unbind)
}

// around returns the notices that decide whether a will holds, and until when.
func (s *Sensor) around(will *Change) (list notices) {
	_, end := s.rival(will)
	for _, n := range []*Notice{s.lastAffirm(will.ended()), end, s.closing(will), s.lastAffirm(s.affirms.first(will.ended() + 1))} {
		if n != nil {
			list.add(*n)
		}
	}
	return list
}
