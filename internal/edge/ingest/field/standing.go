package field

import (
	"cmp"
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

const (
	// pageLead is how far a page's Until is beyond the samples. It covers the second between
	// two renewals and a slow commit. A gateway's own loss that is shorter goes unnoticed.
	pageLead = 3 * sample.Second
	// jitterMargin allows for a sample that comes earlier than its step says.
	jitterMargin = sample.Second / 2
	// A turbine may have a change stored each changeEvery, and changeBurst's worth at once.
	// Beyond that, a sensor that chatters is left out until it has been still for settleAfter.
	changeEvery = sample.Second / 4
	changeBurst = 5 * sample.Second
	settleAfter = 2 * sample.Second
	// maxLost bounds the spans of a page that have ended.
	maxLost = 256
)

// standing is what a sequencer knows of its turbine's Page.
type standing struct {
	sensors []held
	// revision counts the changes that the page must have, and stored is the last that it has.
	revision, stored int
	// lease is the highest Until that the page may have without the latest change.
	lease   sample.Time
	renewed sample.Time // The second in which the latest sample was, at the last renewal.
	spent   sample.Time // When the changes so far will have been paid for.
	lost    []Lost

	read  bool // The page has been, and found is what it had.
	found []Value
	until sample.Time
	// restoring says that the last values were lost with the notes, and that the page has not
	// yet had its say. resumed is the source time of the first periodic sample since.
	restoring bool
	resumed   sample.Time
}

// held is a report-on-change sensor.
type held struct {
	*sensor
	kind  sample.KindID
	index int
}

// shown is what a report-on-change sensor's last message left it at.
type shown struct {
	known    bool
	through  sample.Time // Of its last point.
	bits     uint64
	quality  sample.Quality
	changed  sample.Time
	chatters bool
	revision int // The first that has it as it is.
}

func (s *sensor) newest() *sample.Point {
	if n := len(s.pending); n > 0 {
		return &s.pending[n-1]
	}
	return &s.last
}

// show follows the sensor's value, and reports whether that has changed, even if it has changed back.
func (s *sensor) show() (changed bool) {
	p, was := s.newest(), *s.shown
	for i := len(s.pending) - 2; i >= 0 && s.pending[i].Time > was.through; i-- {
		changed = changed || math.Float64bits(s.pending[i].Value) != was.bits
	}
	s.shown.known, s.shown.bits, s.shown.quality = p.Time != 0 && !s.doubted, math.Float64bits(p.Value), p.Quality&^sample.Restated
	changed = changed || *s.shown != was
	s.shown.through = p.Time
	return changed
}

// findHeld lists the report-on-change sensors. Without a periodic one, nothing can show that
// the source has carried on from a page, so none is kept.
func (q *sequencer) findHeld() {
	st := &q.standing
	st.sensors, st.revision = nil, st.revision+1
	periodic := false
	for kind, sensors := range q.kinds {
		for i := range sensors {
			if s := &sensors[i]; s.step == 0 {
				s.shown, st.sensors = cmp.Or(s.shown, new(shown)), append(st.sensors, held{s, sample.KindID(kind), i})
			} else {
				s.shown, periodic = nil, true
			}
		}
	}
	if !periodic {
		st.sensors = nil
	}
}

// inherit takes over from a home whose last note said what the page lacked.
func (q *sequencer) inherit(last *note, lost bool) {
	st := &q.standing
	if st.restoring, st.resumed = last.Restoring, last.Resumed; lost {
		st.restoring, st.resumed = true, 0
	}
	for _, s := range st.sensors {
		if s.show(); lost || last.Unstored {
			s.shown.revision = st.revision
		}
	}
}

// progress is how far the periodic sensors have come, in source time.
type progress struct {
	latest, next sample.Time // The last sample that has come, and the first that has not. Zero if none is sending.
	lead         sample.Time // How far beyond latest a page is good.
}

func (q *sequencer) progress() progress {
	var latest, slowest sample.Time
	next, fastest := sample.Forever, sample.Forever
	for s := range q.sensors {
		if slowest = max(slowest, s.step); s.step > 0 && q.live(s) {
			next, latest, fastest = min(next, s.latest+s.step), max(latest, s.latest), min(fastest, s.step)
		}
	}
	if latest == 0 {
		return progress{lead: slowest + pageLead}
	}
	return progress{latest - q.clock.offset, next - q.clock.offset, fastest + pageLead}
}

// follow notes the changes in a message that has been taken. It returns the revision that
// must be stored before the message is acknowledged.
func (q *sequencer) follow(m *message, now sample.Time) (revision int) {
	st := &q.standing
	if len(st.sensors) == 0 || len(m.readings) == 0 {
		return 0
	}
	if st.lease == 0 { // The last home may have had later samples.
		st.lease = max(now, q.high) - q.clock.offset + q.progress().lead
	}
	if st.restoring {
		q.noteResumption(m)
		q.restore()
	}
	q.noteChanges()
	if st.stored == st.revision {
		return 0
	}
	for i := range m.readings {
		if s := q.sensor(m.readings[i].Kind, int(m.readings[i].Sensor)); s != nil && s.step == 0 {
			revision = max(revision, s.shown.revision)
		}
	}
	if revision <= st.stored {
		return 0
	}
	if q.progress().next > st.lease+jitterMargin {
		return 0 // The source will not resume in time for a page that lacks the change.
	}
	return revision
}

func (q *sequencer) noteChanges() {
	st := &q.standing
	next, paid := st.revision+1, false
	for _, s := range st.sensors {
		changed, still := s.show(), q.high-s.shown.changed >= settleAfter
		if changed {
			s.shown.changed = q.high
		}
		switch {
		case s.shown.chatters && (changed || !still), !s.shown.chatters && !changed:
			continue
		case changed && !paid && st.spent-q.high < changeBurst:
			st.spent, paid = max(st.spent, q.high)+changeEvery, true
		}
		s.shown.chatters = changed && !still && !paid
		s.shown.revision, st.revision = next, next
	}
}

func (q *sequencer) noteResumption(m *message) {
	first := sample.Forever
	for i := range m.readings {
		r := &m.readings[i]
		switch s := q.sensor(r.Kind, int(r.Sensor)); {
		case s == nil:
		case r.Mode == Doubt:
			s.outdated = false
		case s.step > 0:
			first = min(first, r.Time)
		}
	}
	if q.standing.resumed == 0 && first != sample.Forever {
		q.standing.resumed = first
	}
}

// readPage takes what the ledger had when this home began.
func (q *sequencer) readPage(p *Page) {
	st := &q.standing
	st.read, st.found, st.until, st.lost = true, p.Values, p.Until, slices.Clone(p.Lost)
	if st.restoring {
		q.restore()
		q.noteChanges()
	}
}

// restore brings back the page's values, if the source has carried on from it. Otherwise the page
// is out of date, or the gateway has dropped samples, and either may hide a change.
func (q *sequencer) restore() {
	const steppedBack = 10 * sample.Minute
	st := &q.standing
	if !st.read || st.resumed == 0 {
		return
	}
	resumed := st.resumed + q.clock.offset
	at := max(resumed, max(q.sealed, q.inherited)+gapRoom)
	for _, v := range st.found {
		s := q.sensor(v.Kind, v.Sensor)
		if s == nil || s.step > 0 || s.doubted && !s.outdated {
			continue
		}
		from := resumed - 1
		if old, _ := q.inheritedOf(s); old.Time != 0 {
			from = min(from, old.Time)
		}
		good := v.Time != 0 && st.resumed <= st.until && st.resumed > st.until-steppedBack
		if !good || !q.restoreValue(s, v, at) || at > resumed+sample.Second {
			st.addLost(v, from)
		}
	}
	st.restoring, st.found, st.revision = false, nil, st.revision+1
}

// inheritedOf returns a sensor's last point from before the loss, and how many pending ones are from then.
func (q *sequencer) inheritedOf(s *sensor) (last sample.Point, pending int) {
	for last = s.last; pending < len(s.pending) && s.pending[pending].Time <= q.inherited; pending++ {
		last = s.pending[pending]
	}
	return last, pending
}

// restoreValue reports whether the sensor then has a value from a time on, with no gap of its own before.
func (q *sequencer) restoreValue(s *sensor, v Value, at sample.Time) (whole bool) {
	r := Reading{Time: v.Time, Value: math.Float64frombits(v.Bits), Kind: v.Kind, Sensor: uint16(v.Sensor), Quality: v.Quality}
	old, n := q.inheritedOf(s)
	switch fresh := s.pending[n:]; {
	case old.Time > q.inherited: // It has reported since.
	case old.Time != 0 && old.Time-old.Offset >= v.Time && math.Float64bits(old.Value) == v.Bits && old.Quality&^sample.Restated == v.Quality:
		if s.doubted = false; len(fresh) > 0 { // The notes were right.
			fresh[0].Incarnation = 0
		}
		return true
	case len(fresh) > 0 && fresh[0].Time <= at:
		return old.Time == 0
	case r.Time+q.clock.offset >= at: // It was stored ahead of the periodic samples.
		q.place(&r, r.Time+q.clock.offset)
	default:
		if s.doubted = false; len(fresh) > 0 {
			fresh[0].Incarnation = 0
		}
		q.insert(s, n, sample.Point{Time: at, Offset: at - r.Time, Value: r.Value, Quality: r.Quality | sample.Restated, Incarnation: afterLoss})
		return old.Time == 0
	}
	return false
}

func (st *standing) addLost(v Value, from sample.Time) {
	if !slices.ContainsFunc(st.lost, func(l Lost) bool { return l.Kind == v.Kind && l.Sensor == v.Sensor && l.Span.To == sample.Forever }) {
		lost := Lost{Kind: v.Kind}
		lost.Sensor, lost.Span = v.Sensor, sample.Span{From: from, To: sample.Forever}
		st.lost = append(st.lost, lost)
	}
}

// nextPage returns what the ledger should be given now, or nil.
func (q *sequencer) nextPage() *Page {
	st := &q.standing
	p := &Page{Revision: st.revision, Renews: st.stored == st.revision}
	// Turbines renew as their samples pass a whole second, so that the ledger syncs them together.
	if !st.read || st.lease == 0 || p.Renews && (st.restoring || q.high/sample.Second == st.renewed) {
		return nil
	}
	reached := q.progress()
	p.Until = reached.latest + reached.lead
	if st.restoring { // A change has come before any periodic sample. The other values stay, and are good for no longer.
		p.Until, p.Values = st.until, slices.DeleteFunc(slices.Clone(st.found), func(v Value) bool {
			s := q.sensor(v.Kind, v.Sensor)
			return s == nil || s.step > 0 || s.shown.known || s.doubted && !s.outdated
		})
	}
	st.renewed, st.lease = q.high/sample.Second, max(st.lease, p.Until)
	if p.Renews {
		return p
	}
	for _, s := range st.sensors {
		if v, last := (Value{Kind: s.kind, Sensor: s.index}), s.newest(); s.shown.chatters {
			p.Values = append(p.Values, v)
		} else if s.shown.known {
			v.Time, v.Bits, v.Quality = last.Time-last.Offset, s.shown.bits, s.shown.quality
			p.Values = append(p.Values, v)
		}
	}
	q.endLost()
	p.Lost = slices.Clone(st.lost)
	return p
}

// endLost ends the spans of the sensors that have a value again, and drops the oldest.
func (q *sequencer) endLost() {
	st, ended := &q.standing, 0
	for i := len(st.lost) - 1; i >= 0; i-- {
		l := &st.lost[i]
		s := q.sensor(l.Kind, l.Sensor)
		gone := s == nil || s.step > 0 // From the catalogue's report-on-change sensors.
		if l.Span.To == sample.Forever && !gone && s.shown.known {
			l.Span.To = s.newest().Time
		}
		if l.Span.To != sample.Forever {
			ended++
		}
		if gone || l.Span.To != sample.Forever && ended > maxLost {
			st.lost = slices.Delete(st.lost, i, i+1)
		}
	}
}
