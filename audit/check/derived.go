package check

import (
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/audit/record"
)

// output names the stream that an alert's rule tests.
func (j *judge) output(a *alert) api.Stream {
	stream := api.Stream{Farm: 1, Key: a.Key}
	if j.rules[a.Rule].Window != 0 {
		stream.Step = 1
	}
	return stream
}

// checkDerived recomputes each derived sample from the raw ones beside it (promise 5).
func (j *judge) checkDerived(r *revision) {
	output := j.output(r.alert)
	if output.Step == 0 {
		return
	}
	rule := j.rules[r.alert.Rule]
	inputs := j.inputs(r)
	numbers := numbersIn(r)
	for _, s := range r.streams[output] {
		j.result.DerivedSamples++
		for _, consumed := range s.Consumed {
			if !numbers.has(consumed) {
				j.fault(5, "cause-absent", r, "%s at %s consumed %d to %d of %s, which it doesn't have",
					output, j.clock(s.Time()), consumed.First, consumed.Last, j.streamName(consumed.Stream))
			}
		}
		want := rollingMean(inputs, s.Time(), rule.Window)
		isKnown := s.Quality == 0
		switch {
		case isKnown && !isClose(float64(s.Value), want.value):
			j.fault(5, "not-recomputable", r, "%s at %s is %v, and its raw samples give %v", output, j.clock(s.Time()), s.Value, want.value)
		case !isKnown && want.known:
			j.fault(5, "not-recomputable", r, "%s at %s is unknown, and its raw samples give %v", output, j.clock(s.Time()), want.value)
		}
	}
	present := r.sourceTimes(output)
	for t := (r.after/record.Tick + 1) * record.Tick; t <= r.through; t += record.Tick {
		if !present[t] && r.listingAt(output, t) == nil {
			j.unlisted(r, "%s lacks its sample of %s, and no span says so", output, j.clock(t))
			return
		}
	}
}

// inputs returns the downloaded samples that the rule read: all but those that the record says it skipped.
func (j *judge) inputs(r *revision) [][]point {
	var members [][]point
	for _, stream := range j.members(j.rules[r.alert.Rule], r.alert.Key) {
		var points []point
		for _, s := range r.streams[stream] {
			isSkipped := slices.ContainsFunc(r.Picture.Provenance.Skips, func(skip api.Skip) bool {
				isOfStream := skip.Turbine == stream.Turbine && skip.Kind == stream.Kind
				return isOfStream && record.Time(skip.After) < s.Time() && s.Time() <= record.Time(skip.Through)
			})
			if !isSkipped {
				points = append(points, point{s.Time(), float64(s.Value), s.Quality == 0})
			}
		}
		members = append(members, points)
	}
	return members
}

// numbered has a download's unbroken ranges of sequence numbers, by stream.
type numbered map[api.Stream][]api.Range

func numbersIn(r *revision) numbered {
	all := numbered{}
	for _, stream := range r.Streams {
		var ranges []api.Range
		for _, s := range stream.Samples {
			last := len(ranges) - 1
			if last >= 0 && ranges[last].Incarnation == s.Incarnation && ranges[last].Last+1 == s.Seq {
				ranges[last].Last = s.Seq
			} else {
				ranges = append(ranges, api.Range{Incarnation: s.Incarnation, First: s.Seq, Last: s.Seq})
			}
		}
		all[stream.Name] = ranges
	}
	return all
}

func (n numbered) has(want api.Range) bool {
	return slices.ContainsFunc(n[want.Stream], func(have api.Range) bool {
		return have.Incarnation == want.Incarnation && have.First <= want.First && want.Last <= have.Last
	})
}

// checkTrigger wants a complete record to show the alert's value at the alert's time. That of a
// withdrawn alert may have another value there, and must then say which (promise 5).
func (j *judge) checkTrigger(r *revision) {
	shown := r.Picture.Alert
	if !r.isComplete() || r.alert.asked != nil || j.rules[r.alert.Rule].Silent != 0 {
		return
	}
	want := shown.Value
	if recomputed := r.Picture.Provenance.RecomputedValue; recomputed != nil && !r.alert.stands() {
		want = *recomputed
	}
	output := j.output(r.alert)
	i := slices.IndexFunc(r.streams[output], func(s record.Sample) bool { return s.Time() == record.Time(shown.Time) })
	switch {
	case !r.alert.stands() && (i < 0 || r.streams[output][i].Quality != 0):
	case i < 0:
		j.fault(5, "trigger-differs", r, "%s has no sample at the alert's time", j.streamName(output))
	case !isClose(float64(r.streams[output][i].Value), float64(want)):
		j.fault(5, "trigger-differs", r, "it shows the value %v, and %s has %v", want, j.streamName(output), r.streams[output][i].Value)
	}
}
