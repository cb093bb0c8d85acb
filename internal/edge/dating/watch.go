package dating

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A doubt is settled as it stands after longestDoubt, or at mostPieces. That bounds what is kept of it, and what is read to move its samples.
const longestDoubt, mostPieces = records.LongestDoubt, 1024

// Sent is samples of one sensor that came together with one offset, and whose stamps follow on.
type Sent struct {
	First, Last, Arrived, Offset sample.Time
	Says                         uint64 // Of the last.
	Paced, InOrder, Final        bool
	worth                        worth
	unverified                   bool
}

func (s *Sent) lag() sample.Time { return s.Arrived - s.Last }

// repeats reports whether it ends with the same sample as another.
func (s *Sent) repeats(other *Sent) bool {
	return s.Last == other.Last && s.Offset == other.Offset && s.Says == other.Says
}

// Watch follows one sensor's samples as they come, and tells while their times are in doubt, and when the logs need a look.
// It keeps nothing but the last while the stamps follow on. After a break it dates an outline of them, as Periodic will.
type Watch struct {
	Sensor records.SensorID
	Period sample.Time
	// InFarmTime says that its times have their offsets in them.
	InFarmTime bool

	newest Sent           // By farm time.
	pauses [2]sample.Time // The last between its stamps, or zero.
	delay  delay
	pacing pacing
	doubt  *doubt
	// allLate says that nothing has come on time since the watch began. The clock may have stepped back
	// before that, which only the logs can show. askedLogs says that it has called for that look.
	allLate, askedLogs bool
}

type doubt struct {
	before  Sent        // The newest that is settled, if it has arrived.
	flushed sample.Time // When that truly came.
	sent    []Sent      // Those since, each with the offset that it was last found to need.
	hole    sample.Span
	// All that had arrived by one time is settled. The sensor was last heard at another.
	settled, heard sample.Time
	// It began at one time, and was last dated at another. It has had news since if isStale is set.
	began, dated sample.Time
	isStale      bool
	// stirred is when an offset was last in question, or zero if none has been.
	stirred   sample.Time
	leastLag  sample.Time // Under the offsets given.
	heldUntil sample.Time
	isBacklog bool // Some of it came too late to be of a flush.
	stalls    int  // How often that has paused for long, and gone on.
	gained    gain
	live      liveRun
	climb     climb
	drift     drift
	dispute   dispute
	given     Sent // The last, with the offset that its taker gave.
}

// step is the declared period or, if the sensor is slower, its own.
func (w *Watch) step() sample.Time {
	const unknown = 2 * sample.Second
	return max(1, w.Period, min(cmp.Or(w.pauses[0], unknown), cmp.Or(w.pauses[1], unknown), slowestStep))
}

// Continues reports whether one stamp of a message follows another with no break.
func (w *Watch) Continues(last, next sample.Time) bool {
	follows := next >= last && (next-last <= sample.Second || followsOn(last, next, w.step()))
	if follows {
		w.learn(next - last)
	}
	return follows
}

func (w *Watch) learn(pause sample.Time) {
	if pause > 0 {
		w.pauses = [2]sample.Time{pause, w.pauses[0]}
	}
}

// Recall takes samples from before the watch began, unless they may be of a slow clock.
func (w *Watch) Recall(s Sent) {
	if late := s.lag() - s.Offset; late <= Tolerance || late <= FarBack && s.Offset != 0 {
		w.learn(s.First - cmp.Or(w.newest.Last, s.First))
		w.newest, w.allLate, w.delay = s, late > Tolerance, delay{usual: min(late, Tolerance)}
	}
}

