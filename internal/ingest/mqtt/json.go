package mqtt

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/buger/jsonparser"

	"github.com/windsnap/windsnap/internal/ingest/field"
	"github.com/windsnap/windsnap/internal/sample"
)

// jsonMessage reads one payload: a record, an array of records, or a bare value.
type jsonMessage struct {
	write *field.Write
	place int
	part  *field.Part
	tag   []byte // From the topic.
}

// decodeJSON takes a payload whose topic, after "windsnap/", is TURBINE or TURBINE/TAG.
func decodeJSON(w *field.Write, place int, topic string, payload []byte) {
	turbine, tag, _ := strings.Cut(topic, "/")
	m := jsonMessage{w, place, w.Turbine(place, []byte(turbine)), []byte(tag)}
	if m.part == nil {
		return
	}
	payload = bytes.TrimSpace(bytes.TrimPrefix(payload, []byte("\ufeff")))
	if err := m.payload(payload); err != nil {
		w.Malformed(place, fmt.Errorf("the payload is not JSON: %w", err))
	}
}

var errTrailing = errors.New("there is more after its end")

func (m *jsonMessage) payload(payload []byte) error {
	element := func(text []byte, kind jsonparser.ValueType, _ int, _ error) {
		if kind != jsonparser.Object {
			m.write.Malformed(m.place, errors.New("an array must hold only objects"))
		} else if err := m.record(text); err != nil {
			m.write.Malformed(m.place, err)
		}
	}
	if bytes.HasPrefix(payload, []byte("[")) {
		last, err := jsonparser.ArrayEach(payload, element)
		if err == nil && last+1 < len(payload) {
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
		element(text, kind, 0, nil)
	default:
		m.add(m.tag, text, kind, field.Reading{Time: m.write.Arrived})
	}
	return nil
}

func (m *jsonMessage) record(record []byte) error {
	r := field.Reading{Time: m.write.Arrived}
	var values, value []byte
	valueKind := jsonparser.NotExist
	err := jsonparser.ObjectEach(record, func(key, text []byte, kind jsonparser.ValueType, _ int) (err error) {
		switch {
		case string(key) == "time":
			r.Time, err = parseTime(text, kind)
		case string(key) == "quality":
			var ok bool
			if r.Quality, ok = field.ParseQuality(text); !ok {
				err = fmt.Errorf("the quality must be good, uncertain or bad, not %.40q", text)
			}
		case string(key) == "replayed" && kind == jsonparser.Boolean:
			if text[0] == 't' {
				r.Mode = field.Replayed
			}
		case string(key) == "values" && kind == jsonparser.Object:
			values = text
		case string(key) == "value":
			value, valueKind = text, kind
		default:
			// To skip a key such as "timestamp" would give its samples the wrong time.
			err = fmt.Errorf(`%.40q is not expected: a record has "time", "quality", "replayed", and "value" or an object of "values"`, key)
		}
		return err
	})
	switch {
	case err != nil:
		return err
	case (values == nil) == (valueKind == jsonparser.NotExist):
		return errors.New(`a record needs either "value" or "values"`)
	case values == nil:
		m.add(m.tag, value, valueKind, r)
		return nil
	}
	return jsonparser.ObjectEach(values, func(name, text []byte, kind jsonparser.ValueType, _ int) error {
		m.add(name, text, kind, r)
		return nil
	})
}

func (m *jsonMessage) add(name, text []byte, kind jsonparser.ValueType, r field.Reading) {
	var err error
	switch kind {
	case jsonparser.Number:
		r.Value, err = strconv.ParseFloat(string(text), 64)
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
