package series

import (
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/dating"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	// After a doubted source last sent, alerts wait alertsWait for more. Snapshots have a deadline, so they wait longestHold in all.
	alertsWait, longestHold = sample.Minute, records.LongestHold
	// signPeriod stands for the period of signs of life, which come about once a second.
	signPeriod = 700 * sample.Millisecond
	// They are in farm time, so they are of noSensor that has an offset.
	noSensor records.SensorID = math.MaxUint32
	// A change can show that one which came up to changesReverseWithin earlier was only delayed.
	changesReverseWithin = 30 * sample.Second
)

// Wait says that a group's samples from some time on may yet be dated again.
type Wait struct {
	// Hole is where the doubt began. Alerts wait until Until, and snapshots until HeldUntil. All are zero once it is settled.
	Hole             sample.Span
	Until, HeldUntil sample.Time
	Settled          sample.Time  // Nothing that had arrived by then is in doubt.
	Reached          sample.Time  // The farm time that its sources had got to.
	Arrived          sample.Time  // When the last that is in doubt came to the farm. It may have been long on its way here.
	Kinds            sample.Kinds // Of the entries that are in doubt, if no rule reads them.
	// Backlog has those of which a backlog is in doubt. No record that has it is complete.
	// Only Check sets it, since the entries with which a watch begins may have both a backlog and its proof.
	Backlog sample.Kinds
	Leapt   sample.Kinds // Those of them whose times have leapt since they were on time.
	// Laggards is who must be heard, before a kind's other sensors can show that its backlog has ended.
	Laggards Laggards
}

// Ahead returns the times to which its samples may move, if they have gone back over what their sources had reached.
func (w Wait) Ahead() sample.Span {
	if w.Until == 0 || w.Hole.From >= w.Reached-dating.Tolerance {
		return sample.Span{}
	}
	return sample.Span{From: w.Reached, To: w.Arrived}
}

// AwaitsOnlyALook reports whether it is for changes alone. No later sample need show their times.
func (w Wait) AwaitsOnlyALook() bool { return w.Settled == w.Reached-changesReverseWithin }

// Watch follows a group's field entries as they arrive, for samples that a Correction may move.
// It follows each periodic sensor by itself. Changes go by the signs of life of the gateways that send them.
type Watch struct {
	Wait
	shape    Shape
	feed     *Feed  // Nil for AddUnread.
	cells    []cell // A buffer for live samples.
	sensors  []dating.Watch
	apart    []apart // By kind, as sensors then is, for AddUnread.
	gateways []*gatewayWatch
	changes  map[records.SensorID]Reading // Each sensor's latest.

	heldFrom sample.Time // When snapshots began to wait.
	backFrom sample.Time // The last from which a source went back within a doubt.
	// wantsLook says that a change has called for a Correction, and awaitsLook that the wait lasts until one is done.
	wantsLook, awaitsLook bool
	// hasClocks says that its turbine has had an offset. hasCaughtUp says that some doubt will end at the next Check.
	hasClocks, hasCaughtUp bool
}

type gatewayWatch struct {
	dating.Watch
	id           uint32
	sendsChanges bool
}

// NewWatch returns one that has seen nothing.
func (f *Feed) NewWatch() *Watch {
	shape := f.group.shape
	w := &Watch{shape: shape, feed: f}
	if !shape.OnChange {
		for i := range shape.Sensors {
			w.sensors = append(w.sensors, dating.Watch{Sensor: records.SensorOf(shape.Kind, uint16(i)), Period: shape.Period})
		}
	}
	return w
}

// Watch starts one from what a feed has had.
func (f *Feed) Watch() *Watch {
	f.readUnread()
	g, w := &f.group, f.NewWatch()
	for i := range g.sensors {
		kept := g.sensors[i].kept
		for _, l := range kept[max(0, len(kept)-3):] {
			switch {
			case !l.HasTime():
			case g.shape.OnChange:
				w.noteChange(g.shape.Kind, &l.Reading)
			default:
				w.sensors[i].Recall(l.sent(l.arrived))
			}
		}
	}
	return w
}

func (r *Reading) sent(arrived sample.Time) dating.Sent {
	return dating.Sent{First: r.Time, Last: r.Time, Arrived: arrived, Offset: r.Offset, Says: r.says()}
}

func (w *Watch) gateway(id uint32) *gatewayWatch {
	i := slices.IndexFunc(w.gateways, func(g *gatewayWatch) bool { return g.id == id })
	if i < 0 {
		i, w.gateways = len(w.gateways), append(w.gateways, &gatewayWatch{Watch: dating.Watch{Sensor: noSensor, Period: signPeriod, InFarmTime: true}, id: id})
	}
	return w.gateways[i]
}

func isNews(e *log.Entry) bool { return e.Form == log.Field && e.Flags&(log.Carry|log.Void) == 0 }