// Add takes samples as they come.
func (w *Watch) Add(s Sent, now sample.Time) {
	before, reached := w.newest, w.newest.Last+w.newest.Offset
	isFirst, sameOffset := before.Arrived == 0, s.Offset == before.Offset
	if w.doubt != nil && !w.resumes(now) && now-w.doubt.heard > longestDoubt {
		w.doubt = nil
	}
	if s.repeats(&before) && (w.doubt == nil || len(w.doubt.sent) > 0 && s.repeats(&w.doubt.sent[len(w.doubt.sent)-1])) {
		return
	}
	wasAllLate, usualDelay := w.allLate, w.delay.usual
	w.delay.note(&s)
	s.worth = w.pacing.weigh(&piece{last: s.Last, arrived: s.Arrived, paced: s.Paced}) // The outline is too short to tell.
	w.allLate = (isFirst || wasAllLate) && !OnTime(s.lag(), s.Offset)
	if wasAllLate && !w.allLate && s.Offset > before.Offset+Tolerance {
		w.doubt, w.newest = nil, s // A look has found a step that the outline lacks.
		return
	}
	follows := !isFirst && sameOffset && w.Continues(before.Last, s.First)
	if !follows && !isFirst {
		w.learn(s.First - before.Last)
	}
	if s.Last+s.Offset >= reached {
		w.newest = s
	}
	if w.doubt == nil {
		if isFirst && OnTime(s.lag(), s.Offset) || follows && !w.needsLogs() && !mayBePutRight(&piece{last: s.Last, arrived: s.Arrived, offset: s.Offset}) {
			return
		}
		start := s.First + s.Offset - 1
		w.doubt = &doubt{before: before, flushed: before.Arrived, settled: s.Arrived - 1, began: now, leastLag: sample.Forever, hole: sample.Span{From: max(reached, start-sample.Hour), To: start}}
		w.doubt.before.Arrived = min(before.Arrived, reached+usualDelay)
		if isFirst || w.needsLogs() {
			w.doubt.settled -= sureAfter // Some may have come before the watch began.
		}
		if w.doubt.hole.Empty() {
			w.doubt.hole = sample.Span{From: start, To: s.Last + s.Offset}
		}
	}
	d := w.doubt
	if !isFirst && !sameOffset || d.stirred != 0 && s.Last+s.Offset < reached-liveAfter {
		d.stirred = now
	}
	d.add(s, w.step(), now)
	w.noteDrift(&s)
	w.noteGain(now)
}

func (w *Watch) needsLogs() bool { return w.allLate && !w.askedLogs }

func (d *doubt) add(s Sent, step, now sample.Time) {
	// Snapshots wait a little for a backlog's next message, and long if more is plainly to come.
	const briefly, long = 5 * sample.Second, sample.Minute
	if late := s.lag() - s.Offset; late < d.leastLag-steadyWithin {
		d.heldUntil = now + briefly
		if len(d.sent) > 0 && late > Tolerance+step {
			d.heldUntil = now + long
		}
		d.leastLag = late
	}
	if len(d.sent) > 0 && now-d.heard > briefly && s.lag()-s.Offset > Tolerance+step {
		d.heldUntil = max(d.heldUntil, now+long) // It is back from another pause.
	}
	isPutRight := mayBePutRight(&piece{last: s.Last, arrived: s.Arrived, offset: s.Offset})
	if isPutRight {
		d.heldUntil = max(d.heldUntil, now+briefly) // If that goes on, all will move.
	}
	if n := len(d.sent); n > 0 && s.Last < d.sent[n-1].First && s.lag()-s.Offset > liveAfter {
		d.heldUntil = max(d.heldUntil, now+briefly) // A backlog in no order gains nothing on the clock, and may hide a step.
	}
	d.hole.From, d.isStale = min(d.hole.From, s.First+s.Offset-1), true
	d.live.add(&s)
	d.climb.add(&s, step)
	d.isBacklog = d.isBacklog || s.lag()-s.Offset > liveAfter+step && !isPutRight
	d.settled, d.heard, d.given = min(d.settled, s.Arrived-1), now, s
	if d.hasJustHad(&s) {
		return
	}
	slot := steadyWithin
	if now-d.began > 2*Tolerance {
		slot = Tolerance
	}
	joins := func(had *Sent) bool { return had.Arrived/slot == s.Arrived/slot && had.absorb(s, step) }
	switch n := len(d.sent); {
	case n > 0 && joins(&d.sent[n-1]):
	case n > 1 && s.comesBeside(&d.sent[n-1]) && s.First > d.sent[n-2].Last && joins(&d.sent[n-2]):
		d.sent[n-2], d.sent[n-1] = d.sent[n-1], d.sent[n-2]
	default:
		d.sent = append(d.sent[:min(n, mostPieces)], s) // With more, the next check ends the doubt anyway.
	}
}

