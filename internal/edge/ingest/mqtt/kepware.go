package mqtt

import (
	"bytes"
	"errors"

	"github.com/buger/jsonparser"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
)

// item is one of the values in the standard message of Kepware's IoT Gateway:
//
//	{"id": "Channel.Device.Tag", "v": 61.5, "q": true, "t": 1799150400000}
type item struct {
	field.Reading
	id, turbine  []byte
	value, stamp scalar
}

// lastItem is one that has been read with no problem, and then each that is like it.
type lastItem struct {
	item
	pattern
}

// learn follows the reading of the item, from start to rest.
func (l *lastItem) learn(start, rest scanner) {
	l.begin(start, rest)
	if l.value.kind == jsonparser.Number {
		l.open(&l.value.text)
	}
	l.open(&l.id)
	l.open(&l.stamp.text)
	l.end()
}

// readAlike reads the next item, if it is like the last.
func (l *lastItem) readAlike(in *scanner, w *field.Write) bool {
	rest, ok := l.match(*in)
	if ok && l.stamp.text != nil {
		var err error
		l.Time, err = parseTime(l.stamp, w.Arrived)
		ok = err == nil && l.Time != field.NoTime
	}
	if ok {
		*in = rest
	}
	return ok
}

var errNoItem = errors.New(`each of an array of "values" needs an "id" and a "v"`)

// addItems takes a record's array of items. One that is wrong costs no other.
func (m *jsonMessage) addItems(r *record) error {
	it := &m.lastItem
	it.text = nil
	m.write.SentAt(r.Time)
	defer m.write.SentAt(field.NoTime)
	return r.items.each(']', func() error {
		if start := r.items; !it.readAlike(&r.items, m.write) {
			it.item, it.text = item{Reading: r.Reading, turbine: r.turbine}, nil
			if problem := m.readItem(&it.item, &r.items); problem != nil {
				r.items = start
				whole, err := r.items.value()
				if err == nil {
					m.refuse(problem, whole.text, it.turbine, it.Time)
				}
				return err
			}
			it.learn(start, r.items)
		}
		if part, tag := m.findItem(it.id, it.turbine); part != nil {
			m.add(part, tag, it.value, it.Reading)
		}
		return nil
	})
}

func (m *jsonMessage) readItem(it *item, in *scanner) error {
	if in.peek() != '{' {
		return errNoItem
	}
	var timeLike []byte
	err := in.members(func(key []byte) error {
		v, err := in.value()
		if err != nil {
			return err
		}
		switch {
		case string(key) == "id":
			it.id, err = v.unescaped()
		case string(key) == "v":
			it.value = v
		case string(key) == "q" && string(v.text) == "true":
			it.Quality = 0
		case string(key) == "q" || field.IsKey(key, "quality"):
			it.Quality, err = field.ParseQuality(v.text)
		case string(key) == "t" || isTimeKey(key):
			it.stamp = v
			it.Time, err = parseTime(v, m.write.Arrived)
		case field.IsKey(key, "turbine"):
			it.turbine, err = v.unescaped()
		case looksLikeTime(v, m.write.Arrived):
			timeLike = key
		}
		return err
	})
	if err == nil && (len(it.id) == 0 || it.value.kind == jsonparser.NotExist) {
		return errNoItem
	}
	if err == nil && it.Time == field.NoTime && timeLike != nil {
		return strayTime(timeLike)
	}
	return err
}

// lastDevice is the channel and device of the last id, with their dots, and the turbine that they name, if any.
type lastDevice struct{ prefix, turbine []byte }

// findItem takes the turbine from an id's device or else its channel, if either names one. The
// sensor's tag is the whole id if the catalogue has that, or else what follows the device.
func (m *jsonMessage) findItem(id, turbine []byte) (part *field.Part, tag []byte) {
	if m.device.prefix == nil || !bytes.HasPrefix(id, m.device.prefix) {
		levels := bytes.SplitN(id, []byte("."), 3)
		if len(levels) < 3 {
			return m.write.Turbine(m.place, turbine), id
		}
		m.device = lastDevice{prefix: id[:len(id)-len(levels[2])]}
		for _, name := range levels[:2] {
			if _, ok := m.write.TurbineNumber(string(name)); ok {
				m.device.turbine = name
			}
		}
	}
	if m.device.turbine != nil {
		turbine = m.device.turbine
	}
	part = m.write.Turbine(m.place, turbine)
	if part != nil && m.write.Knows(part, id) {
		return part, id
	}
	return part, id[len(m.device.prefix):]
}