// Add takes an entry of the group's kind, other than this edge's own copies, and its turbine's clocks.
// Give it to the feed first, and it is decoded only once.
func (w *Watch) Add(e *log.Entry, clocks []records.Clock, now sample.Time) {
	w.hasClocks = len(clocks) > 0
	switch {
	case !isNews(e):
		w.rewind(e)
	case w.shape.OnChange:
		w.addSigns(e, clocks, now)
	case w.feed != nil && w.feed.cellsOf(e) != nil:
		w.addCells(w.sensors, w.feed.cellsOf(e), e, now)
	default:
		for kind, section := range e.FieldSections {
			if kind == w.shape.Kind {
				w.addSamples(w.sensors, section, e, now)
			}
		}
	}
}

// AddUnread is Add for the kinds that no rule reads, where shapeOf gives a shape. Snapshots have those too.
// There are many, so one Watch has all of a turbine's, and goes by each periodic kind's first sensor, and by those that come apart from it.
// The zero Watch is ready for that.
func (w *Watch) AddUnread(e *log.Entry, shapeOf func(sample.KindID) (Shape, bool), clocks []records.Clock, now sample.Time) {
	if !isNews(e) {
		w.rewind(e)
		return
	}
	w.hasClocks = len(clocks) > 0
	was := w.Wait
	defer func() {
		if w.Wait != was && !e.Kinds.Within(w.Kinds) {
			w.Kinds = w.Kinds.Or(e.Kinds)
		}
	}()
	for kind, section := range e.FieldSections {
		if missing := int(kind) + 1 - len(w.sensors); missing > 0 {
			w.sensors, w.apart = append(w.sensors, make([]dating.Watch, missing)...), append(w.apart, make([]apart, missing)...)
		}
		switch shape, isUnread := shapeOf(kind); {
		case !isUnread:
			w.Forget(kind) // Another may have taken it over.
		case !shape.OnChange:
			w.sensors[kind].Sensor, w.sensors[kind].Period = records.SensorOf(kind, 0), shape.Period
			w.addSamples(w.sensors[kind:kind+1], section, e, now)
			if shape.Sensors > 1 {
				w.addApart(shape, section, e, now)
			}
		case e.Flags&log.Changes != 0:
			for in := openBody(log.SectionBody(section)); in.next(); {
				w.addChange(kind, &in.Reading, e.Arrived, clocks, now)
			}
		}
	}
}

// Forget drops what AddUnread has seen of a kind, whose entries have since gone elsewhere.
func (w *Watch) Forget(kind sample.KindID) {
	if int(kind) < len(w.sensors) {
		w.sensors[kind], w.apart[kind] = dating.Watch{}, apart{}
	}
}

// addSamples gives each of some sensors, from the first on, its samples of a section.
func (w *Watch) addSamples(sensors []dating.Watch, section []byte, e *log.Entry, now sample.Time) {
	cells := &w.cells
	if guess := len(section) / usualSize; guess > usualRoom {
		own := roomFor(guess)
		defer own.leave()
		cells = &own.watched
	}
	*cells, _ = appendCells((*cells)[:0], section, len(sensors), "")
	w.addCells(sensors, *cells, e, now)
}

func (w *Watch) addCells(sensors []dating.Watch, cells []cell, e *log.Entry, now sample.Time) {
	for len(cells) > 0 {
		first, of, n := &cells[0], &sensors[cells[0].sensor], 1
		for n < len(cells) && cells[n].sensor == first.sensor && cells[n].offset == first.offset && of.Continues(cells[n-1].at-first.offset, cells[n].at-first.offset) {
			n++
		}
		last := Reading{Time: cells[n-1].at - first.offset, Offset: first.offset, Value: cells[n-1].value, Quality: cells[n-1].quality}
		sent := last.sent(e.Arrived)
		sent.First, sent.Paced, sent.InOrder, sent.Final = first.at-first.offset, e.Paced, e.InOrder, e.Final
		w.addSent(of, sent, now)
		cells = cells[n:]
	}
}

// give adds samples to a source, and reports whether they were news.
func (w *Watch) give(source *dating.Watch, sent dating.Sent, now sample.Time) (isNews bool) {
	if isNews = true; !w.hasClocks {
		sent, isNews = source.News(sent)
	}
	if isNews {
		source.Add(sent, now)
	}
	return isNews
}

// HasCaughtUp reports whether a Check would end the doubt of some source that has been late, or has resent.
func (w *Watch) HasCaughtUp() bool { return w.hasCaughtUp }

