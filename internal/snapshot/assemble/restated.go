package assemble

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/sample/column"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const outdatedWords = "A change of this sensor came late, and the farm has not yet sent all that follows from it."

// outdatedHoles finds where a report-on-change sensor with no numbers restates another sample than its last.
// A late change makes the farm send what follows again, in pieces, and until the last has come they disagree.
func outdatedHoles(list []stretch, filled sample.Spans) (holes []Hole) {
	list = slices.DeleteFunc(slices.Clone(list), func(s stretch) bool { return s.Incarnation != sample.Unnumbered })
	for i := 1; i < len(list); i++ {
		last, next := &list[i-1], &list[i]
		seam := sample.Span{From: last.End, To: next.Start}
		if !next.Restated || next.repeats(last) || seam.Len() > RestateWithin || !filled.Covers(seam) {
			continue
		}
		from, to := i-1, i
		if next.sourceOfLast() > last.sourceOfLast() { // The change is missing from what comes before.
			for from > 0 && list[from].repeats(&list[from-1]) && list[from].Start > next.sourceOfLast() {
				from--
			}
		} else {
			for to+1 < len(list) && list[to+1].repeats(&list[to]) {
				to++
			}
		}
		missing := Missing{Span: sample.Span{From: list[from].End, To: list[to].End}, Reason: NotArrived, Detail: outdatedWords, Open: true}
		holes = append(holes, Hole{Missing: missing, Test: Test{After: next.Start - 1, Before: last.End, Since: -sample.Forever}})
	}
	return holes
}

const someDoubtedWords = "The value of one or more of these sensors is not known: a change may have been missed, as one was refused or its gateway's connection was lost."

// doubtedHoles finds the seconds in which a lane's value is not restated, where some sensors' are in doubt.
// A pause so short would otherwise pass for a late restatement. It leaves out those that are listed already.
// A doubt that holds no whole second leaves no trace in any lane, so it is listed for each.
func doubtedHoles(list []stretch, inDoubt sample.Spans, listed []Hole) (holes []Hole) {
	const every = column.RestateEvery
	var known, unknown sample.Spans
	for i := 0; i < len(list) && len(inDoubt) > 0; i++ {
		known = known.Add(sample.Span{From: list[i].Start - 1, To: list[i].End})
	}
	for _, h := range listed {
		known = known.Add(h.Span)
	}
	for _, span := range inDoubt {
		if span.From/every == span.To/every {
			holes = append(holes, Hole{Missing: Missing{Span: span, Reason: records.SourceSilent, Detail: someDoubtedWords}, Test: meets(span)})
		}
		for t := span.From - span.From%every + every; t <= span.To; t += every {
			if !known.Covers(sample.Span{From: t - 1, To: t}) {
				unknown = unknown.Add(span.Clip(sample.Span{From: t - every, To: t}))
			}
		}
	}
	for _, span := range unknown {
		holes = append(holes, Hole{Missing: Missing{Span: span, Reason: records.SourceSilent, Detail: doubtWords}, Test: meets(span)})
	}
	return holes
}

// sourceOfLast is the source time of the stretch's last row. It is exact but for the nudges of joined rows.
func (s *stretch) sourceOfLast() sample.Time { return s.End - s.Offset }

// repeats reports whether s restates the last row of the stretch before it.
func (s *stretch) repeats(before *stretch) bool {
	return s.Restated && sameClock(s.sourceOfLast(), before.sourceOfLast())
}
