package sim

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
)

// Type says what an Event does.
type Type string

// Anomalies change values. Sensor noise stays on top of them.
const (
	// Overheat takes the gearbox's bearing and oil temps to Value (115) over 3 s, holds
	// them until For (20 s) has passed, and lets them fall back over 3 s.
	Overheat Type = "overheat"
	// Spike sets the first sample of Kind at or after At to Value.
	Spike Type = "spike"
	// Step holds Kind at Value for For (for ever).
	Step Type = "step"
	// Flap holds Kind at Value for the first half of every Period (2 s), for For (for ever).
	Flap Type = "flap"
	// GridFault takes grid voltages, converter module voltages and power to Value (0.4)
	// of normal, each for For (2 s). Every sensor's first low sample is within 300 ms of At.
	GridFault Type = "grid-fault"
)

// Source faults change what is sent, and when.
const (
	// Reboot sends nothing for For (5 s), then numbers from 0 in a new incarnation.
	Reboot Type = "reboot"
	// Gap loses the samples of Kind (all kinds) for For (1 s). The gateway keeps sending,
	// and skips their sequence numbers.
	Gap Type = "gap"
	// Silence sends nothing for For (20 s). Those samples are lost, and their numbers skipped.
	Silence Type = "silence"
	// Outage cuts the gateway off for For (2 minutes). Then it replays everything.
	Outage Type = "outage"
	// Death sends nothing from At on.
	Death Type = "death"
	// Clock sets the source's clock Value seconds ahead of true time, from At on.
	Clock Type = "clock"
)

const (
	overheatRamp = 3 * sample.Second
	faultSpread  = 200 * sample.Millisecond // A 10 Hz sensor may take 100 ms more to show it.
	endless      = sample.Forever / 2
)

var defaults = map[Type]Event{
	Overheat: {For: 20 * sample.Second, Value: 115}, GridFault: {For: 2 * sample.Second, Value: 0.4},
	Spike: {}, Step: {For: endless}, Flap: {For: endless, Period: 2 * sample.Second},
	Reboot: {For: 5 * sample.Second}, Gap: {For: sample.Second}, Silence: {For: 20 * sample.Second},
	Outage: {For: 2 * sample.Minute}, Death: {For: endless}, Clock: {},
}

// Event is one line of a script. It acts from At, up to but not including At+For.
// A field left at zero takes the default that its Type gives in brackets.
type Event struct {
	Type    Type        `json:"type"`
	Farm    int         `json:"farm"`
	Turbine int         `json:"turbine,omitempty"` // Zero for every turbine of the farm.
	Kind    string      `json:"kind,omitempty"`    // As the catalogue names it.
	Sensor  int         `json:"sensor,omitempty"`  // From 1. Zero for all of the kind.
	At      sample.Time `json:"-"`
	For     sample.Time `json:"-"`
	Period  sample.Time `json:"-"`
	Value   float64     `json:"value,omitempty"`
	// LiveFirst has field gateways, after an Outage, send what they kept only while no live sample waits.
	LiveFirst bool `json:"live_first,omitempty"`
}

// complete checks an event and fills in its defaults.
func (e Event) complete(cat *catalog.Catalog) (Event, error) {
	d, ok := defaults[e.Type]
	farm := cat.Farm(e.Farm)
	kind := slices.IndexFunc(cat.Kinds, func(k catalog.Kind) bool { return k.Name == e.Kind })
	switch {
	case !ok:
		return e, errors.New("there is no such type of event")
	case farm == nil:
		return e, fmt.Errorf("there is no farm %d", e.Farm)
	case e.Turbine != 0 && farm.Turbine(e.Turbine) == nil:
		return e, fmt.Errorf("farm %d has no turbine %d", e.Farm, e.Turbine)
	case kind < 0 && (e.Kind != "" || e.Type == Spike || e.Type == Step || e.Type == Flap):
		return e, fmt.Errorf("there is no kind of sensor called %q", e.Kind)
	case e.Sensor < 0 || kind >= 0 && e.Sensor > cat.Kinds[kind].Count:
		return e, fmt.Errorf("there is no %s %d", e.Kind, e.Sensor)
	case e.LiveFirst && e.Type != Outage:
		return e, errors.New("only an outage has live_first")
	case e.At < 0 || e.At > endless || e.For < 0 || e.For > endless || e.Period < 0:
		return e, errors.New("a time is out of range")
	}
	e.For, e.Period, e.Value = cmp.Or(e.For, d.For), cmp.Or(e.Period, d.Period), cmp.Or(e.Value, d.Value)
	return e, nil
}