// comesBeside reports whether one of two messages is of a backlog, and the other is far ahead of that.
func (s *Sent) comesBeside(other *Sent) bool {
	return s.Offset == 0 && other.Offset == 0 && s.Arrived > other.Arrived && distance(s.lag(), other.lag()) > liveAfter
}

// hasJustHad reports whether some samples are a copy from the same flush, as a twin's are. They would form a chain of their own.
func (d *doubt) hasJustHad(s *Sent) bool {
	const few = 8
	return slices.ContainsFunc(d.sent[max(0, len(d.sent)-few):], func(had Sent) bool {
		return s.repeats(&had) && had.First <= s.First && distance(had.Arrived, s.Arrived) <= steadyWithin/2
	})
}

// absorb makes one of two that follow each other, either way round, with the lesser lag.
func (s *Sent) absorb(next Sent, step sample.Time) bool {
	touch := func(a, b *Sent) bool { return b.First >= a.Last && b.First-a.Last <= step*3/2 }
	if s.Offset != next.Offset || !touch(s, &next) && !touch(&next, s) {
		return false
	}
	lag := min(s.lag(), next.lag())
	s.worth = max(s.worth, next.worth)
	if next.Last > s.Last {
		s.Last, s.Says = next.Last, next.Says
	}
	s.First, s.Arrived = min(s.First, next.First), s.Last+lag
	return true
}

// Doubt returns where the sensor's times began to be in doubt, which is empty if they are not, and until when snapshots had better wait.
func (w *Watch) Doubt() (hole sample.Span, heldUntil sample.Time) {
	switch d := w.doubt; {
	case d == nil:
		return sample.Span{}, 0
	case d.stirred != 0:
		return d.hole, max(d.heldUntil, d.stirred+sureAfter)
	case w.needsLogs():
		return d.hole, max(d.heldUntil, d.began+sureAfter)
	default:
		return d.hole, d.heldUntil
	}
}

// DoubtsABacklog reports whether samples that are in doubt came so late that more may follow, and move them.
func (w *Watch) DoubtsABacklog() bool { return w.doubt != nil && w.doubt.isBacklog }

// Moved has a doubt take in the time to which a look has moved some samples, unless their arrival is settled.
func (w *Watch) Moved(from, arrived sample.Time) {
	if d := w.doubt; d != nil && arrived > d.settled {
		d.hole.From = min(d.hole.From, from)
	}
}

