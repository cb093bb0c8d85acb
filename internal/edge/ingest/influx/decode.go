package influx

import (
	"bytes"
	"fmt"
	"math"
	"strconv"

	"github.com/influxdata/line-protocol/v2/lineprotocol"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/sample"
)

var precisions = map[string]lineprotocol.Precision{
	"": lineprotocol.Nanosecond, "n": lineprotocol.Nanosecond, "ns": lineprotocol.Nanosecond,
	"u": lineprotocol.Microsecond, "us": lineprotocol.Microsecond, "ms": lineprotocol.Millisecond, "s": lineprotocol.Second,
}

// point is one line. It is held until its end, where its time is.
type point struct {
	measurement, turbine []byte
	names                []byte
	values               []value
	quality              sample.Quality
	stamp                []byte // As written. Lines often share one.
	time                 sample.Time
}

type value struct {
	nameEnd int
	number  float64
	text    bool
	err     error
}

// decode adds a body's samples to a write, with p as room for each point. Its places
// count points from 1.
func (p *point) decode(w *field.Write, body []byte, unit lineprotocol.Precision) {
	d := lineprotocol.NewDecoderWithBytes(bytes.TrimPrefix(body, []byte("\ufeff")))
	p.stamp = p.stamp[:0] // The last body's may have had another unit.
	for place := 1; d.Next(); place++ {
		if err := p.read(d, unit); err != nil {
			w.Malformed(place, err)
			continue
		}
		part := w.Turbine(place, p.turbine)
		if part == nil {
			continue
		}
		start := 0
		for _, v := range p.values {
			name := p.names[start:v.nameEnd]
			if start = v.nameEnd; string(name) == "value" {
				name = p.measurement
			}
			switch {
			case v.err != nil:
				w.Malformed(place, fmt.Errorf("%.80q: %w", name, v.err))
			case !v.text:
				w.Add(place, part, name, field.Reading{Time: p.time, Value: v.number, Quality: p.quality})
			case w.Knows(part, name):
				w.Malformed(place, fmt.Errorf("%.80q needs a number, not text", name))
			}
		}
	}
}

func (p *point) read(d *lineprotocol.Decoder, unit lineprotocol.Precision) error {
	measurement, err := d.Measurement()
	if err != nil {
		return err
	}
	p.measurement, p.turbine, p.names, p.values, p.quality = append(p.measurement[:0], measurement...), p.turbine[:0], p.names[:0], p.values[:0], 0
	for {
		key, text, err := d.NextTag()
		if err != nil {
			return err
		}
		if key == nil {
			break
		}
		if bytes.EqualFold(key, []byte("turbine")) {
			p.turbine = append(p.turbine[:0], text...)
		} else if err := p.readQuality(key, text); err != nil {
			return err
		}
	}
	for {
		key, kind, text, err := d.NextFieldBytes()
		if err != nil {
			return err
		}
		if key == nil {
			break
		}
		if err := p.readQuality(key, text); err != nil {
			return err
		}
		p.names = append(p.names, key...)
		v := value{nameEnd: len(p.names), text: kind == lineprotocol.String}
		if !v.text {
			v.number, v.err = number(kind, text)
		}
		p.values = append(p.values, v)
	}
	stamp, err := d.TimeBytes()
	if err != nil {
		return err
	}
	return p.readTime(stamp, sample.Time(unit.Duration()))
}

func (p *point) readTime(stamp []byte, unit sample.Time) error {
	switch {
	case len(stamp) == 0:
		p.time = field.NoTime
	case !bytes.Equal(stamp, p.stamp):
		n, err := strconv.ParseInt(string(stamp), 10, 64)
		if most := math.MaxInt64 / int64(unit); err != nil || n > most || n < -most {
			return fmt.Errorf("%.40q is not a time: check its unit", stamp)
		}
		p.time = sample.Time(n) * unit
	}
	p.stamp = append(p.stamp[:0], stamp...)
	return nil
}

// readQuality does nothing for a key that is not "quality".
func (p *point) readQuality(key, text []byte) error {
	if len(key) != len("quality") || !bytes.EqualFold(key, []byte("quality")) {
		return nil
	}
	var ok bool
	if p.quality, ok = field.ParseQuality(text); !ok {
		return fmt.Errorf("the quality must be good, uncertain, bad or an OPC UA status, not %.80q", text)
	}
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
