package mqtt

import (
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
	values        []namedValue
	listed        bool    // It has an object of values, which may be empty.
	batch, items  scanner // Telegraf's and Kepware's arrays, unread.
}

type namedValue struct {
	name []byte
	scalar
	loose bool // It stood among the record's own keys.
}

func (r *record) read(in *scanner, now sample.Time) error {
	return in.members(func(key []byte) error {
		switch {
		case in.peek() == '{' && (string(key) == "values" || string(key) == "fields"):
			r.listed = true
			return r.readValues(in)
		case in.peek() == '{' && string(key) == "tags":
			return r.readTags(in)
		}
		v, err := in.value()
		if err != nil {
			return err
		}
		return r.takeMember(key, v, now)
	})
}

func (r *record) takeMember(key []byte, v scalar, now sample.Time) (err error) {
	switch word := strings.ToLower(string(key)); {
	case word == "time" || word == "timestamp" || word == "ts":
		r.Time, err = parseTime(v, now)
	case word == "quality":
		r.Quality, err = field.ParseQuality(v.text)
	case word == "turbine":
		r.turbine, err = v.unescaped()
	case word == "name" && v.kind == jsonparser.String:
		r.name, err = v.unescaped()
	case word == "replayed" && v.kind == jsonparser.Boolean:
		if v.text[0] == 't' {
			r.Mode = field.Replayed
		}
	case word == "metrics" && v.kind == jsonparser.Array:
		r.batch = v.text
	case word == "values" && v.kind == jsonparser.Array:
		r.items = v.text
	case word == singleValue:
		err = r.hold(namedValue{[]byte(singleValue), v, true})
	default:
		err = r.hold(namedValue{key, v, true})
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

func (r *record) readValues(in *scanner) error {
	return in.members(func(key []byte) error {
		v, err := in.value()
		switch {
		case err != nil:
		case field.IsKey(key, "quality"):
			r.Quality, err = field.ParseQuality(v.text)
		default:
			err = r.hold(namedValue{name: key, scalar: v})
		}
		return err
	})
}

// readTags reads the tags that line protocol does.
func (r *record) readTags(in *scanner) error {
	return in.members(func(key []byte) error {
		v, err := in.value()
		switch {
		case err != nil:
		case field.IsKey(key, "turbine"):
			r.turbine, err = v.unescaped()
		case field.IsKey(key, "id"):
			r.node, err = v.unescaped()
		case field.IsKey(key, "quality"):
			r.Quality, err = field.ParseQuality(v.text)
		}
		return err
	})
}

// parseTime reads RFC 3339, or a number since 1970 with a fraction or without. A number is in
// milliseconds, unless another unit puts it within a year of now. No two units can.
func parseTime(v scalar, now sample.Time) (sample.Time, error) {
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
	return 0, fmt.Errorf("the time must be milliseconds since 1970, or such as 2027-01-05T12:00:00.25Z with its zone, not %.40q", text)
}

func recentTime(number string, now sample.Time) (sample.Time, bool) {
	const year = 365 * 24 * sample.Hour
	for _, unit := range [...]string{"ms", "s", "us", "ns"} {
		d, err := time.ParseDuration(number + unit)
		if t := sample.Time(d); err == nil && t > now-year && t < now+year {
			return t, true
		}
	}
	return 0, false
}

var clockTime = regexp.MustCompile(`(^|[ T])\d\d?:\d\d:\d\d([^:]|$)`)

func looksLikeTime(v scalar, now sample.Time) bool {
	const shortest = len("1799150400")
	if len(v.text) < shortest {
		return false
	}
	_, recent := recentTime(string(v.text), now)
	return recent || v.kind == jsonparser.String && clockTime.Match(v.text)
}
