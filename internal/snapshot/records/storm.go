package records

import (
	"errors"
	"reflect"

	"github.com/windsnap/windsnap/internal/sample"
)

// StormAbove is how many alerts are not worth gathering into a Storm.
const StormAbove = 16

// Own is all that one rule's alerts usually differ in.
type Own struct {
	Turbine, Sensor     int
	Value               float64
	Time, Raised, Ended sample.Time
}

// Family names the alerts that are likely to differ only in their Own.
type Family struct {
	Rule int
	Kind sample.KindID
}

// Member is a record of one alert.
type Member[T any] interface {
	*T
	Family() Family
	// SwapOwn sets the record's Own, and returns what that was.
	SwapOwn(Own) Own
}

// Storm is a list of records, in which those that are alike are written once. The rest is a column for each
// part of their Own. All but Value have the difference from the record before, so that they compress to almost nothing.
type Storm[T any] struct {
	_                   struct{} `cbor:",toarray"`
	Shared              []T
	Shares              []int // Indexes of Shared.
	Turbine, Sensor     []int
	Value               []float64
	Time, Raised, Ended []sample.Time
}

// Gather makes a Storm of a list.
func Gather[T any, M Member[T]](list []T) *Storm[T] {
	s, latest := &Storm[T]{}, map[Family]int{}
	var last Own
	var rest T
	for i := range list {
		rest = list[i]
		own, family := M(&rest).SwapOwn(Own{}), M(&rest).Family()
		shared, ok := latest[family]
		if !ok || !reflect.DeepEqual(&rest, &s.Shared[shared]) {
			shared = len(s.Shared)
			s.Shared, latest[family] = append(s.Shared, rest), shared
		}
		s.Shares, s.Value = append(s.Shares, shared), append(s.Value, own.Value)
		s.Turbine, s.Sensor = append(s.Turbine, own.Turbine-last.Turbine), append(s.Sensor, own.Sensor-last.Sensor)
		s.Time, s.Raised, s.Ended = append(s.Time, own.Time-last.Time), append(s.Raised, own.Raised-last.Raised), append(s.Ended, own.Ended-last.Ended)
		last = own
	}
	return s
}

var errRagged = errors.New("a storm's columns don't fit together")

// Spread returns the list that a Storm was made of. Records that are alike share their slices.
func Spread[T any, M Member[T]](s *Storm[T]) ([]T, error) {
	for _, length := range []int{len(s.Turbine), len(s.Sensor), len(s.Value), len(s.Time), len(s.Raised), len(s.Ended)} {
		if length != len(s.Shares) {
			return nil, errRagged
		}
	}
	list := make([]T, len(s.Shares))
	var own Own
	for i, shared := range s.Shares {
		if shared < 0 || shared >= len(s.Shared) {
			return nil, errRagged
		}
		own = Own{own.Turbine + s.Turbine[i], own.Sensor + s.Sensor[i], s.Value[i], own.Time + s.Time[i], own.Raised + s.Raised[i], own.Ended + s.Ended[i]}
		list[i] = s.Shared[shared]
		M(&list[i]).SwapOwn(own)
	}
	return list, nil
}

// Family implements Member.
func (a *Alert) Family() Family { return Family{a.Rule, a.Key.Kind} }

// SwapOwn implements Member.
func (a *Alert) SwapOwn(own Own) Own {
	was := Own{a.Key.Turbine, a.Key.Sensor, a.Value, a.Time, a.Raised, a.Cleared}
	a.Key.Turbine, a.Key.Sensor, a.Value, a.Time, a.Raised, a.Cleared = own.Turbine, own.Sensor, own.Value, own.Time, own.Raised, own.Ended
	return was
}

// UnmarshalCBOR gives the message's Storm as its Alerts, and its Round as its Pieces.
func (up *Up) UnmarshalCBOR(data []byte) error {
	type fields Up
	err := decoding.Unmarshal(data, (*fields)(up))
	if round := up.Round; err == nil && round != nil {
		up.Round, up.Pieces, up.Marks, up.Periods = nil, nil, nil, nil
		err = round.spread(up)
	}
	if err != nil || up.Storm == nil {
		return err
	}
	alerts, err := Spread(up.Storm)
	up.Alerts, up.Storm = append(alerts, up.Alerts...), nil
	return err
}
