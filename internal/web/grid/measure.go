package grid

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	// These are shares of a stream's level.
	dipsAt, recoversAt, stopsAt = 0.9, 0.92, 0.05
	// A turbine has tripped if its power stays down for tripTime.
	tripTime = 10 * sample.Second
	// What happens within nearTime of an event is part of it.
	nearTime = 5 * sample.Second
	// Samples over briefDip apart miss a fault that is cleared quickly, and those over longDip apart nearly all.
	briefDip, longDip = 150 * sample.Millisecond, 1500 * sample.Millisecond
)

// reading is a phase's voltage from some time on. Its share of the level is NaN if it is not known.
type reading struct {
	time         sample.Time
	phase        int
	value, share float64
}

// readingsOf also reports whether the phases are known throughout a span.
func readingsOf(out *row, phases []signal, span sample.Span) (readings []reading, isWhole bool) {
	isWhole = len(phases) > 0
	for i, all := range phases {
		level, isSure := levelOf(all.without(func(v float64) bool { return v < 0 }), out.event)
		if level == 0 {
			isWhole = false
			continue
		}
		phase := all.without(func(v float64) bool { return v < -stopsAt*level })
		if len(phase.stretches) < len(all.stretches) {
			out.note("Its voltage has readings far below zero, which are left out.")
		}
		if !isSure {
			out.note("Its usual voltage is not known, so a long dip may not show.")
		}
		if phase.interval > briefDip {
			out.note("Its voltage has a sample only each %.2g s, so a shorter dip may not show.", phase.interval.Seconds())
		}
		isWhole = isWhole && isSure && phase.interval <= longDip && phase.known.Covers(span)
		phase = phase.bridged(briefDip, func(v float64) bool { return v < dipsAt*level })
		for n, s := range phase.stretches {
			readings = append(readings, reading{s.from, i, s.value, max(0, s.value/level)})
			if n+1 == len(phase.stretches) || phase.stretches[n+1].from > s.to {
				readings = append(readings, reading{s.to, i, 0, math.NaN()})
			}
		}
	}
	slices.SortStableFunc(readings, func(a, b reading) int { return cmp.Compare(a.time, b.time) })
	return readings, isWhole
}

// dipsOf returns each time in which some phase is known to be low. Two with no recovery seen between them count as one.
func dipsOf(readings []reading, phases []signal) (dips []api.GridDip, count int) {
	isLow, isKnown := make([]bool, len(phases)), make([]bool, len(phases))
	wasLow, wasNormal, hasRecovered := false, false, true
	for len(readings) > 0 {
		now, lowest := readings[0].time, reading{share: 1}
		for ; len(readings) > 0 && readings[0].time == now; readings = readings[1:] {
			r := readings[0]
			isLow[r.phase] = r.share < dipsAt || isLow[r.phase] && r.share < recoversAt
			if isKnown[r.phase] = !math.IsNaN(r.share); r.share < lowest.share {
				lowest = r
			}
		}
		low, known := slices.Contains(isLow, true), !slices.Contains(isKnown, false)
		normal := known && !low
		if low && !wasLow {
			dips = append(dips, api.GridDip{From: api.Time(now), Percent: 100, BeganUnseen: !wasNormal})
			if hasRecovered {
				count++
			}
		}
		if low || wasLow {
			d := &dips[len(dips)-1]
			d.Seconds = secondsIn(now - sample.Time(d.From))
			if d.Unfinished = d.Unfinished || d.BeganUnseen || !known; 100*lowest.share < d.Percent {
				d.Lowest, d.Unit, d.Percent = lowest.value, phases[lowest.phase].unit, 100*lowest.share
			}
		}
		wasLow, wasNormal, hasRecovered = low, normal, normal || hasRecovered && !low
	}
	return dips, count
}

