package mqtt

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/buger/jsonparser"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/sample"
)

// singleValue is the key of a value whose sensor the topic or the record names.
const singleValue = "value"

// record is one JSON object. It holds its values until its end, since their time may come after them.
// These shapes differ only in where the values are, so one reader takes them all:
//
//	{"time": 1799150400000, "values": {"power": 1480}}
//	{"timestamp": 1799150400000, "power": 1480}                                       Flat.
//	{"fields": {"power": 1480}, "name": "scada", "tags": {...}, "timestamp": ...}     Telegraf.
//	{"metrics": [...]}                                                                Telegraf's batch.
//	{"timestamp": ..., "values": [{"id": "Farm.T17.power", "v": 1480, ...}]}          Kepware.
type record struct {
	field.Reading
	turbine, name []byte
	node          []byte // The tag "id", in which Telegraf names an OPC UA node.
	tags          field.Tags
	values        []namedValue
	listed        bool    // It has an object of values, which may be empty.
	batch, items  scanner // Telegraf's and Kepware's arrays, unread.
	timeLikeTag   []byte
	stamp         scalar // Its own time as written, if that key can be nothing else.
}

// inside is what a record's values or tags say of it. Its own keys come first.
type inside struct {
	time    sample.Time
	badTime error
	turbine []byte
}

type namedValue struct {
	name []byte
	scalar
	mayChange bool // Its name is a hole of a pattern.
}

// read goes on past a member that is wrong, so that it learns whose record that is.
func (r *record) read(in *scanner, w *field.Write) error {
	inner := inside{time: field.NoTime}
	var problem error
	readWith := func(take func(key []byte, v scalar) error, key []byte) error {
		v, err := in.value()
		if err == nil {
			problem = cmp.Or(problem, take(key, v))
		}
		return err
	}
	err := in.members(func(key []byte) error {
		switch {
		case in.peek() == '{' && (string(key) == "values" || string(key) == "fields"):
			r.listed = true
			return in.members(func(key []byte) error {
				return readWith(func(key []byte, v scalar) error { return r.takeValue(key, v, &inner, w) }, key)
			})
		case in.peek() == '{' && string(key) == "tags":
			return in.members(func(key []byte) error {
				return readWith(func(key []byte, v scalar) error { return r.takeTag(key, v, &inner, w) }, key)
			})
		}
		return readWith(func(key []byte, v scalar) error { return r.takeMember(key, v, w) }, key)
	})
	if r.Time == field.NoTime {
		problem = cmp.Or(problem, inner.badTime)
	}
	r.fallBackOn(inner.time, inner.turbine)
	return cmp.Or(err, problem)
}

// lastRecord is one that has been read with no problem, and then each that is like it.
type lastRecord struct {
	record
	pattern
}

// learn takes a record that a scanner has read, from start to rest. Its sensors, numbers, time and node may then change.
func (l *lastRecord) learn(r *record, start, rest scanner) {
	if r.Time == field.NoTime || r.batch != nil || r.items != nil {
		return
	}
	l.record = *r
	l.begin(start, rest)
	for i := range l.values {
		if v := &l.values[i]; v.kind == jsonparser.Number {
			if v.mayChange = !isReserved(v.name); v.mayChange {
				l.open(&v.name)
			}
			l.open(&v.text)
		}
	}
	if l.open(&l.stamp.text); l.tags.IsNode() {
		l.open(&l.node)
	}
	l.end()
}

// readAlike reads the next record, if it is like the last.
func (l *lastRecord) readAlike(in *scanner, w *field.Write) bool {
	rest, ok := l.match(*in)
	if !ok {
		return false
	}
	for i := range l.values {
		if v := &l.values[i]; v.mayChange && isReserved(v.name) {
			return false
		}
	}
	if l.stamp.text != nil {
		var err error
		if l.Time, err = parseTime(l.stamp, w.Arrived); err != nil || l.Time == field.NoTime {
			return false
		}
	}
	if l.tags.IsNode() && !field.IsNodeID(l.node) {
		return false
	}
	*in = rest
	return true
}

// isReserved reports whether a key may mean more than a sensor's name, when it has a number.
func isReserved(key []byte) bool {
	return len(key) <= len("timestamp") && (isTimeKey(key) || field.IsKey(key, "quality") || field.IsKey(key, "turbine") || field.IsKey(key, singleValue))
}

// fallBackOn takes a time and a turbine, where the record has none of its own.
func (r *record) fallBackOn(t sample.Time, turbine []byte) {
	if r.Time == field.NoTime {
		r.Time = t
	}
	if r.turbine == nil {
		r.turbine = turbine
	}
}

func isTimeKey(key []byte) bool {
	return field.IsKey(key, "time") || field.IsKey(key, "timestamp") || field.IsKey(key, "ts")
}

// isSample reports whether a member is a sample of a sensor whose tag is one of a record's own keys, such as TS.
func isSample(key []byte, v scalar, w *field.Write) bool {
	return v.kind != jsonparser.String && w.IsTag(key) && !looksLikeTime(v, w.Arrived)
}

