package api

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

// How far the times of samples can be trusted.
const (
	AsSent      = "as_sent"      // Their own stamps, from a clock that seemed right within 2 s.
	Measured    = "measured"     // With an offset that their gateway measured, or that an admin set.
	Estimated   = "estimated"    // With an offset that their arrivals gave.
	Unverified  = "unverified"   // They came over 2 s after the times shown, or fit both sides of a clock's step.
	Arrival     = "arrival"      // They had no stamps.
	Stepped     = "stepped"      // Their gateway saw its clock step forward among them, by up to 2 s.
	NotRecorded = "not_recorded" // They were sent or saved by a release before 0.4.0.
)

// Timing is a span in which the times of some of a turbine's sensors have another word than the rest of their snapshot.
type Timing struct {
	Farm    int       `json:"farm"`
	Turbine int       `json:"turbine"`
	Sensors []Sensors `json:"sensors"`
	Span
	Timing string `json:"timing"`
	Detail string `json:"detail"` // In plain words.
	// LagNS, with "unverified", is how long after the times shown they came, at most.
	LagNS int64 `json:"lag_ns,omitempty"`
	// Stall, with "arrival", is a time in which their edge stood still. They may have come at any moment of it.
	Stall *Span `json:"stall,omitempty"`
}

// Covers reports whether the timing is of a stream.
func (t *Timing) Covers(s Stream) bool {
	has := func(run Sensors) bool {
		return run.Kind == s.Kind && run.First <= s.Sensor && s.Sensor < run.First+run.Count
	}
	return s.Step == 0 && s.Farm == t.Farm && s.Turbine == t.Turbine && slices.ContainsFunc(t.Sensors, has)
}

// TimingWords says what a timing means, as the end of a sentence about some samples.
func TimingWords(timing string, lagNS int64) string {
	switch timing {
	case Measured:
		return "have an offset that their gateway measured, or that an admin set"
	case Estimated:
		return "are dated by their arrival, since their clock was wrong, or a change of quality kept the time of its value. Any delay of their gateway makes them late"
	case Unverified:
		lag := time.Duration(math.Ceil(time.Duration(lagNS).Seconds())) * time.Second
		return fmt.Sprintf("came up to %s after the times shown. They were held up, or their clock is wrong", lag)
	case Arrival:
		return "had no times, and are dated when they were read. They may include resends"
	case Stepped:
		return "have times that leap, since their gateway's clock was set forward by up to 2 s"
	case NotRecorded:
		return "come from a release that did not record how far times can be trusted"
	}
	return "have their own times, from a clock that seemed right within 2 s. On MQTT and line protocol, so does one that is fast by as long as its gateway held them"
}

// CheckedByTimingWords is the same for Contents.CheckedByTiming.
const CheckedByTimingWords = "are checked only by timing where no sequence number can show a loss. Where times are irregular, a lost sample could hide"

// TimingsByTurbine returns the timings, with one for each word and stall of a turbine.
func (c *Contents) TimingsByTurbine() (list []Timing) {
	type key struct {
		farm, turbine int
		timing        string
		stall         Span
	}
	places := map[key]int{}
	for _, t := range c.Timings {
		k := key{farm: t.Farm, turbine: t.Turbine, timing: t.Timing}
		if t.Stall != nil {
			k.stall = *t.Stall
		}
		i, ok := places[k]
		if !ok {
			t.Sensors = slices.Clone(t.Sensors)
			places[k], list = len(list), append(list, t)
			continue
		}
		all := &list[i]
		all.Sensors, all.After, all.Through = append(all.Sensors, t.Sensors...), min(all.After, t.After), max(all.Through, t.Through)
		if t.LagNS > all.LagNS {
			all.LagNS, all.Detail = t.LagNS, t.Detail
		}
	}
	return list
}

// KindNames names the kinds of some of the snapshot's sensors, or the first few.
func (c *Contents) KindNames(sensors []Sensors) string {
	const most = 8
	var names []string
	for _, kind := range c.Kinds {
		if slices.ContainsFunc(sensors, func(s Sensors) bool { return s.Kind == int(kind.ID) }) {
			names = append(names, kind.Name)
		}
	}
	if len(names) > most {
		names = append(names[:most], "and others")
	}
	return strings.Join(names, ", ")
}