// findDips says that there was none only if every phase is known throughout a span.
func findDips(out *row, phases []signal, span sample.Span) {
	phases = slices.DeleteFunc(phases, isWaveform)
	readings, isWhole := readingsOf(out, phases, span)
	dips, count := dipsOf(readings, phases)
	if out.HasVoltage, out.Dips, out.AtLeast = isWhole || count > 0, count, !isWhole && count > 0; count == 0 {
		return
	}
	began := func(d api.GridDip) float64 { return (sample.Time(d.From) - out.event).Seconds() }
	away := func(d api.GridDip) float64 { return max(nearTime.Seconds(), began(d), -began(d)-d.Seconds) }
	byDepth := func(a, b api.GridDip) int { return cmp.Compare(a.Percent, b.Percent) }
	out.Deepest = new(slices.MinFunc(dips, func(a, b api.GridDip) int { return cmp.Or(cmp.Compare(away(a), away(b)), byDepth(a, b)) }))
	if other := slices.MinFunc(dips, byDepth); other.Percent < out.Deepest.Percent {
		out.note("It has a deeper dip, to %.0f%%, at %+.2f s.", other.Percent, began(other))
	}
}

// findTrip calls nothing a ride through, or a stop that ended, unless the power is known from the event to the end of a span, and for long enough to have shown a trip.
func findTrip(out *row, power signal, span sample.Span) {
	first, last := out.event, out.event
	if d := out.Deepest; d != nil {
		first, last = min(first, sample.Time(d.From)), max(last, sample.Time(d.From))
	}
	level, ok := power.median(0, first)
	if !ok {
		return
	}
	latest, _ := power.median(first-nearTime, first)
	if level = max(level, latest); level <= power.idle {
		if power.known.Covers(sample.Span{From: first - levelTime, To: first}) {
			out.Outcome = api.NotProducing
		}
		return
	}
	isSlow := power.interval > longDip
	if isSlow {
		out.note("Its power has a sample only each %.2g s, so a trip may show that much late, and a shorter stop not at all.", power.interval.Seconds())
	}
	// up is the last sample with power. seen is how far the last value is known to have stood.
	var down, up, end, seen sample.Time
	var mayHideTrip bool
	var stops int
	defer func() { noteStops(out, stops) }()
	for _, s := range power.bridged(briefDip, func(v float64) bool { return v <= stopsAt*level }).stretches {
		isUp := s.value > stopsAt*level
		if down != 0 && end > first && (isUp || s.from > end) {
			if stops++; out.Stop == nil || secondsIn(seen-down) > out.Stop.Seconds {
				isWhole := !isSlow && s.from == end && power.known.Covers(instant(down-sample.Millisecond))
				out.Stop = &api.GridStop{From: api.Time(down), Seconds: secondsIn(seen - down), AtLeast: !isWhole}
			}
		}
		if seen = s.to; isSlow {
			seen, mayHideTrip = s.from, mayHideTrip || up != 0 && s.from >= first && s.from-up > tripTime
		}
		if isUp {
			down, up = 0, s.from
		} else if down == 0 || s.from > end {
			down = s.from
		}
		switch end = s.to; {
		case down == 0 || seen <= first:
		case down < first-nearTime:
			out.Outcome = api.NotProducing
			return
		case seen-down >= tripTime:
			if out.Outcome, out.TrippedAt = api.Tripped, api.Time(down); !power.known.Covers(instant(down - sample.Millisecond)) {
				out.note("It may have tripped earlier.")
			}
			return
		}
	}
	if down == 0 && !mayHideTrip && power.known.Covers(sample.Span{From: first - levelTime, To: max(span.To, last+tripTime)}) {
		if out.Outcome = api.RodeThrough; stops > 0 {
			out.Outcome = api.Resumed
		}
	}
}

// noteStops tells of the stops that a row's outcome doesn't.
func noteStops(out *row, stops int) {
	switch stop := out.Stop; {
	case stops == 0:
	case out.Outcome != api.Resumed:
		out.note("It had no power for %s from %+.2f s.", lengthOf(stop), (sample.Time(stop.From) - out.event).Seconds())
	case stops > 1:
		out.note("It lost power %d times, and that is the longest.", stops)
	}
}

func lengthOf(stop *api.GridStop) string {
	length := fmt.Sprintf("%.1f s", stop.Seconds)
	switch {
	case stop.Seconds == 0:
		return "one sample"
	case stop.Seconds < 1:
		length = fmt.Sprintf("%.2g s", stop.Seconds)
	}
	if stop.AtLeast {
		return "at least " + length
	}
	return length
}

func secondsIn(t sample.Time) float64 {
	return float64(time.Duration(t).Round(time.Microsecond)) / float64(time.Second)
}