func (w *Watch) addSent(source *dating.Watch, sent dating.Sent, now sample.Time) {
	if !w.give(source, sent, now) {
		return
	}
	if hole, heldUntil := source.Doubt(); !hole.Empty() {
		w.hasCaughtUp = w.hasCaughtUp || !w.hasClocks && source.HasCaughtUp()
		w.backFrom = max(w.backFrom, source.WentBackFrom())
		w.wait(hole, source.Settled(), source.Reached(), source.MovesUpTo(&sent), now)
		w.hold(now, heldUntil)
	}
}

func (w *Watch) addSigns(e *log.Entry, clocks []records.Clock, now sample.Time) {
	for r := range readingsOf(e, w.shape.Kind) {
		sign := dating.Sent{First: e.Span.From + 1, Last: e.Span.To, Arrived: e.Arrived, Paced: e.Paced}
		switch {
		case r.Mode == Alive && r.Value != 0: // A heartbeat, or one source's share of the entry.
		case r.Mode == Alive && w.gateway(r.Gateway).sendsChanges:
			w.addSent(&w.gateway(r.Gateway).Watch, sign, now)
		case r.Mode == Alive:
			w.give(&w.gateway(r.Gateway).Watch, sign, now)
		default:
			w.addChange(w.shape.Kind, r, e.Arrived, clocks, now)
		}
	}
}

// noteChange returns the sensor's latest before this one.
func (w *Watch) noteChange(kind sample.KindID, r *Reading) (last Reading) {
	if w.changes == nil {
		w.changes = map[records.SensorID]Reading{}
	}
	sensor := records.SensorOf(kind, r.Sensor)
	if last = w.changes[sensor]; r.Farm() >= last.Farm() || r.Time == last.Time {
		w.changes[sensor] = *r
	}
	w.gateway(r.Gateway).sendsChanges = true
	return last
}

func (w *Watch) addChange(kind sample.KindID, r *Reading, arrived sample.Time, clocks []records.Clock, now sample.Time) {
	if !r.HasTime() {
		return
	}
	last, g := w.noteChange(kind, r), w.gateway(r.Gateway)
	if r.Time == last.Time && r.Offset == last.Offset {
		return
	}
	mayHaveStepped := dating.OnTime(arrived-r.Time, 0) || dating.SteppedLately(clocks, now)
	// A fast clock's change that was held for as long seems to come on time.
	mayBeFast := r.Offset == 0 && slices.ContainsFunc(clocks, func(c records.Clock) bool { return c.IsFast() && c.At >= last.Farm() })
	// A sensor that first reports long after its clock was found to be slow has no offset yet.
	mayBeSlow := slices.ContainsFunc(clocks, func(c records.Clock) bool {
		return c.Offset > r.Offset+dating.Tolerance && !dating.InFuture(arrived-r.Time, c.Offset) && arrived-r.Time-c.Offset <= changesReverseWithin
	})
	if last.Time != 0 && r.Offset != last.Offset || mayBeSlow || mayHaveStepped && (mayBeFast || !dating.OnTime(arrived-r.Time, r.Offset)) {
		w.wait(sample.Span{From: r.Farm() - 1, To: r.Farm()}, arrived-changesReverseWithin, arrived, arrived, now)
		w.hold(now, now+alertsWait)
		w.wantsLook = true
	}
	if hole, _ := g.Doubt(); !hole.Empty() {
		w.wait(hole, g.Settled(), g.Reached(), g.MovesUpTo(new(r.sent(arrived))), now)
	}
}

// AddCopy takes one of a Correction's. That goes by values too, so it may put samples that are still in doubt where no watch expects them.
func (w *Watch) AddCopy(e *log.Entry) {
	if w.Until != 0 && e.Arrived > w.Settled {
		w.Hole.From = min(w.Hole.From, e.Span.From)
	}
	for source := range w.sources {
		source.Moved(e.Span.From, e.Arrived)
	}
}

// wait begins or prolongs the wait, for a doubt about some span. One that has run out stays in the
// ledger, so that its alerts go on naming the hole. It begins again if a doubted source sends more.
func (w *Watch) wait(span sample.Span, settled, reached, arrived, now sample.Time) {
	if now >= w.Until {
		w.Wait = Wait{Hole: span, Settled: settled, Reached: reached}
	}
	w.Hole.From, w.Until = min(w.Hole.From, span.From), now+alertsWait
	w.Settled, w.Reached, w.Arrived = min(w.Settled, settled), min(w.Reached, reached), max(w.Arrived, arrived)
	if w.Hole.From < w.backFrom-dating.Tolerance {
		w.Reached = max(w.Reached, w.backFrom)
	}
}

// hold has snapshots wait until a time, if they have not waited too long. A doubt that has had all its time gets no more.
func (w *Watch) hold(now, until sample.Time) {
	isSpent := w.HeldUntil == w.heldFrom+longestHold && w.Hole.From < w.heldFrom
	if now-w.HeldUntil > longestHold && until > now && !isSpent {
		w.heldFrom = now
	}
	w.HeldUntil = min(max(w.HeldUntil, until), w.heldFrom+longestHold)
}