// Check dates what is in doubt, and ends the doubt as far as that is settled. If the logs need a look, it returns
// the arrival up to which all was settled before. Call it every second, or more often.
func (w *Watch) Check(clocks []records.Clock, now sample.Time) (settled sample.Time, look bool) {
	const few = 4
	if len(clocks) == 0 && w.HasCaughtUp() {
		w.doubt, w.askedLogs = nil, true
	}
	d := w.doubt
	if d == nil || !d.isStale || len(d.sent) > few && now-d.dated < steadyWithin || len(clocks) == 0 && d.onlyDrifts(now) {
		return 0, false
	}
	settled = w.Settled()
	admin, last := records.LastAdminClock(clocks), d.sent[len(d.sent)-1]
	tookIt := d.before.Offset != admin.Offset && last.Offset == admin.Offset || w.InFarmTime && admin.At <= settled+Tolerance
	if admin.At >= cmp.Or(d.before.Arrived, settled)-Tolerance && tookIt {
		w.doubt, w.newest = nil, last // An admin's word is no step of the clock.
		return 0, false
	}
	course, differs := d.date(Terms{Sensor: w.Sensor, Clocks: clocks, period: w.Period}, w.step(), now)
	d.noteDispute(&course, now)
	if differs {
		d.stirred = now
		w.newest = slices.MaxFunc(append(d.sent[:len(d.sent):len(d.sent)], d.before), func(a, b Sent) int { return cmp.Compare(a.Last+a.Offset, b.Last+b.Offset) })
	}
	if d.stirred == 0 && d.hole.From < w.Reached()-Tolerance && SteppedLately(clocks, now) {
		d.stirred = now // Only the logs can tell a resend from before the step.
	}
	look = d.stirred > d.dated || course.showsStep || w.needsLogs() && d.keepsOneLag()
	d.dated, d.isStale = now, false
	d.drift.noteDated(len(d.sent), differs)
	switch {
	case d.hasRunOut(now):
		w.doubt = nil
	case d.stirred != 0 && now-d.stirred < liveAfter/2:
		return settled, look
	case d.isOver(&course):
		w.doubt = nil
	case !d.moveOn(course.proved):
		return settled, look
	}
	look, d.stirred = d.stirred != 0 || w.needsLogs(), 0
	w.askedLogs = true
	return settled, look
}

func (d *doubt) hasRunOut(now sample.Time) bool {
	return now-max(d.began, d.gained.at) > longestDoubt || len(d.sent) > mostPieces
}

// SteppedLately reports whether a turbine's offsets have changed so lately that a late sample may be from either side of that.
func SteppedLately(clocks []records.Clock, now sample.Time) bool {
	return len(clocks) > 0 && now-clocks[len(clocks)-1].At < longestDoubt
}

// DatedThrough returns the farm time up to which its samples will not move. It is zero unless the last came on time, with no break.
func (w *Watch) DatedThrough() sample.Time {
	if w.doubt != nil || !OnTime(w.newest.lag(), w.newest.Offset) {
		return 0
	}
	return w.newest.Last + w.newest.Offset
}

// LiveThrough returns when its last samples arrived. It is zero if they are in doubt, or were later than the sensor's are while it is live.
// Unlike their times, that keeps up with the farm's clock however slow the source's is.
func (w *Watch) LiveThrough() sample.Time {
	if w.doubt != nil || w.newest.lag()-w.newest.Offset > w.delay.usual+Tolerance {
		return 0
	}
	return w.newest.Arrived
}

// Settled returns the arrival up to which nothing is in doubt. There must be a doubt.
func (w *Watch) Settled() sample.Time { return w.doubt.settled }

// Reached returns the farm time that a sensor had got to before its doubt, or zero.
func (w *Watch) Reached() sample.Time { return w.doubt.before.Last + w.doubt.before.Offset }

// WentBackFrom returns the farm time that a sensor had got to within its doubt, when its stamps went back over what had come on time. It may be zero.
func (w *Watch) WentBackFrom() sample.Time { return w.doubt.live.wentBackFrom }

// MovesUpTo returns the latest time to which some samples that are in doubt may belong. That is their arrival, unless they came
// to the farm before the newest that is settled. Then only the farm has changed their order, and their stamps have not gone back.
func (w *Watch) MovesUpTo(s *Sent) sample.Time {
	if s.Arrived < w.doubt.flushed {
		return min(s.Arrived, s.Last+s.Offset)
	}
	return s.Arrived
}

// Heard returns when a sensor that is in doubt last sent.
func (w *Watch) Heard() sample.Time { return w.doubt.heard }

