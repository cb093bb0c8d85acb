package mqtt

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/bits"
	"sync/atomic"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

var errTooMany = fmt.Errorf("one connection may declare %d metrics and devices, with names of up to %d bytes", maxMetrics, maxName)

// device is what a birth has declared, or else what data has named.
type device struct {
	turbine []byte
	born    bool
	from    int64       // The number of its birth or its death, or zero.
	since   sample.Time // When its birth, or else its first data, came.
	leg     series.Leg  // Zero unless its node is a twin's.
	byName  map[string]*declared
	byAlias map[uint64]*declared
	// recent is byAlias by an alias's low bits, which are cheaper to try. Most gateways count their aliases up.
	recent []*declared
	// refused says that some of its birth was.
	refused bool
	metrics *atomic.Int64 // The count of the connection that it came on.
	// isInTail says that an NBIRTH has ended it, and its own next birth has yet to come.
	isInTail bool
	// last, unless nil, is what its last birth declared, which came on another connection. goesOn says that this one vouches for that.
	last   *device
	goesOn bool
	rivalry
}

type declared struct {
	name            []byte
	alias, datatype uint64
	implied         uint64 // Its type by its template's definition, if it has none of its own.
	memo            field.Memo
	// value is the last that was read, and valueAt its timestamp. History counts only if it is later than that.
	value          float64
	valueAt        uint64
	isHousekeeping bool
	members        map[uint64]*declared // Those of a template that have aliases.
}

func (m *declared) note(read *metric, value float64) {
	if !read.historical || 0 < m.valueAt && m.valueAt < read.millis {
		m.value, m.valueAt = value, read.millis
	}
}

func (m *declared) addMember(alias uint64, member *declared) {
	if m.members == nil {
		m.members = map[uint64]*declared{}
	}
	m.members[alias] = member
}

func newDevice(h hand, turbine []byte) *device {
	h.metrics.Add(1)
	return &device{turbine: turbine, byName: map[string]*declared{}, byAlias: map[uint64]*declared{}, metrics: &h.metrics}
}

func (d *device) free() { d.metrics.Add(-int64(len(d.byName) + 1)) }

// turbineOf takes a device's name and its node's, and returns the first that is a turbine's.
func turbineOf(w *field.Write, names ...string) []byte {
	for _, name := range names {
		if _, ok := w.TurbineNumber(name); ok {
			return []byte(name)
		}
	}
	return nil
}

// declareAll takes a birth.
func (d *device) declareAll(birth *message) (err error) {
	var declare func(m *metric, unread error)
	declare = func(m *metric, unread error) {
		if errors.Is(unread, errNotSparkplug) || m.isDefinition() {
			return
		}
		if err = cmp.Or(err, d.declare(m)); m.declared == nil {
			return
		}
		switch entry := m.declared; {
		case !m.hasAlias:
		case m.parent == nil:
			d.byAlias[m.alias], d.recent = entry, nil
		default:
			m.parent.addMember(m.alias, entry)
		}
		m.eachMember(declare)
	}
	birth.eachMetric(declare)
	return err
}

func (d *device) declare(m *metric) error {
	if d.identify(m, true) {
		return nil // A birth may carry history for a metric, after declaring it.
	}
	if d.metrics.Load() >= maxMetrics || len(m.name) > maxName {
		return errTooMany
	}
	m.declared = &declared{name: bytes.Clone(m.name), alias: m.alias, datatype: m.datatype, isHousekeeping: isHousekeeping(m.name)}
	d.byName[string(m.name)] = m.declared
	d.metrics.Add(1)
	return nil
}

// identify fills in what a data message leaves out. It goes by an alias only if no birth can have been missed.
func (d *device) identify(m *metric, isConfirmed bool) bool {
	var entry *declared
	switch {
	case len(m.name) > 0 || !m.hasAlias:
		entry = d.byName[string(m.name)]
	case !isConfirmed:
	case m.parent != nil:
		entry = m.parent.members[m.alias]
	default:
		entry = d.withAlias(m.alias)
	}
	switch {
	case entry == nil:
		return false
	case isConfirmed:
		m.datatype = cmp.Or(entry.datatype, m.datatype)
	default:
		m.datatype = cmp.Or(m.datatype, entry.datatype)
	}
	m.datatype, m.isByAlias = cmp.Or(m.datatype, entry.implied), m.isByAlias || len(m.name) == 0
	m.name, m.declared = entry.name, entry
	return true
}

