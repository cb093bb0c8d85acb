package influx

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"

	"github.com/influxdata/line-protocol/v2/lineprotocol"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/sample"
)

// precisions has the units of both versions. In version 1, "m" is a minute.
var precisions = map[string]sample.Time{
	"": 1, "n": 1, "ns": 1, "u": 1000, "us": 1000, "µ": 1000, "µs": 1000,
	"ms": sample.Millisecond, "s": sample.Second, "m": sample.Minute, "h": sample.Hour,
}

// point is one line. It is held until its end, where its time is.
type point struct {
	measurement, turbine []byte
	node                 []byte // The tag "id", in which Telegraf names an OPC UA node.
	names                []byte
	values               []value
	reading              field.Reading // What its values share.
	head                 []byte        // The measurement and tags as written, if the next line may share them.
	unescaped            [2][]byte     // Room for a key and a tag.
	at                   places
	stamps               field.Stamps
	badQuality           error
}

type value struct {
	nameEnd int
	number  float64
	text    bool
	err     error
}

// addTo returns the part of the point's turbine, or nil if that is refused.
func (p *point) addTo(w *field.Write, place int) *field.Part {
	part := w.Turbine(place, p.turbine)
	if part == nil {
		return nil
	}
	if len(p.values) == 0 && p.reading.Quality != 0 {
		w.AddFailure(place, part, p.measurement, p.node, p.reading)
	}
	start := 0
	for i := range p.values {
		v := &p.values[i]
		name := p.names[start:v.nameEnd]
		start = v.nameEnd
		if string(name) == "value" {
			name = p.measurement
		}
		switch {
		case v.err != nil:
			w.RefuseSample(place, part, name, p.reading.Time, fmt.Errorf("%.80q: %w", name, v.err))
		case v.text:
			w.AddText(place, part, name, p.reading)
		default:
			p.reading.Value = v.number
			w.Add(place, part, name, p.reading)
		}
	}
	return part
}

func (p *point) read(w *field.Write, d *lineprotocol.Decoder, unit sample.Time) error {
	p.measurement, p.turbine, p.head, p.badQuality = p.measurement[:0], p.turbine[:0], nil, nil
	measurement, err := d.Measurement()
	if err != nil {
		return err
	}
	p.measurement = append(p.measurement, measurement...)
	p.reading.Quality, p.reading.Guess, p.reading.Overflowed = 0, 0, false
	if err := p.readTags(w, d); err != nil {
		return err
	}
	if err := p.readFields(w, d); err != nil {
		return err
	}
	stamp, err := d.TimeBytes()
	if err != nil {
		return err
	}
	return cmp.Or(p.readTime(stamp, unit), p.badQuality)
}

func (p *point) setQuality(w *field.Write, text []byte) {
	p.badQuality = cmp.Or(p.badQuality, w.ReadQuality(&p.reading, text))
}

var (
	// endsInName finds a line that is cut short: it has no fields, or the last has no value.
	endsInName = regexp.MustCompile(`^(?:\\.|[^ \\])*(?: (?:.*,)?(?:\\.|[^ ,="\\])*)?$`)
	keys       = regexp.MustCompile(`(?:\\.|[^ ,=\\])+=`)
	unescaper  = strings.NewReplacer(`\ `, " ", `\,`, ",", `\=`, "=")
)

// addNamed adds each sensor that a line names, though it could not be read.
func (p *point) addNamed(w *field.Write, place int, line []byte, unit sample.Time) {
	part := w.Turbine(place, p.turbine)
	if part == nil {
		return
	}
	line = bytes.TrimSpace(line)
	if endsInName.Match(line) && !w.Knows(part, p.measurement) {
		w.AddUnread(place, p.turbine)
	}
	r := field.Reading{Time: field.NoTime}
	if p.readTime(line[bytes.LastIndexByte(line, ' ')+1:], unit) == nil {
		r.Time = p.reading.Time
	}
	w.Add(place, part, p.measurement, r)
	for _, key := range keys.FindAll(line, field.MaxReadings) {
		w.Add(place, part, []byte(unescaper.Replace(string(key[:len(key)-1]))), r)
	}
}

func (p *point) readTags(w *field.Write, d *lineprotocol.Decoder) error {
	p.node = p.node[:0]
	var tags field.Tags
	for {
		key, text, err := d.NextTag()
		if key == nil {
			p.reading.Source = tags.Source(p.measurement)
			return err
		}
		p.takeTag(w, &tags, key, text)
	}
}

func (p *point) takeTag(w *field.Write, tags *field.Tags, key, text []byte) {
	tags.Note(key, text)
	switch {
	case field.IsKey(key, "turbine"):
		p.turbine = append(p.turbine[:0], text...)
	case field.IsKey(key, "id"):
		p.node = append(p.node[:0], text...)
	case field.IsKey(key, "quality"):
		p.setQuality(w, text)
	}
}

func (p *point) readFields(w *field.Write, d *lineprotocol.Decoder) error {
	p.names, p.values = p.names[:0], p.values[:0]
	for {
		key, kind, text, err := d.NextFieldBytes()
		if key == nil {
			return err
		}
		p.takeField(w, key, kind, text)
	}
}

func (p *point) takeField(w *field.Write, key []byte, kind lineprotocol.ValueKind, text []byte) {
	if field.IsKey(key, "quality") && (kind == lineprotocol.String || !w.IsTag(key)) {
		p.setQuality(w, text)
		return
	}
	v := p.addValue(key)
	if v.text = kind == lineprotocol.String; !v.text {
		v.number, v.err = number(kind, text)
	}
}

func (p *point) addValue(key []byte) *value {
	p.names = append(p.names, key...)
	p.values = append(p.values, value{nameEnd: len(p.names)})
	return &p.values[len(p.values)-1]
}

func (p *point) readTime(stamp []byte, unit sample.Time) error {
	if len(stamp) == 0 {
		p.reading.Time = field.NoTime
		return nil
	}
	n, err := strconv.ParseInt(string(stamp), 10, 64)
	if most := math.MaxInt64 / int64(unit); err != nil || n > most || n < -most {
		return fmt.Errorf("%.40q is not a time: check its unit", stamp)
	}
	p.reading.Time = sample.Time(n) * unit
	return nil
}

func number(kind lineprotocol.ValueKind, text []byte) (float64, error) {
	if v, ok := field.Decimal(text); ok && kind == lineprotocol.Float {
		return v, nil
	}
	v, err := lineprotocol.NewValueFromBytes(kind, text)
	switch {
	case err != nil:
		return 0, err
	case kind == lineprotocol.Float:
		return v.FloatV(), nil
	case kind == lineprotocol.Int:
		return field.Exact(v.IntV())
	case kind == lineprotocol.Uint:
		return field.Exact(v.UintV())
	case v.BoolV():
		return 1, nil
	}
	return 0, nil
}