// date reports whether some samples need other offsets or marks than they were last found to.
func (d *doubt) date(terms Terms, step, now sample.Time) (course Course, differs bool) {
	slices.SortStableFunc(d.sent, func(a, b Sent) int { return cmp.Compare(a.Arrived, b.Arrived) })
	kept := d.sent[:1]
	for _, s := range d.sent[1:] {
		if now-s.Arrived <= sureAfter+liveAfter+3*step || !kept[len(kept)-1].absorb(s, step) {
			kept = append(kept, s)
		}
	}
	d.sent = kept
	pieces := make([]piece, 0, len(d.sent)+1)
	if b := d.before; b.Arrived != 0 {
		pieces = append(pieces, piece{first: b.First, last: b.Last, arrived: min(b.Arrived, d.sent[0].Arrived), flushed: d.flushed, offset: b.Offset, settled: true})
	}
	for _, s := range d.sent {
		p := piece{first: s.First, last: s.Last, arrived: s.Arrived, worth: s.worth, inOrder: s.InOrder, final: s.Final}
		if len(pieces) > 0 && s.Offset == d.before.Offset && s.First <= d.before.Last && s.Last > d.before.Last && OnTime(s.lag(), d.before.lag()) {
			p.first = d.before.Last // It begins with a resend.
		}
		pieces = append(pieces, p)
	}
	terms.Settled, terms.hasResends = d.settled, true
	course = date(pieces, step, terms)
	for i, p := range pieces[len(pieces)-len(d.sent):] {
		if !agree(p.offset, d.sent[i].Offset) && !d.fitsAsWell(&p, d.sent[i].Offset) {
			d.sent[i].Offset, differs = p.offset, true
		}
		// What came late has that word with no look.
		if p.unverified != d.sent[i].unverified && OnTime(p.lag(), p.offset) {
			d.sent[i].unverified, differs = p.unverified, true
		}
	}
	return course, differs
}

// keepsOneLag reports whether the last samples are as late as some that came a while before, which a backlog's are not.
func (d *doubt) keepsOneLag() bool {
	last := &d.sent[len(d.sent)-1]
	return slices.ContainsFunc(d.sent, func(s Sent) bool {
		return last.Arrived-s.Arrived >= likelyAfter && distance(last.lag(), s.lag()) <= steadyWithin
	})
}

// isOver reports whether the last samples to come have shown that the clock runs on as it did.
func (d *doubt) isOver(c *Course) bool {
	last, head := d.sent[len(d.sent)-1], c.head()
	if last.repeats(&d.before) && head.span().To == d.before.Last+d.before.Offset {
		// They were resends, unless some ended elsewhere.
		return !slices.ContainsFunc(c.runs, func(r run) bool { return !r[0].settled && r.under(0).To != d.before.Last })
	}
	// One flush may hold both sides of a step, in either order.
	isLater := !OnTime(head[len(head)-1].lag(), head.offset()) && (c.proved == nil || c.proved.settled)
	mayFollowStep := func(r run) bool {
		justCame := slices.ContainsFunc(r, func(p *piece) bool { return last.Arrived-p.arrived < steadyWithin })
		return !r[0].settled && r.under(0).To != d.before.Last && (justCame || isLater)
	}
	if !slices.Contains(head, c.latest) || slices.ContainsFunc(c.runs[:len(c.runs)-1], mayFollowStep) {
		return false
	}
	end := head[len(head)-1]
	hasCaughtUp := head.under(0).Has(d.before.Last) && head.offset() == d.before.Offset && end.lag() <= d.before.lag()+steadyWithin
	return hasCaughtUp && last.Arrived-end.arrived <= Tolerance || c.isSettled()
}

// moveOn settles all that came up to a live piece, since some sensors are never without a gap. It reports whether that is anything.
func (d *doubt) moveOn(proved *piece) bool {
	if proved == nil || proved.settled {
		return false
	}
	i := slices.IndexFunc(d.sent, func(s Sent) bool { return s.Arrived == proved.arrived && s.Last == proved.last })
	d.before, d.sent, d.began, d.settled = d.sent[i], d.sent[i+1:], proved.arrived, proved.arrived
	d.hole = sample.Span{From: proved.last + proved.offset, To: proved.last + proved.offset + 1}
	d.isBacklog, d.dispute, d.climb.isSpoilt, d.drift.mayTell = false, dispute{}, true, true
	for _, s := range d.sent {
		d.hole.From = min(d.hole.From, s.First+s.Offset-1)
	}
	return true
}
