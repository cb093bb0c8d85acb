package mqtt

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"sync"

	"github.com/buger/jsonparser"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/sample"
)

// jsonRoot is the first level of the topics that carry JSON.
const jsonRoot = "windsnap"

// jsonMessage reads one payload: records, an array of records, or a bare value.
type jsonMessage struct {
	write        *field.Write
	place        int
	turbine, tag []byte       // From the topic.
	named        []byte       // The turbine that the last record named.
	values       []namedValue // Room for those of one record.
	device       lastDevice
	last         lastRecord
	lastItem     lastItem
}

var jsonMessages = sync.Pool{New: func() any { return new(jsonMessage) }}

// decodeJSON takes a payload whose topic, after its first level, is nothing, TURBINE or TURBINE/TAG.
func decodeJSON(w *field.Write, place int, topic string, payload []byte) {
	turbine, tag, _ := strings.Cut(topic, "/")
	m := jsonMessages.Get().(*jsonMessage)
	defer jsonMessages.Put(m)
	m.write, m.place, m.turbine, m.tag = w, place, []byte(turbine), []byte(tag)
	m.named, m.device, m.last.text = nil, lastDevice{}, nil
	payload = bytes.TrimSpace(bytes.TrimPrefix(payload, []byte("\ufeff")))
	if len(payload) == 0 {
		return // That is how a retained message is cleared.
	}
	in := scanner(payload)
	if err := m.payload(&in); err != nil {
		m.refuse(fmt.Errorf("the payload is not JSON: %w", err), in, m.named, field.NoTime)
		if tag == "" && !isClosed(payload) {
			w.AddUnread(place, m.orTopics(m.named))
		}
	}
}

// isClosed reports whether a text that is not JSON ends as that would, so that it has all its names.
func isClosed(text []byte) bool {
	count := func(of string) int { return bytes.Count(text, []byte(of)) }
	return bytes.ContainsAny(text[len(text)-1:], "]}") && count("{") == count("}") && count("[") == count("]")
}

// orTopics takes the turbine that a record names, or nil.
func (m *jsonMessage) orTopics(turbine []byte) []byte {
	if turbine == nil {
		return m.turbine
	}
	return turbine
}

// refuse refuses some text, as being about the topic's sensor and each that it has in quotes.
func (m *jsonMessage) refuse(problem error, text, turbine []byte, t sample.Time) {
	turbine = m.orTopics(turbine)
	m.write.RefuseAll(m.place, field.Malformed, problem, func() {
		if part := m.write.Turbine(m.place, turbine); part != nil {
			m.write.Add(m.place, part, m.tag, field.Reading{Time: t})
		}
		for word := range bytes.SplitSeq(text, []byte(`"`)) {
			if part, tag := m.findItem(word, turbine); part != nil {
				m.write.Add(m.place, part, tag, field.Reading{Time: t})
			}
		}
	})
}

var (
	errTrailing = errors.New("there is more after its end")
	errNoObject = errors.New("an array must hold only objects")
	errNoTag    = errors.New("a single value needs its tag in the topic: windsnap/TURBINE/TAG")
)

func (m *jsonMessage) payload(in *scanner) (err error) {
	switch in.peek() {
	case '[':
		err = in.each(']', func() error { return m.element(in, nil) })
	case '{':
		for err == nil && in.peek() == '{' {
			err = m.element(in, nil)
		}
	default:
		return m.bareValue(*in)
	}
	if err == nil && len(*in) > 0 {
		return errTrailing
	}
	return err
}

func (m *jsonMessage) bareValue(payload []byte) error {
	text, kind, end, err := jsonparser.Get(payload)
	if err != nil {
		return err
	}
	if end < len(payload) {
		return errTrailing
	}
	r := record{Reading: field.Reading{Time: field.NoTime}, values: []namedValue{{name: []byte(singleValue), scalar: scalar{text, kind}}}}
	if err := m.addRecord(&r); err != nil {
		m.write.Malformed(m.place, err)
	}
	return nil
}

// element takes one record. It steps over a wrong one, and fails only if that has no end.
// One in a batch has an outer record, whose time, turbine and quality count unless it has its own.
func (m *jsonMessage) element(in *scanner, outer *record) error {
	if m.last.readAlike(in, m.write) {
		m.addValues(&m.last.record)
		return nil
	}
	m.last.text = nil
	in.peek()
	start, problem := *in, errNoObject
	r := record{Reading: field.Reading{Time: field.NoTime}, values: m.values[:0]}
	if outer != nil {
		r.Quality, r.Guess, r.Mode = outer.Quality, outer.Guess, outer.Mode
	}
	if in.peek() == '{' {
		problem = r.read(in, m.write)
		m.values = r.values
	}
	if outer != nil {
		r.fallBackOn(outer.Time, outer.turbine)
	}
	m.named = r.turbine
	if problem == nil {
		problem = m.addRecord(&r)
	}
	if problem == nil && r.batch != nil {
		problem, m.last.text = m.addBatch(r, outer == nil), nil
	}
	if problem == nil {
		if len(*in) > 1 {
			m.last.learn(&r, start, *in)
		}
		return nil
	}
	*in = start
	whole, err := in.value()
	if err != nil {
		return err
	}
	m.refuse(problem, whole.text, r.turbine, r.Time)
	return nil
}

