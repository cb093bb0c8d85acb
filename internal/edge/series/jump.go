package series

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	// After a backlog last moved on, alerts wait alertsWait for its end. Snapshots have a deadline, so they wait
	// longestHold in all, and only recordsWait unless more is plainly to come.
	alertsWait, recordsWait, longestHold = sample.Minute, 5 * sample.Second, 2 * sample.Minute
	// A Correction's entries come no further apart than movePause, unless it has been interrupted.
	movePause = 2 * sample.Second
	// signPeriod stands for the period of signs of life, which come about once a second.
	signPeriod = 700 * sample.Millisecond
)

// Wait says that a group's samples from some time on may yet be dated again.
type Wait struct {
	// Hole is where the doubt began. Alerts wait until Until, and snapshots until HeldUntil. All are zero once it is settled.
	Hole             sample.Span
	Until, HeldUntil sample.Time
}

// Jump watches a group's field entries as they arrive, for samples that a Correction may move.
// It follows each periodic sensor by itself. Changes go by the signs of life of the gateways that send them.
type Jump struct {
	Wait
	shape    Shape
	sensors  []course
	gateways []*gatewayCourse

	heldFrom sample.Time // When snapshots began to wait.
	moved    sample.Time // When a Correction's entry last came.
	// needsLook says that there has been more than lateness, so a Correction that is due may move something.
	needsLook bool

	// gathered is what the entry at hand has had so far of one sensor.
	gathered  arrival
	gathering *course
}

type gatewayCourse struct {
	course
	id uint32
	// change is the latest that it has sent of the group, if any. Its signs have no offset, and go by that one's.
	change Reading
}

func (g *gatewayCourse) noteChange(r *Reading) {
	if r.Farm() >= g.change.Farm() {
		g.change = *r
	}
}

// Jump starts a watch from what a feed has had.
func (f *Feed) Jump() *Jump {
	f.readUnread()
	g := &f.group
	j := &Jump{shape: g.shape}
	if !g.shape.OnChange {
		j.sensors = make([]course, g.shape.Sensors)
	}
	for i := range j.sensors {
		j.sensors[i].period = g.shape.Period
	}
	for i := range g.sensors {
		kept := g.sensors[i].kept
		for _, l := range kept[max(0, len(kept)-3):] {
			j.recall(&l.Reading)
		}
	}
	for _, l := range g.lives {
		j.gateway(l.gateway).newest = l.clock.newest
	}
	return j
}

// recall takes a sample from before the watch began.
func (j *Jump) recall(r *Reading) {
	if j.shape.OnChange {
		g := j.gateway(r.Gateway)
		g.noteChange(r)
		g.offset = g.change.Offset
		return
	}
	c := &j.sensors[r.Sensor]
	c.addSpan(sample.Span{From: r.Farm() - 1, To: r.Farm()}, 0)
	c.offset = r.Offset
	c.forgetDoubt()
}

func (j *Jump) gateway(id uint32) *gatewayCourse {
	i := slices.IndexFunc(j.gateways, func(g *gatewayCourse) bool { return g.id == id })
	if i < 0 {
		i, j.gateways = len(j.gateways), append(j.gateways, &gatewayCourse{course: course{period: signPeriod}, id: id})
	}
	return j.gateways[i]
}

// Add takes an entry of the group's kind. isFast says that some clock of the turbine has lately been,
// and mayMove that a Correction is due, or under way.
func (j *Jump) Add(e *log.Entry, now sample.Time, isFast, mayMove bool) {
	if !j.begin(e, now, isFast) {
		return
	}
	if j.shape.OnChange {
		j.addSigns(e, now)
	} else {
		j.addSamples(e, now)
	}
	j.end(now, mayMove)
}

// begin waits for the rest of a Correction, if an entry is part of one. It reports whether the entry has news of its source.
func (j *Jump) begin(e *log.Entry, now sample.Time, isFast bool) bool {
	if e.Form != log.Field || e.Flags&log.Carry != 0 {
		return false
	}
	j.lapse(now)
	voids, mayBeCopy := e.Flags&log.Void != 0, isFast && now-e.Arrived > sample.Second
	if voids || mayBeCopy {
		j.wait(e.Span, now)
		j.hold(now, now+recordsWait)
		j.moved, j.needsLook = now, true
	}
	return !voids
}

func (j *Jump) addSamples(e *log.Entry, now sample.Time) {
	for r := range readingsOf(e, j.shape.Kind) {
		if int(r.Sensor) < len(j.sensors) {
			j.gather(&j.sensors[r.Sensor], r, e.Arrived, now)
		}
	}
	j.flush(now)
}