func (r *record) takeMember(key []byte, v scalar, w *field.Write) (err error) {
	switch {
	case isTimeKey(key) && !isSample(key, v, w):
		if r.stamp = v; w.IsTag(key) {
			r.stamp = scalar{}
		}
		r.Time, err = parseTime(v, w.Arrived)
	case field.IsKey(key, "quality") && !isSample(key, v, w):
		err = w.ReadQuality(&r.Reading, v.text)
	case field.IsKey(key, "turbine") && !isSample(key, v, w):
		r.turbine, err = v.unescaped()
	case field.IsKey(key, "name") && v.kind == jsonparser.String:
		r.name, err = v.unescaped()
	case field.IsKey(key, "replayed") && v.kind == jsonparser.Boolean && !isSample(key, v, w):
		if v.text[0] == 't' {
			r.Mode = field.Replayed
		}
	case field.IsKey(key, "metrics") && v.kind == jsonparser.Array:
		r.batch = v.text
	case field.IsKey(key, "values") && v.kind == jsonparser.Array:
		r.items = v.text
	case field.IsKey(key, singleValue):
		err = r.hold(namedValue{name: []byte(singleValue), scalar: v})
	default:
		err = r.hold(namedValue{name: key, scalar: v})
	}
	return err
}

func (r *record) hold(v namedValue) error {
	if len(r.values) == field.MaxReadings {
		return fmt.Errorf("a record may hold %d values at most", field.MaxReadings)
	}
	r.values = append(r.values, v)
	return nil
}

// takeValue takes a member of "values" or "fields". A time or turbine among those goes to inner.
func (r *record) takeValue(key []byte, v scalar, inner *inside, w *field.Write) (err error) {
	switch {
	case field.IsKey(key, "quality") && !isSample(key, v, w):
		err = w.ReadQuality(&r.Reading, v.text)
	case field.IsKey(key, "turbine") && !isSample(key, v, w):
		inner.turbine, err = v.unescaped()
	case isTimeKey(key) && len(v.text) >= shortestTime && !isSample(key, v, w):
		inner.time, inner.badTime = parseTime(v, w.Arrived)
	default:
		err = r.hold(namedValue{name: key, scalar: v})
	}
	return err
}

// takeTag takes the tags that line protocol does. A time among them goes to inner.
func (r *record) takeTag(key []byte, v scalar, inner *inside, w *field.Write) (err error) {
	now := w.Arrived
	r.tags.Note(key, v.text)
	switch {
	case field.IsKey(key, "turbine"):
		r.turbine, err = v.unescaped()
	case field.IsKey(key, "id"):
		r.node, err = v.unescaped()
	case field.IsKey(key, "quality"):
		err = w.ReadQuality(&r.Reading, v.text)
	case isTimeKey(key):
		inner.time, inner.badTime = parseTime(v, now)
	case r.Time == field.NoTime && looksLikeTime(v, now):
		r.timeLikeTag = key
	}
	return err
}

// parseTime reads RFC 3339, or a number since 1970 with a fraction or without. A number is in
// milliseconds, unless another unit puts it within a year of now. No two units can.
func parseTime(v scalar, now sample.Time) (sample.Time, error) {
	if millis, digits := field.Digits(v.text); digits > 0 && digits == len(v.text) {
		if t, fits := field.TimeIn(millis, sample.Millisecond); fits && isRecent(t, now) {
			return t, nil
		}
	}
	text := string(v.text)
	if v.kind == jsonparser.String {
		t, err := time.Parse(time.RFC3339Nano, strings.Replace(text, " ", "T", 1))
		if err == nil && t.Equal(sample.At(t).UTC()) {
			return sample.At(t), nil
		}
	}
	if t, ok := recentTime(text, now); ok {
		return t, nil
	}
	if d, err := time.ParseDuration(text + "ms"); err == nil {
		return sample.Time(d), nil
	}
	return field.NoTime, fmt.Errorf("the time must be milliseconds since 1970, or such as 2027-01-05T12:00:00.25Z with its zone, not %.40q", text)
}

func isRecent(t, now sample.Time) bool {
	const year = 365 * 24 * sample.Hour
	return t > now-year && t < now+year
}

func recentTime(number string, now sample.Time) (sample.Time, bool) {
	for _, unit := range [...]string{"ms", "s", "us", "ns"} {
		d, err := time.ParseDuration(number + unit)
		if t := sample.Time(d); err == nil && isRecent(t, now) {
			return t, true
		}
	}
	return 0, false
}

var clockTime = regexp.MustCompile(`(^|[ T])\d\d?:\d\d:\d\d([^:]|$)`)

const shortestTime = len("1799150400")

func looksLikeTime(v scalar, now sample.Time) bool {
	if len(v.text) < shortestTime {
		return false
	}
	_, recent := recentTime(string(v.text), now)
	return recent || v.kind == jsonparser.String && clockTime.Match(v.text)
}