// Check ends the wait, as far as all that it is for is settled. Call it every second or so. If a Correction is needed,
// it returns the arrival up to which that may take all as settled. looking says that one is due, or under way.
func (w *Watch) Check(clocks []records.Clock, now sample.Time, looking bool) (settled sample.Time, look bool) {
	settled, w.hasCaughtUp = sample.Forever, false
	if w.wantsLook {
		settled, w.wantsLook = w.Settled, false
	}
	left := Wait{Hole: sample.Span{From: sample.Forever}, Settled: sample.Forever}
	var behind []*dating.Watch
	for source, counts := range w.sources {
		from, wanted := source.Check(clocks, now)
		if wanted && counts {
			settled = min(settled, from)
		}
		if hole, heldUntil := source.Doubt(); !hole.Empty() && counts && w.awaits(source, now) {
			left.HeldUntil, left.Settled = max(left.HeldUntil, heldUntil), min(left.Settled, source.Settled())
			w.addBacklogOf(source, &left)
			if source.DoubtsABacklog() && source.Sensor != noSensor {
				behind = append(behind, source)
			}
			if hole.From < left.Hole.From {
				left.Hole = hole
			}
		}
	}
	if len(behind) > 0 {
		w.Laggards = laggardsOf(behind)
	}
	look = settled != sample.Forever
	w.awaitsLook = look || w.awaitsLook && looking
	switch {
	case now >= w.Until, !w.awaitsLook && left.Hole.Empty():
		w.Wait = Wait{}
	case w.awaitsLook:
		w.Backlog, w.Leapt = w.Backlog.Or(left.Backlog), w.Leapt.Or(left.Leapt)
	default:
		w.HeldUntil, w.Settled = min(w.HeldUntil, max(now, left.HeldUntil)), left.Settled
		w.Backlog, w.Leapt = left.Backlog, left.Leapt
		if left.Hole.From > w.Hole.From {
			w.Hole = left.Hole
		}
	}
	return settled, look
}

// awaits reports whether a source that is in doubt may yet show its times. Only records wait long for a backlog that has stalled.
func (w *Watch) awaits(source *dating.Watch, now sample.Time) bool {
	hasFellows := w.Kinds != "" || len(w.sensors) > 1 // Those may keep the wait from running out, and then end it.
	return now-source.Heard() < alertsWait || hasFellows && source.DoubtsABacklog() && now-source.Settled() < records.LongestDoubt
}

func (w *Watch) kindOf(source *dating.Watch) sample.KindID {
	if source.Sensor == noSensor {
		return w.shape.Kind
	}
	kind, _ := source.Sensor.Split()
	return kind
}

// addBacklogOf adds a source's kind to a wait's, if it doubts a backlog.
func (w *Watch) addBacklogOf(source *dating.Watch, to *Wait) {
	kind := w.kindOf(source)
	if source.DoubtsABacklog() && !to.Backlog.Has(kind) {
		to.Backlog = to.Backlog.Or(sample.KindsOf(kind))
	}
	if source.HasLeapt() && !to.Leapt.Has(kind) {
		to.Leapt = to.Leapt.Or(sample.KindsOf(kind))
	}
}

// DatedThrough is dating.Watch's, for the sensors that it follows of a periodic kind.
func (w *Watch) DatedThrough(kind sample.KindID) sample.Time {
	var times []sample.Time
	for i := range w.sensors {
		if of, _ := w.sensors[i].Sensor.Split(); of == kind && w.sensors[i].Period != 0 {
			times = append(times, w.sensors[i].DatedThrough())
		}
	}
	if len(times) == 0 {
		return 0
	}
	return slices.Min(times)
}

// LiveThrough is the latest of dating.Watch's, among a kind's sources.
func (w *Watch) LiveThrough(kind sample.KindID) (through sample.Time) {
	for source, counts := range w.sources {
		if counts && w.kindOf(source) == kind {
			through = max(through, source.LiveThrough())
		}
	}
	return through
}

// sources ranges over what it follows, and whether the group's samples go by each.
func (w *Watch) sources(yield func(*dating.Watch, bool) bool) {
	for i := range w.sensors {
		if !yield(&w.sensors[i], true) {
			return
		}
	}
	for _, a := range w.apart {
		for i := range a.watches {
			if !yield(&a.watches[i], true) {
				return
			}
		}
	}
	for _, g := range w.gateways {
		if !yield(&g.Watch, g.sendsChanges) {
			return
		}
	}
}

// Overrule is dating.Watch's, for all that it follows.
func (w *Watch) Overrule(looked sample.Time) {
	for source := range w.sources {
		source.Overrule(looked)
	}
}
