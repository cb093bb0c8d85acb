package assemble

import (
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// sensorRange is some adjacent sensors.
type sensorRange struct{ first, count int }

func (r sensorRange) has(sensor int) bool { return r.first <= sensor && sensor < r.first+r.count }

// named is what a track's notes say of single sensors.
type named struct {
	// silent is where the last piece has noted a silence.
	silent map[sensorRange]sample.Spans
	// steps are from one sample to the next, across the end of a piece.
	steps map[sensorRange][]sample.Span
	// skips are where numbers jump across the end of a piece.
	skips map[sensorRange]sample.Spans
}

// add reports false for a note that names no sensors.
func (n *named) add(note records.Gap) bool {
	first, count, reason, ok := note.Sensors()
	if !ok {
		return false
	}
	if n.silent == nil {
		n.silent, n.steps = map[sensorRange]sample.Spans{}, map[sensorRange][]sample.Span{}
		n.skips = map[sensorRange]sample.Spans{}
	}
	switch sensors := (sensorRange{first, count}); reason {
	case records.Silent:
		n.silent[sensors] = n.silent[sensors].Add(note.Unknown.Span)
	case records.Skipped:
		n.skips[sensors] = n.skips[sensors].Add(note.Unknown.Span)
	case records.Neighbours:
		n.steps[sensors] = append(n.steps[sensors], note.Unknown.Span)
	}
	return true
}

// forget ends the silences in some spans, which have come again.
func (n *named) forget(again sample.Spans) {
	for sensors, spans := range n.silent {
		n.silent[sensors] = spans.Minus(again)
	}
}

func (n *named) hasSilence(span sample.Span) bool {
	for _, spans := range n.silent {
		if spans.Meets(span) {
			return true
		}
	}
	return false
}

// split gives lanes of their own to the sensors that notes name, among so many.
func (n *named) split(list *lanes, sensors int) {
	for _, r := range slices.AppendSeq(slices.AppendSeq(slices.Collect(maps.Keys(n.silent)), maps.Keys(n.steps)), maps.Keys(n.skips)) {
		list.split(min(r.first, sensors))
		list.split(min(r.first+r.count, sensors))
	}
}

// of returns what the notes say of one sensor.
func (n *named) of(sensor int) (silent sample.Spans, steps []sample.Span) {
	for sensors, spans := range n.silent {
		if sensors.has(sensor) {
			silent = silent.Union(spans)
		}
	}
	for sensors, spans := range n.steps {
		if sensors.has(sensor) {
			steps = append(steps, spans...)
		}
	}
	return silent, steps
}

const skippedWords = "The sensor's sequence numbers jump across this time, so it has lost samples in it or just beside it."

// skippedHoles lists a sensor's noted skips, unless the samples that are here show them, or fill them.
func (n *named) skippedHoles(sensor int, list []stretch, listed []Hole) (holes []Hole) {
	var skips sample.Spans
	for sensors, spans := range n.skips {
		if sensors.has(sensor) {
			skips = skips.Union(spans)
		}
	}
	for _, span := range skips {
		hasSample := slices.ContainsFunc(list, func(s stretch) bool { return s.End > span.From && s.Start <= span.To })
		isListed := slices.ContainsFunc(listed, func(h Hole) bool { return !h.Span.Clip(span).Empty() })
		if !hasSample && !isListed {
			holes = append(holes, Hole{Missing: Missing{Span: span, Reason: SequenceGap, Detail: skippedWords}, Test: meets(span)})
		}
	}
	return holes
}

const unknownWords = "The sensor's value is not known: it had not been reported, or a change may have been missed."

// unknownHoles lists where the farm has noted that a report-on-change sensor has no value, unless that is listed already.
func unknownHoles(noted sample.Spans, listed []Hole) (holes []Hole) {
	for _, h := range listed {
		noted = noted.Minus(sample.Spans{h.Span})
	}
	for _, span := range noted {
		holes = append(holes, Hole{Missing: Missing{Span: span, Reason: records.SourceSilent, Detail: unknownWords}, Test: meets(span)})
	}
	return holes
}