// gather takes one of an entry's readings. Call flush after the last.
func (j *Jump) gather(c *course, r *Reading, arrived, now sample.Time) {
	if !r.HasTime() {
		return
	}
	if c != j.gathering || r.Offset != j.gathered.offset {
		j.flush(now)
	}
	j.gathering = c
	j.gathered = arrival{append(j.gathered.spans, sample.Span{From: r.Farm() - 1, To: r.Farm()}), r.Offset, arrived}
}

func (j *Jump) flush(now sample.Time) {
	if len(j.gathered.spans) == 0 {
		return
	}
	slices.SortFunc(j.gathered.spans, func(a, b sample.Span) int { return cmp.Compare(a.To, b.To) })
	j.note(j.gathering, j.gathering.add(j.gathered), now)
	j.gathered.spans = j.gathered.spans[:0]
}

func (j *Jump) addSigns(e *log.Entry, now sample.Time) {
	for r := range readingsOf(e, j.shape.Kind) {
		if r.Mode != Alive && !r.HasTime() {
			continue
		}
		g, shown := j.gateway(r.Gateway), nothingNew
		if r.Mode == Alive {
			shown = g.add(arrival{[]sample.Span{e.Span}, g.change.Offset, e.Arrived})
		} else {
			g.noteChange(r)
		}
		if g.change.Time != 0 {
			j.note(&g.course, shown, now)
		}
	}
}

// note takes what an entry has shown of one source.
func (j *Jump) note(c *course, shown finding, now sample.Time) {
	if c.doubted.Empty() || shown == nothingNew && c.awaited {
		return
	}
	c.awaited = true
	j.wait(c.doubted, now)
	if shown == backlogMoves {
		c.heldUntil = now + c.holdsFor()
		j.hold(now, c.heldUntil)
	}
	j.needsLook = j.needsLook || len(c.jumps) > 0 || c.redated
}

// wait begins or prolongs the wait, for a doubt about some span.
func (j *Jump) wait(span sample.Span, now sample.Time) {
	if now >= j.Until {
		j.Wait, j.needsLook = Wait{Hole: span}, false
	}
	j.Hole.From, j.Until = min(j.Hole.From, span.From), now+alertsWait
}

// hold has snapshots wait until a time, if they have not waited too long.
func (j *Jump) hold(now, until sample.Time) {
	if now-j.HeldUntil > longestHold {
		j.heldFrom = now
	}
	j.HeldUntil = min(max(j.HeldUntil, until), j.heldFrom+longestHold)
}

// Check ends the wait, if time has settled all that it is for. Call it every second or so.
func (j *Jump) Check(now sample.Time, mayMove bool) {
	j.lapse(now)
	for c := range j.courses {
		if !c.doubted.Empty() {
			c.settle(now)
		}
	}
	j.end(now, mayMove)
	j.narrow(now, mayMove)
}

// narrow moves the hole on to the first doubt that is left.
func (j *Jump) narrow(now sample.Time, mayMove bool) {
	if now >= j.Until || mayMove || now-j.moved < movePause {
		return
	}
	first := sample.Span{From: sample.Forever}
	for c := range j.courses {
		if c.awaited && !c.doubted.Empty() && c.doubted.From < first.From {
			first = c.doubted
		}
	}
	if !first.Empty() && first.From > j.Hole.From {
		j.Hole = first
	}
}

// end ends the wait if nothing is left to wait for, and else that of snapshots as soon as it can.
func (j *Jump) end(now sample.Time, mayMove bool) {
	if now >= j.Until || j.needsLook && mayMove {
		return
	}
	waits, heldUntil := now-j.moved < movePause, j.moved+recordsWait
	for c := range j.courses {
		if c.awaited && !c.doubted.Empty() {
			waits, heldUntil = true, max(heldUntil, c.heldUntil)
		}
	}
	if j.HeldUntil > now {
		j.HeldUntil = min(j.HeldUntil, max(now, heldUntil))
	}
	if !waits {
		j.reset()
	}
}

// lapse gives up on a wait that has run out. The ledger keeps it, so its alerts go on naming the hole.
// It begins again if a doubted source sends more.
func (j *Jump) lapse(now sample.Time) {
	if j.Until != 0 && now >= j.Until {
		j.reset()
	}
}

func (j *Jump) reset() {
	for c := range j.courses {
		c.awaited = false
	}
	j.Wait = Wait{}
}

func (j *Jump) courses(yield func(*course) bool) {
	for i := range j.sensors {
		if !yield(&j.sensors[i]) {
			return
		}
	}
	for _, g := range j.gateways {
		if !yield(&g.course) {
			return
		}
	}
}