func (d *device) withAlias(alias uint64) *declared {
	if len(d.recent) <= len(d.byAlias) {
		d.recent = make([]*declared, 1<<bits.Len(uint(len(d.byAlias))))
	}
	slot := &d.recent[alias&uint64(len(d.recent)-1)]
	if *slot == nil || (*slot).alias != alias {
		*slot = d.byAlias[alias]
	}
	return *slot
}

func isHousekeeping(name []byte) bool {
	for _, prefix := range [...]string{"bdSeq", "Node Control/", "Device Control/", "Properties/"} {
		if len(name) >= len(prefix) && string(name[:len(prefix)]) == prefix {
			return true
		}
	}
	return false
}

// reading says how a message is to be read.
type reading struct {
	isBirth     bool // It is the one that the device has.
	isConfirmed bool // The device's aliases are surely those that it was sent by.
	// Otherwise, unless it is nil, last has the aliases that are trusted.
	last       *device
	trust      faith
	mayWait    bool  // What can't be read is parked, and not refused.
	undeclared error // Unless nil, the reason for such a refusal.
	isAgain    bool  // What needs no birth has been read before.
	isAside    bool  // It has no number.
	// isUnstamped says that only its number ties it to its birth, and it may have overtaken another.
	isUnstamped bool
	// mayPrecedeLoss says that a message may be missing between it and a later birth, so that its changes hold for no time.
	mayPrecedeLoss bool
	isInOrder      bool // Its arrival says nothing of where its changes belong.
	isReplay       bool // No history is missing before its own.
}

// outcome is what came of that.
type outcome struct {
	part *field.Part // Nil if it had no sample, or no turbine.
	// sent is its newest source time, and history the newest historical one, or zero.
	sent, history sample.Time
	// oldestByAlias is the oldest timestamp of a metric that had no name, in milliseconds, or noneByAlias.
	oldestByAlias  uint64
	hasRead, waits bool
	isUndeclared   bool // It had a metric that no birth has.
	isBroken       bool // What was refused of it may be any sensor's.
	isGarbled      bool
}

const noneByAlias = 1<<64 - 1

// reader reads one message.
type reader struct {
	hand
	reading
	outcome
	d *device
	m *incoming
}

func (d *device) read(h hand, m *incoming, how reading) outcome {
	r := &reader{hand: h, reading: how, d: d, m: m}
	r.oldestByAlias = noneByAlias
	h.w.SentAt(timeOf(m.millis))
	m.eachMetricLeft(r.take, r.takeBrief)
	h.w.SentAt(field.NoTime)
	return r.outcome
}

func (r *reader) take(m *metric, unread error) {
	if len(m.name) == 0 && m.millis < r.oldestByAlias {
		r.oldestByAlias = min(r.oldestByAlias, cmp.Or(m.millis, r.m.millis))
	}
	isUsual := unread == nil && m.template == nil && r.isConfirmed && !r.isAgain && r.d.identify(m, true)
	if !isUsual && !r.identify(m, unread) || m.declared.isHousekeeping || r.part == nil && !r.findPart() {
		return
	}
	if m.millis = cmp.Or(m.millis, r.m.millis); m.millis == 0 && (r.isAgain || m.isByLast) { // The same, if it is read again.
		m.millis = uint64(r.m.Came / sample.Millisecond)
	}
	if m.template != nil || m.null && m.datatype == typeTemplate {
		r.takeMembers(m)
		return
	}
	if r.hasRead = true; r.isBirth { // Its values may have long been in force.
		r.sent = max(r.sent, timeOf(r.m.millis))
	} else {
		r.sent = max(r.sent, m.time())
	}
	if m.historical {
		r.history = max(r.history, m.time())
	}
	switch {
	case unread != nil:
		r.w.RefuseSample(r.place, r.part, m.name, m.time(), unread)
	case m.holdsOthers:
		r.w.RefuseTag(r.place, r.part, m.name, m.time(), fmt.Errorf("%.80q is a data set, an array or bytes, which are not read: send each value as a metric, or in a template", m.name))
	default:
		r.d.add(r.hand, r.part, m, r.modeOf(m), r.guessOf(m))
		if r.mayPrecedeLoss && m.millis != 0 {
			r.w.AddDoubt(r.place, r.part, m.name, field.Reading{Mode: field.LostAfter, Time: m.time()})
		}
	}
}

