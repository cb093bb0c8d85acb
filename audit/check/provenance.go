package check

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/audit/record"
)

// checkWhoseNumbers wants a record to say that numbers are windsnap's exactly where the protocol has none (promise 6).
func (j *judge) checkWhoseNumbers(r *revision, stream api.Stream) {
	isSaid := slices.ContainsFunc(r.Picture.Numbered, func(n api.TurbineKinds) bool {
		return n.Turbine == stream.Turbine && slices.Contains(n.Kinds, stream.Kind)
	})
	if hasNone := j.protocol(stream.Turbine) != record.Batch; isSaid != hasNone {
		j.fault(6, "whose-numbers", r, "that the numbers of %s are windsnap's is %t, and it says %t", j.streamName(stream), hasNone, isSaid)
	}
}

// checkEnclosed wants a complete record to show markers around the whole window of each due stream (promise 11).
func (j *judge) checkEnclosed(r *revision) {
	way := &r.Picture.Provenance
	if !r.isComplete() {
		return
	}
	for _, stream := range j.dueStreams(r.alert) {
		i := slices.IndexFunc(way.Channels, func(c api.Channel) bool { return c.Turbine == stream.Turbine && c.Kind == stream.Kind })
		switch {
		case i < 0 && way.ChannelsOmitted == 0:
			j.fault(11, "not-enclosed", r, "it shows no channel for %s", j.streamName(stream))
		case i >= 0 && reach(way.Channels[i].Markers, r.after) < r.through:
			j.fault(11, "not-enclosed", r, "the markers of %s stop at %s", j.streamName(stream), j.clock(reach(way.Channels[i].Markers, r.after)))
		}
	}
}

// reach returns how far some markers enclose every moment after a time.
func reach(markers []api.Markers, after record.Time) record.Time {
	byStart := func(a, b api.Markers) int { return cmp.Compare(a.After, b.After) }
	for _, m := range slices.SortedFunc(slices.Values(markers), byStart) {
		if record.Time(m.After) <= after {
			after = max(after, record.Time(m.Through))
		}
	}
	return after
}
