package dating

import (
	"iter"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// One message may have a resend of a first run beside some of the second. A steady sensor, or one that goes round a cycle,
// doesn't show which of its samples are which. One whose values never recur shows it for all.

// mixture is what such sensors show of the stamps in one message.
type mixture struct {
	fresh  sample.Spans // Some have new values there.
	resent sample.Spans // Some repeat their first run there, and have no second.
}

// addMixtures takes one sensor's samples, the first with each stamp, and the stamps that have had two values.
func (e Echoes) addMixtures(samples []Sample, step sample.Time, firsts map[sample.Time]int, differs map[sample.Time]bool) {
	had := history{samples: samples}
	around := func(first, last sample.Time) sample.Span { return sample.Span{From: first - step/2, To: last + step/2} }
	for start, message := range messages(samples) {
		isFresh := func(s Sample) bool { return differs[s.Stamp] && samples[firsts[s.Stamp]].Says != s.Says }
		if !slices.ContainsFunc(message, isFresh) {
			continue
		}
		isResent := func(s *Sample) bool {
			first, isTwice := firsts[s.Stamp]
			return isTwice && !differs[s.Stamp] && samples[first].Arrived < s.Arrived
		}
		shown := e[message[0].Arrived]
		for from, to := 0, 1; from < len(message); from, to = to, to+1 {
			first := &message[from]
			if isFresh(*first) {
				shown.fresh.Put(around(first.Stamp, first.Stamp))
			}
			if !isResent(first) {
				continue
			}
			for to < len(message) && message[to-1].leadsTo(&message[to], step) && isResent(&message[to]) {
				to++
			}
			to = endOfCopy(samples, start+from, start+to, firsts[first.Stamp], step) - start
			if had.isUnique(message[from:to]) {
				shown.resent.Put(around(first.Stamp, message[to-1].Stamp))
			}
		}
		e[message[0].Arrived] = shown
	}
}

// markResent sets isResent by what the mixtures show. Where a message has one stamp twice, one may be a second run's all the same.
func (e Echoes) markResent(samples []Sample) {
	for _, message := range messages(samples) {
		shown := e[message[0].Arrived]
		counts := map[sample.Time]int{}
		for i := 0; i < len(message) && len(shown.resent) > 0; i++ {
			counts[message[i].Stamp]++
		}
		for i := range message {
			s := &message[i]
			s.isResent = counts[s.Stamp] == 1 && shown.resent.Meets(instant(s.Stamp)) && !shown.fresh.Meets(instant(s.Stamp))
		}
	}
}

// messages ranges over the samples that came together, with the place of the first.
func messages(samples []Sample) iter.Seq2[int, []Sample] {
	return func(yield func(int, []Sample) bool) {
		for from, to := 0, 0; from < len(samples); from = to {
			for to < len(samples) && samples[to].Arrived == samples[from].Arrived {
				to++
			}
			if !yield(from, samples[from:to]) {
				return
			}
		}
	}
}
