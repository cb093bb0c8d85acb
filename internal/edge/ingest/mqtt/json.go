package mqtt

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/buger/jsonparser"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/sample"
)

// jsonMessage reads one payload: a record, an array of records, or a bare value.
type jsonMessage struct {
	write  *field.Write
	place  int
	part   *field.Part
	tag    []byte       // From the topic.
	values []namedValue // Of one record.
}

type namedValue struct {
	name []byte
	scalar
}

var jsonMessages = sync.Pool{New: func() any { return new(jsonMessage) }}

// decodeJSON takes a payload whose topic, after "windsnap/", is TURBINE or TURBINE/TAG.
func decodeJSON(w *field.Write, place int, topic string, payload []byte) {
	turbine, tag, _ := strings.Cut(topic, "/")
	m := jsonMessages.Get().(*jsonMessage)
	defer jsonMessages.Put(m)
	*m = jsonMessage{w, place, w.Turbine(place, []byte(turbine)), []byte(tag), m.values}
	if m.part == nil {
		return
	}
	payload = bytes.TrimSpace(bytes.TrimPrefix(payload, []byte("\ufeff")))
	if err := m.payload(payload); err != nil {
		w.Malformed(place, fmt.Errorf("the payload is not JSON: %w", err))
	}
}

var (
	errTrailing = errors.New("there is more after its end")
	errNoObject = errors.New("an array must hold only objects")
)

func (m *jsonMessage) payload(payload []byte) (err error) {
	in := scanner(payload)
	if in.peek() == '[' {
		err = in.each(']', func() error { return m.element(&in) })
		if err == nil && len(in) > 0 {
			return errTrailing
		}
		return err
	}
	switch text, kind, end, err := jsonparser.Get(payload); {
	case err != nil:
		return err
	case end < len(payload):
		return errTrailing
	case kind == jsonparser.Object:
		return m.element(&in)
	default:
		m.add(m.tag, text, kind, field.Reading{Time: field.NoTime})
	}
	return nil
}

// element takes one record. It steps over a wrong one, and fails only if that has no end.
func (m *jsonMessage) element(in *scanner) error {
	start, problem := *in, errNoObject
	if in.peek() == '{' {
		problem = m.record(in)
	}
	if problem != nil {
		*in = start
		if _, err := in.value(); err != nil {
			return err
		}
		m.write.Malformed(m.place, problem)
	}
	return nil
}

// record holds its values until its end, since their time may come after them.
func (m *jsonMessage) record(in *scanner) error {
	r := field.Reading{Time: field.NoTime}
	var single scalar
	many := false
	err := in.each('}', func() error {
		key, err := in.key()
		if err != nil {
			return err
		}
		if string(key) == "values" && in.peek() == '{' {
			many = true
			return m.readValues(in)
		}
		v, err := in.value()
		switch {
		case err != nil:
		case string(key) == "time":
			r.Time, err = parseTime(v.text, v.kind)
		case string(key) == "quality":
			var ok bool
			if r.Quality, ok = field.ParseQuality(v.text); !ok {
				err = fmt.Errorf("the quality must be good, uncertain or bad, not %.40q", v.text)
			}
		case string(key) == "replayed" && v.kind == jsonparser.Boolean:
			if v.text[0] == 't' {
				r.Mode = field.Replayed
			}
		case string(key) == "value":
			single = v
		default:
			// To skip a key such as "timestamp" would give its samples the wrong time.
			err = fmt.Errorf(`%.40q is not expected: a record has "time", "quality", "replayed", and "value" or an object of "values"`, key)
		}
		return err
	})
	switch {
	case err != nil:
		return err
	case many == (single.kind != jsonparser.NotExist):
		return errors.New(`a record needs either "value" or "values"`)
	case !many:
		m.add(m.tag, single.text, single.kind, r)
		return nil
	}
	for i := range m.values {
		v := &m.values[i]
		m.add(v.name, v.text, v.kind, r)
	}
	return nil
}

func (m *jsonMessage) readValues(in *scanner) error {
	m.values = m.values[:0]
	return in.each('}', func() (err error) {
		if len(m.values) == field.MaxReadings {
			return fmt.Errorf("a record may hold %d values at most", field.MaxReadings)
		}
		m.values = append(m.values, namedValue{})
		v := &m.values[len(m.values)-1]
		if v.name, err = in.key(); err == nil {
			v.scalar, err = in.value()
		}
		return err
	})
}

func (m *jsonMessage) add(name, text []byte, kind jsonparser.ValueType, r field.Reading) {
	var err error
	switch kind {
	case jsonparser.Number:
		var plain bool
		if r.Value, plain = field.Decimal(text); !plain {
			r.Value, err = strconv.ParseFloat(string(text), 64)
		}
	case jsonparser.Boolean:
		if text[0] == 't' {
			r.Value = 1
		}
	case jsonparser.Null:
		r.Value, r.Quality = math.NaN(), sample.Bad
	default:
		err = strconv.ErrSyntax
	}
	switch {
	case len(name) == 0:
		m.write.Malformed(m.place, errors.New("a single value needs its tag in the topic: windsnap/TURBINE/TAG"))
	case err != nil:
		m.write.Malformed(m.place, fmt.Errorf("%.80q needs a number, true, false or null, not %.40q", name, text))
	default:
		m.write.Add(m.place, m.part, name, r)
	}
}

// parseTime reads RFC 3339, or milliseconds since 1970 with a fraction or without.
func parseTime(text []byte, kind jsonparser.ValueType) (sample.Time, error) {
	if kind == jsonparser.String {
		if t, err := time.Parse(time.RFC3339Nano, string(text)); err == nil && t.Equal(sample.At(t).UTC()) {
			return sample.At(t), nil
		}
	} else if d, err := time.ParseDuration(string(text) + "ms"); err == nil {
		return sample.Time(d), nil
	}
	return 0, fmt.Errorf("the time must be milliseconds since 1970, or such as 2027-01-05T12:00:00.25Z with its zone, not %.40q", text)
}