func compareEvents(a, b Event) int {
	return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Type, b.Type), cmp.Compare(a.Value, b.Value),
		cmp.Compare(a.For, b.For), cmp.Compare(a.Period, b.Period))
}

// span is the instants from At, up to but not including At+For.
func (e *Event) span() sample.Span { return sample.Span{From: e.At - 1, To: e.At + e.For - 1} }

// reach holds every sample that an anomaly changes, among samples a step apart.
func (e *Event) reach(step sample.Time) sample.Span {
	s := e.span()
	switch e.Type {
	case Overheat:
		s.To += overheatRamp
	case GridFault:
		s.To += faultSpread
	case Spike:
		s.To = s.From + step
	}
	return s
}

// bends reports whether the event changes the values of a kind.
func (e *Event) bends(kind string) bool {
	switch e.Type {
	case Overheat:
		return kind == "gearbox bearing temp" || kind == "gearbox oil temp"
	case GridFault:
		return kind == "grid voltage" || kind == "converter module voltage" || kind == "power"
	case Spike, Step, Flap:
		return kind == e.Kind
	}
	return false
}

// bend returns a sensor's value, before noise, under an anomaly.
func (e *Event) bend(v float64, sensor int, own uint64, at, step sample.Time) float64 {
	if !e.reach(step).Has(at) || e.Sensor != 0 && e.Sensor != sensor+1 {
		return v
	}
	since := at - e.At
	switch e.Type {
	case Overheat:
		share := float64(min(since, overheatRamp, e.For+overheatRamp-since)) / float64(overheatRamp)
		return v + (e.Value-v)*share
	case GridFault:
		if onset := sample.Time(derive(own, saltOnset) % uint64(faultSpread)); since < onset || since >= onset+e.For {
			return v
		}
		return v * e.Value
	case Flap:
		if since%e.Period >= e.Period/2 {
			return v
		}
	}
	return e.Value
}

// ReadScript calls add for each line of a script. Blank lines and # comments are skipped.
func ReadScript(r io.Reader, add func(Event) error) error {
	lines := bufio.NewScanner(r)
	for n := 1; lines.Scan(); n++ {
		line := bytes.TrimSpace(bytes.TrimPrefix(lines.Bytes(), []byte("\ufeff")))
		if len(line) == 0 || line[0] == '#' {
			continue
		}
		var e Event
		err := json.Unmarshal(line, &e)
		if err == nil {
			err = add(e)
		}
		if err != nil {
			return fmt.Errorf("script line %d: %w", n, err)
		}
	}
	return lines.Err()
}

type eventFields Event

// eventJSON writes times as people do: "2027-01-05T12:00:00.25Z" and "1m30s".
type eventJSON struct {
	eventFields
	At     time.Time `json:"at,omitzero"`
	For    string    `json:"for,omitempty"`
	Period string    `json:"period,omitempty"`
}

// MarshalJSON writes one line of a script.
func (e Event) MarshalJSON() ([]byte, error) {
	j := eventJSON{eventFields: eventFields(e)}
	if e.At != 0 {
		j.At = e.At.UTC()
	}
	if e.For != 0 {
		j.For = time.Duration(e.For).String()
	}
	if e.Period != 0 {
		j.Period = time.Duration(e.Period).String()
	}
	return json.Marshal(j)
}

// UnmarshalJSON reads one line of a script.
func (e *Event) UnmarshalJSON(data []byte) error {
	var j eventJSON
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&j); err != nil {
		return err
	}
	length, err1 := time.ParseDuration(cmp.Or(j.For, "0"))
	period, err2 := time.ParseDuration(cmp.Or(j.Period, "0"))
	*e = Event(j.eventFields)
	e.For, e.Period = sample.Time(length), sample.Time(period)
	if !j.At.IsZero() {
		e.At = sample.At(j.At)
	}
	return errors.Join(err1, err2)
}
