package opcua

import (
	"errors"
	"math"
	"reflect"
	"time"

	"github.com/gopcua/opcua/ua"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/sample"
)

var errNoNumber = errors.New("its value is not one number, or true or false")

// value is what a server has reported of a node.
type value struct {
	time     sample.Time
	number   float64
	status   sample.Status
	unusable error
	// isUndated says that its source gave it no time.
	isUndated bool
}

// valueOf dates a value by its source or, failing that, by its server, or by when that published it.
func valueOf(data *ua.DataValue, published sample.Time) value {
	v := value{time: timeOf(data.SourceTimestamp, timeOf(data.ServerTimestamp, published)), number: math.NaN(), status: sample.StatusOf(uint32(data.Status))}
	v.isUndated = data.SourceTimestamp.IsZero()
	if data.Value != nil && data.Value.Value() != nil {
		v.number, v.unusable = numberOf(data.Value.Value())
	}
	if v.unusable != nil || math.IsNaN(v.number) || math.IsInf(v.number, 0) {
		v.number, v.status.Quality = math.NaN(), sample.Bad
	}
	return v
}

func numberOf(content any) (float64, error) {
	switch v := reflect.ValueOf(content); {
	case v.CanFloat():
		return v.Float(), nil
	case v.CanInt():
		return field.Exact(v.Int())
	case v.CanUint():
		return field.Exact(v.Uint())
	case v.Kind() != reflect.Bool:
		return 0, errNoNumber
	case v.Bool():
		return 1, nil
	}
	return 0, nil
}

const furthestSecond = 9e9

// timeOf takes a time that may be null. One that no sample.Time can hold stays far enough out to be refused.
func timeOf(t time.Time, otherwise sample.Time) sample.Time {
	switch seconds := t.Unix(); {
	case t.IsZero():
		return otherwise
	case seconds <= 0 || seconds > furthestSecond:
		return sample.Time(min(max(seconds, 1), furthestSecond)) * sample.Second
	}
	return sample.At(t)
}