// identify reports whether a metric is to be read now.
func (r *reader) identify(m *metric, unread error) bool {
	var err error
	switch {
	case unread != nil && errors.Is(unread, errNotSparkplug):
		err, r.isGarbled = unread, true
	case m.isDefinition():
		return false
	case r.isAgain && m.template == nil && !m.historical && m.selfContained() && !m.isUnderAlias:
		return false
	case r.last != nil && !r.nameByLast(m):
		return false
	case r.d.identify(m, r.isConfirmed):
		return true
	case r.isBirth: // It has been refused.
		return false
	case m.selfContained():
		r.isUndeclared, err = true, r.d.declare(m)
	case r.mayWait:
		r.waits = r.part != nil || r.findPart()
		return false
	default:
		r.isUndeclared, err = true, cmp.Or(r.undeclared, r.whyUndeclared(m))
	}
	if err != nil {
		r.isBroken = true
		r.w.Malformed(r.place, err)
	}
	return err == nil
}

func (r *reader) whyUndeclared(m *metric) error {
	if r.d.born {
		return fmt.Errorf("no birth has declared the metric %.80q, alias %d", m.name, m.alias)
	}
	return fmt.Errorf("device %.40q has sent no DBIRTH", r.m.Device)
}

func (r *reader) findPart() bool {
	r.part = r.w.Turbine(r.place, r.d.turbine)
	r.isBroken = r.isBroken || r.part == nil
	return r.part != nil
}

// takeMembers takes a template. If that is null, so is each of them.
func (r *reader) takeMembers(m *metric) {
	if !m.null {
		m.eachMember(r.take)
		return
	}
	for _, entry := range r.d.byName {
		if rest, isMember := bytes.CutPrefix(entry.name, m.name); isMember && bytes.HasPrefix(rest, []byte("/")) && entry.datatype != typeTemplate {
			r.take(&metric{name: entry.name, millis: m.millis, historical: m.historical, null: true, isUnderAlias: true, isByLast: m.isByLast, isByAlias: m.isByAlias}, nil)
		}
	}
}

// guessOf returns what marks a metric whose alias may have stood for another, or nil.
func (r *reader) guessOf(m *metric) func() series.Guess {
	switch {
	case m.isByLast && r.trust == guessed:
		return r.w.GuessAlias
	case r.isUnstamped && m.isByAlias:
		return r.w.GuessUnstamped
	}
	return nil
}

func (r *reader) modeOf(m *metric) field.Mode {
	switch {
	case m.historical && r.isReplay:
		return field.Replayed
	case r.isBirth && !m.historical:
		return field.Birth
	case !r.isInOrder:
	case r.w.ReportsOnChange(r.part, m.name):
		return field.InOrder
	case r.m.isBirth() && !m.historical:
		return field.Birth
	}
	return field.Live
}

func (m *metric) time() sample.Time { return timeOf(m.millis) }

func timeOf(millis uint64) sample.Time {
	if millis == 0 {
		return field.NoTime
	}
	return sample.Time(min(millis, 9e12)) * sample.Millisecond
}

func (d *device) add(h hand, part *field.Part, m *metric, mode field.Mode, guess func() series.Guess) {
	r := field.Reading{Time: m.time(), Quality: m.quality, Mode: mode, Born: d.since, Leg: d.leg}
	if m.null {
		r.Quality = sample.Bad
	}
	if guess != nil {
		r.Guess = guess()
	}
	if m.valueField == 0 && !m.null {
		h.w.AddText(h.place, part, m.name, r)
		return
	}
	var err error
	r.Value, err = m.value()
	if err == nil {
		m.declared.note(m, r.Value)
		h.w.AddAgain(h.place, part, m.name, &m.declared.memo, &r)
	} else if h.w.Knows(part, m.name) {
		h.w.RefuseSample(h.place, part, m.name, r.Time, fmt.Errorf("%.80q: %w", m.name, err))
	}
}

// all ranges over its metrics.
func (d *device) all(yield func(*declared) bool) {
	for _, m := range d.byName {
		if !yield(m) {
			return
		}
	}
	if d.born || d.last == nil {
		return
	}
	for name, m := range d.last.byName {
		if d.byName[name] == nil && !yield(m) {
			return
		}
	}
}

// eachSensor visits the names that may be sensors'.
func (d *device) eachSensor(h hand, visit func(part *field.Part, name []byte)) {
	var part *field.Part
	for m := range d.all {
		if m.isHousekeeping {
			continue
		}
		if part == nil {
			part = h.w.Turbine(h.place, d.turbine)
		}
		if part == nil {
			return
		}
		visit(part, m.name)
	}
}

// doubt says that the device's report-on-change sensors no longer vouch for their last values.
func (d *device) doubt(h hand, mode field.Mode, since sample.Time) {
	d.eachSensor(h, func(part *field.Part, name []byte) {
		h.w.AddDoubt(h.place, part, name, field.Reading{Mode: mode, Time: since, Born: d.since, Leg: d.leg})
	})
}
