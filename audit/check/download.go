package check

import (
	"fmt"
	"math"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/audit/record"
)

const halfWindow = 30 * record.Second

// revision is one download, indexed.
type revision struct {
	*record.Download
	alert   *alert
	isLast  bool
	streams map[api.Stream][]record.Sample
	// The window is later than after, up to and including through.
	after, through record.Time
}

func (r *revision) isComplete() bool { return r.Picture.Alert.State == api.Complete }

// listing returns the entry of the record's missing list that covers part of a stream's span.
func (r *revision) listing(s api.Stream, after, through record.Time) *api.Missing {
	for i := range r.Picture.Missing {
		m := &r.Picture.Missing[i]
		if m.Covers(s) && record.Time(m.After) < through && after < record.Time(m.Through) {
			return m
		}
	}
	return nil
}

func (r *revision) listingAt(s api.Stream, t record.Time) *api.Missing { return r.listing(s, t-1, t) }

// sourceTimes is the set of a stream's samples, by the times at which they were sent.
func (r *revision) sourceTimes(s api.Stream) map[record.Time]bool {
	times := make(map[record.Time]bool, len(r.streams[s]))
	for _, sample := range r.streams[s] {
		times[sample.Source] = true
	}
	return times
}

// revisions returns an alert's downloads that could be read.
func (a *alert) revisions() []*revision {
	var all []*revision
	for _, d := range a.downloads {
		if d.Error != "" {
			continue
		}
		trigger := record.Time(d.Picture.Alert.Time)
		r := &revision{
			Download: d, alert: a, isLast: d.Revision == a.Revision, streams: map[api.Stream][]record.Sample{},
			after: trigger - halfWindow - 1, through: trigger + halfWindow,
		}
		if a.asked != nil {
			r.after, r.through = record.Time(a.asked.Window.After), record.Time(a.asked.Window.Through)
		}
		for _, s := range d.Streams {
			r.streams[s.Name] = s.Samples
		}
		all = append(all, r)
	}
	return all
}

// fault notes a finding about one revision.
func (j *judge) fault(promise int, sort string, r *revision, format string, args ...any) {
	j.blame(promise, sort, r.alert, "revision %d of %d (%s, saved at %s): %s",
		r.Revision, r.alert.Revision, r.Picture.Alert.State, j.clock(record.Time(r.Picture.Alert.Saved)), fmt.Sprintf(format, args...))
}

// dueStreams lists the raw streams that an alert's rule asks for.
func (j *judge) dueStreams(a *alert) []api.Stream {
	if a.asked != nil {
		return a.due
	}
	rule := j.rules[a.Rule]
	streams := j.members(rule, a.Key)
	for _, kind := range append([]string{rule.Gate}, rule.Saves...) {
		streams = append(streams, j.streamsOf(a.Turbine, kind)...)
	}
	return streams
}

// checkDownloads checks every revision of every record (promises 4, 5, 6 and 11).
func (j *judge) checkDownloads() {
	for _, a := range j.recorded() {
		for _, r := range a.revisions() {
			j.result.Downloads++
			j.checkWindow(r)
			for _, s := range r.Streams {
				j.checkNumbers(r, s)
				if s.Name.Step == 0 {
					j.checkValues(r, s)
					j.checkWhoseNumbers(r, s.Name)
				}
			}
			j.checkMissing(r)
			j.checkDerived(r)
			j.checkTrigger(r)
			j.checkEnclosed(r)
		}
	}
}

func (j *judge) checkWindow(r *revision) {
	window := r.Picture.Window
	after, through := record.Time(window.After), record.Time(window.Through)
	if after != r.after || through != r.through {
		j.fault(6, "wrong-window", r, "the window is (%s, %s]", j.clock(after), j.clock(through))
	}
	if r.isLast && r.Picture.Alert.Time != r.alert.Time {
		j.fault(6, "wrong-window", r, "the window is about %s", j.clock(record.Time(r.Picture.Alert.Time)))
	}
}

// checkValues compares a raw stream with what was sent.
func (j *judge) checkValues(r *revision, stream record.Stream) {
	if j.devices[stream.Name.Turbine] != nil {
		return // checkPolledRecord compares those.
	}
	sent := j.sentOn(stream.Name)
	for _, s := range stream.Samples {
		j.result.RawSamples++
		i, found := search(sent, s.Source)
		if !found {
			j.fault(6, "not-sent", r, "%s has the value %v with the source time %s, at which nothing was sent", j.streamName(stream.Name), s.Value, j.clock(s.Source))
			continue
		}
		want := sent[i]
		isRestated := s.Quality&record.Restated != 0
		isSame := math.Float64bits(float64(s.Value)) == math.Float64bits(want.Value) && s.Quality&^record.Restated == want.Quality
		switch {
		case !isSame:
			j.fault(6, "changed-value", r, "%s at %s is %v of quality %d, and was sent as %v of quality %d",
				j.streamName(stream.Name), j.clock(s.Source), s.Value, s.Quality, want.Value, want.Quality)
		case s.Offset != 0 && !isRestated:
			j.fault(6, "offset-without-evidence", r, "%s at %s was moved by %.3f s, and its clock was right; %s",
				j.streamName(stream.Name), j.clock(s.Source), s.Offset.Seconds(), j.journey(want.message))
		}
	}
}

// checkNumbers wants sequence numbers to rise by one, except over a declared gap.
func (j *judge) checkNumbers(r *revision, stream record.Stream) {
	for i := 1; i < len(stream.Samples); i++ {
		a, b := stream.Samples[i-1], stream.Samples[i]
		isNext := b.Incarnation == a.Incarnation && b.Seq == a.Seq+1
		isDeclared := r.listing(stream.Name, a.Time()-1, b.Time()) != nil
		isRestatement := b.Quality&record.Restated != 0 && b.Source == a.Source && b.Seq == a.Seq
		switch {
		case isRestatement:
		case b.Time() <= a.Time():
			j.fault(6, "out-of-order", r, "%s has %s after %s", j.streamName(stream.Name), j.clock(b.Time()), j.clock(a.Time()))
		case !isNext && !isDeclared:
			j.fault(6, "undeclared-jump", r, "%s goes from number %d of incarnation %d at %s to %d of %d at %s",
				j.streamName(stream.Name), a.Seq, a.Incarnation, j.clock(a.Time()), b.Seq, b.Incarnation, j.clock(b.Time()))
		case isNext && j.skipsSent(stream.Name, a.Source, b.Source) && !j.absenceIsHidden(stream.Name.Turbine, j.kindByID[stream.Name.Kind].Name):
			j.fault(6, "renumbered", r, "%s has the numbers %d at %s and %d at %s, with samples sent between them",
				j.streamName(stream.Name), a.Seq, j.clock(a.Time()), b.Seq, j.clock(b.Time()))
		}
	}
}

func (j *judge) skipsSent(s api.Stream, a, b record.Time) bool {
	return b-a > record.Tick && slices.ContainsFunc(within(j.sentOn(s), a, b-1), func(s *sentSample) bool { return len(s.message.Sends) > 0 })
}