func (m *jsonMessage) addBatch(outer record, allowed bool) error {
	if !allowed {
		return errors.New(`"metrics" can't hold other "metrics"`)
	}
	return outer.batch.each(']', func() error { return m.element(&outer.batch, &outer) })
}

func (m *jsonMessage) addRecord(r *record) error {
	if len(r.values) == 0 && r.items == nil && r.batch == nil && !r.listed {
		return errors.New("a record needs at least one value")
	}
	if r.turbine == nil {
		r.turbine = m.turbine
	}
	if r.Time == field.NoTime {
		if err := m.checkUntimed(r); err != nil {
			return err
		}
	}
	if r.items != nil {
		if err := m.addItems(r); err != nil {
			return err
		}
	}
	m.addValues(r)
	return nil
}

func (m *jsonMessage) addValues(r *record) {
	failure := len(r.values) == 0 && r.Quality != 0 && r.name != nil
	if len(r.values) == 0 && !failure {
		return
	}
	part := m.write.Turbine(m.place, r.turbine)
	if part == nil {
		return
	}
	r.Source = r.tags.Source(r.name)
	if failure {
		m.write.AddFailure(m.place, part, r.name, r.node, r.Reading)
	}
	for i := range r.values {
		v := &r.values[i]
		switch {
		case string(v.name) != singleValue:
			m.add(part, v.name, v.scalar, r.Reading)
		case len(m.tag) > 0:
			m.add(part, m.tag, v.scalar, r.Reading)
		case len(r.name) > 0:
			m.add(part, r.name, v.scalar, r.Reading)
		default:
			m.write.Malformed(m.place, errNoTag)
		}
	}
}

// checkUntimed looks for a time under a key that is not read. To pass over it would give the samples the wrong time.
func (m *jsonMessage) checkUntimed(r *record) error {
	if r.timeLikeTag != nil {
		return strayTime(r.timeLikeTag)
	}
	for i := range r.values {
		v := &r.values[i]
		if string(v.name) == singleValue || field.IsKey(v.name, field.Heartbeat) || !looksLikeTime(v.scalar, m.write.Arrived) {
			continue
		}
		if part := m.write.Turbine(m.place, r.turbine); part != nil && !m.write.Knows(part, v.name) {
			return strayTime(v.name)
		}
	}
	return nil
}

func strayTime(key []byte) error {
	return fmt.Errorf(`%.40q is no sensor, and looks like the record's time: call it "time"`, key)
}

func (m *jsonMessage) add(part *field.Part, name []byte, v scalar, r field.Reading) {
	var err error
	switch v.kind {
	case jsonparser.Number:
		r.Value, err = parseNumber(v.text)
	case jsonparser.Boolean:
		if v.text[0] == 't' {
			r.Value = 1
		}
	case jsonparser.Null:
		r.Value, r.Quality = math.NaN(), sample.Bad
	case jsonparser.String:
		m.write.AddText(m.place, part, name, r)
		return
	default:
		err = notANumber(v.text)
	}
	if err != nil {
		m.write.RefuseSample(m.place, part, name, r.Time, fmt.Errorf("%.80q: %w", name, err))
		return
	}
	m.write.Add(m.place, part, name, r)
}

func notANumber(text []byte) error {
	return fmt.Errorf("it needs a number, true, false or null, not %.40q", text)
}

// parseNumber refuses a 64-bit integer that it would have to round, as the other formats do.
func parseNumber(text []byte) (float64, error) {
	if v, plain := field.Decimal(text); plain {
		return v, nil
	}
	v, err := strconv.ParseFloat(string(text), 64)
	if err != nil || math.IsNaN(v) || math.IsInf(v, 0) {
		return 0, notANumber(text)
	}
	if bytes.ContainsAny(text, ".eE") {
		return v, nil
	}
	if n, err := strconv.ParseInt(string(text), 10, 64); err == nil {
		return field.Exact(n)
	}
	if n, err := strconv.ParseUint(string(text), 10, 64); err == nil {
		return field.Exact(n)
	}
	return v, nil
}
