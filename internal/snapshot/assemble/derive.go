package assemble

import (
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Derive recomputes the steps of an alert's rule from its causes, and compares them
// with the farm's seals. It leaves out, and lists, every sample that is not sealed,
// differs from its seal, or needs a sample that the source sent and the sheet lacks.
// It also checks the alert's value. It returns nil if a rule has no steps, and there is nothing to say of that.
//
// read gives a group's encoded runs over at least scope.DerivedFrom. It is called from
// several goroutines at once.
func Derive(scope *Scope, causes *Sheet, read func(Place) ([]byte, error)) (*Derived, error) {
	if !scope.NeedsDeriving(scope.Alert) || scope.Rule.Plan.OnTrends {
		return nil, nil
	}
	d := &deriver{
		Scope: scope, cond: &scope.Rule.Plan.Condition, byRate: causes.ByRate,
		runs: map[sample.Group][]byte{}, holes: map[sample.Group][]*Hole{}, inputs: map[StreamID]*input{},
	}
	for i := range causes.Holes {
		if h := &causes.Holes[i]; h.Test.Spoils(scope.Parts[0].Span) {
			d.holes[h.Place().Group] = append(d.holes[h.Place().Group], h)
		}
	}
	for _, seal := range scope.Alert.Seals {
		d.skips = append(d.skips, seal.Skips...)
	}
	if err := d.readCauses(read); err != nil {
		return nil, err
	}
	a := scope.Alert
	steps := stage.Recompute(d.cond, scope.Catalog, a.Farm, a.Key, scope.Window, a.DataFrom, d.causesOf, d.skips)
	tested := stage.Tested(d.cond, scope.Catalog, a.Farm, a.Key, a.Time, a.DataFrom, d.causesOf, steps)
	for step, streams := range steps {
		d.step(step, streams)
	}
	d.checkValue(tested, causes)
	if len(d.cond.Steps) == 0 && d.out.Value == nil && len(d.out.Missing) == 0 {
		return nil, nil
	}
	return &d.out, nil
}

func (d *deriver) causesOf(g sample.Group) []byte { return d.runs[g] }

type deriver struct {
	*Scope
	cond   *plan.Condition
	runs   map[sample.Group][]byte
	holes  map[sample.Group][]*Hole
	skips  []records.Skip
	byRate bool
	// testedNoMore says that each step so far matches its seal, through the alert's time.
	testedNoMore bool
	inputs       map[StreamID]*input
	out          Derived
}

// input is a stream as a later step reads it.
type input struct {
	id     StreamID
	points []sample.Point // Those that are in the picture.
	lacks  []Missing      // What is left out, apart from the source's own silence.
}

// readCauses decodes several groups at once, because a verdict is waiting for it.
func (d *deriver) readCauses(read func(Place) ([]byte, error)) error {
	const readers = 8
	groups := d.Parts[0].Groups(d.Catalog)
	runs := make([][]byte, len(groups))
	var reads errgroup.Group
	reads.SetLimit(readers)
	for i, g := range groups {
		reads.Go(func() (err error) {
			runs[i], err = read(Place{d.Alert.Farm, g})
			return err
		})
	}
	err := reads.Wait()
	for i, g := range groups {
		d.runs[g] = runs[i]
	}
	return err
}

func (d *deriver) step(step int, streams []stage.Stream) {
	span := stage.Span(d.cond, step, d.Window)
	span.From = max(span.From, d.Alert.DataFrom)
	var seal records.Seal
	if step < len(d.Alert.Seals) {
		seal = d.Alert.Seals[step]
	}
	sealed := sample.Span{From: span.From, To: min(span.To, max(span.From, seal.Through))}

	consumed, lacks := make([][]stage.Input, len(streams)), make([][]Missing, len(streams))
	checkable := !sealed.Empty() && (!seal.Rebuilt || seal.Open)
	var sum uint64
	for i := range streams {
		consumed[i] = stage.Consumed(d.cond, d.Catalog, d.Alert.Farm, step, streams[i].Key)
		if slices.Contains(seal.Unmarked, streams[i].Key.Turbine) {
			continue
		}
		streams[i].Points = within(streams[i].Points, sample.Spans{sealed})
		sum = stage.SumOn(sum, streams[i:i+1])
	}
	hadNoMore := checkable && !seal.Open && sum == seal.Sum
	d.testedNoMore = (step == 0 || d.testedNoMore) && hadNoMore && sealed.To >= d.Alert.Time
	for i := range streams {
		if !slices.Contains(seal.Unmarked, streams[i].Key.Turbine) {
			lacks[i] = d.lacking(step, consumed[i], sealed, hadNoMore)
			checkable = checkable && len(lacks[i]) == 0
		}
	}
	mismatch := checkable && (sum != seal.Sum || seal.Open)

	for i, s := range streams {
		id := StreamID{d.Alert.Farm, step + 1, s.Key}
		missing := lacks[i]
		if mismatch {
			missing = d.differing(seal, sealed)
		}
		if rest := (sample.Span{From: sealed.To, To: span.To}); !rest.Empty() {
			missing = append(missing, d.unsealed(seal, consumed[i], rest))
		}
		if slices.Contains(seal.Unmarked, s.Key.Turbine) {
			missing = []Missing{d.unsealed(seal, consumed[i], span)}
		}
		var gone sample.Spans
		for j := range missing {
			missing[j].StreamID, missing[j].Streams, gone = id, 1, gone.Add(missing[j].Span)
		}
		kept := &input{id, within(s.Points, gone.Holes(span)), missing}
		d.out.Streams = append(d.out.Streams, d.encode(Stream{id, span, true}, kept.points, consumed[i]))
		d.out.Missing, d.inputs[id] = append(d.out.Missing, missing...), kept
	}
}

const (
	causeWords    = "Samples that this step is calculated from are missing. "
	openSealWords = "This step can't be checked yet. Edge machines that have some of its input were out of reach when the farm sealed it."
	resealWords   = "Input has come late, and the farm has not yet sealed this step again."
	awaitedWords  = " The farm may have samples that are listed as missing here, or may have lost some that are here."
)

// differing lists a step that doesn't match its seal. A checksum can't show which side lacks samples, or where.
// A farm that judges late input seals again, and sends that input, in either order.
func (d *deriver) differing(seal records.Seal, sealed sample.Span) []Missing {
	switch {
	case seal.Open:
		return []Missing{{Span: sealed, Reason: records.EdgesAway, Detail: openSealWords, Open: true}}
	case seal.Outdated:
		return []Missing{{Span: sealed, Reason: MarkerMissing, Detail: resealWords, Open: true}}
	}
	missing := Missing{Span: sealed, Reason: SealMismatch, Detail: Words(SealMismatch), Open: checksValue(d.Alert)}
	for _, holes := range d.holes {
		if slices.ContainsFunc(holes, func(h *Hole) bool { return h.Open && h.Reason.IsSilence() && h.Span.From < sealed.To }) {
			missing.Detail, missing.Open = Words(SealMismatch)+awaitedWords, true
		}
	}
	return []Missing{missing}
}

func (d *deriver) unsealed(seal records.Seal, consumed []stage.Input, span sample.Span) Missing {
	if seal.Ended {
		// A step also ends where the samples were lost, if their source never came back.
		for i := range consumed {
			for _, m := range d.input(&consumed[i]).lacks {
				if m.Reason == records.CopiesLost && !m.Span.Clip(span).Empty() {
					return Missing{Span: span, Reason: CauseMissing, Detail: causeWords + m.Detail}
				} else if m.Reason == CauseMissing && m.Span.To >= span.To {
					return Missing{Span: span, Reason: CauseMissing, Detail: m.Detail}
				}
			}
		}
		if d.isUnlisted(span) {
			return Missing{Span: span, Reason: records.NotInCatalogue, Detail: "An import took out a sensor that this step reads, so it calculated nothing more."}
		}
		return Missing{Span: span, Reason: records.SourceSilent, Detail: "A source that this step reads fell silent, so it calculated nothing more."}
	}
	return Missing{Span: span, Reason: MarkerMissing, Detail: Words(MarkerMissing), Open: true}
}

// isUnlisted reports whether the catalogue lacked one of the rule's sensors at the end of a span.
func (d *deriver) isUnlisted(span sample.Span) bool {
	for _, holes := range d.holes {
		if slices.ContainsFunc(holes, func(h *Hole) bool { return h.Reason == records.NotInCatalogue && h.Span.Has(span.To) }) {
			return true
		}
	}
	return false
}

// lacking lists the parts of a span in which a stream's samples need something that is missing.
// What a source lost is no missing cause, if the seal shows that the step had no more than the picture has.
func (d *deriver) lacking(step int, consumed []stage.Input, span sample.Span, hadNoMore bool) []Missing {
	var out []Missing
	var listed sample.Spans
	for i := range consumed {
		reach := d.cond.Reach(step)
		if consumed[i].Role == stage.While {
			reach += (&plan.Condition{While: d.cond.While}).LookBack()
		}
		if consumed[i].Role == stage.Partner {
			reach += d.cond.Steps[step].OtherWindow
		}
		for _, m := range d.input(&consumed[i]).lacks {
			if hadNoMore && m.isSourcesLoss() {
				continue
			}
			m.Span.To += reach
			if m.Reason != CauseMissing {
				m.Reason, m.Detail = CauseMissing, causeWords+m.Detail
			}
			for _, m.Span = range listed.Holes(m.Span.Clip(span)) {
				listed, out = listed.Add(m.Span), append(out, m)
			}
		}
	}
	return out
}

func (d *deriver) input(of *stage.Input) *input {
	id := StreamID{d.Alert.Farm, of.Step + 1, of.Key}
	if in := d.inputs[id]; in != nil {
		return in
	}
	in, group := &input{id: id}, id.Place().Group
	d.inputs[id] = in
	if of.Step != stage.Raw {
		return in
	}
	var unread sample.Spans
	var missing []Missing
	for _, h := range d.holes[group] {
		if h.Unfilled {
			unread = unread.Add(h.Span)
		}
		missing = append(missing, h.Missing)
		if h.Covers(id) && !h.seenByRule() {
			in.lacks = append(in.lacks, h.Missing)
		}
	}
	for _, skip := range d.skips {
		if skip.Group == group {
			unread = unread.Add(skip.Span)
		}
	}
	in.points = within(appendPoints(nil, d.runs[group], id.Key.Sensor-1), unread.Holes(d.Parts[0].Span))
	numbers := newCounter(id, shapeOf(d.Catalog, id.Place()), missing, d.byRate)
	for i := range in.points {
		if p := &in.points[i]; unnumbered(p.Incarnation) {
			p.Seq = numbers.number(*p)
		}
	}
	return in
}

// within keeps, in place, the points that lie in spans.
func within(points []sample.Point, spans sample.Spans) []sample.Point {
	after := func(t sample.Time) int {
		i, _ := slices.BinarySearchFunc(points, t+1, func(p sample.Point, t sample.Time) int { return int(p.Time - t) })
		return i
	}
	if len(spans) == 1 {
		return points[after(spans[0].From):after(max(spans[0].From, spans[0].To))]
	}
	return slices.DeleteFunc(points, func(p sample.Point) bool { return !spans.Covers(sample.Span{From: p.Time - 1, To: p.Time}) })
}

func (d *deriver) encode(stream Stream, points []sample.Point, consumed []stage.Input) DerivedStream {
	inputs := make([]*input, len(consumed))
	for i := range consumed {
		inputs[i] = d.input(&consumed[i])
	}
	w := streamWriter{DerivedStream: DerivedStream{Stream: stream}}
	var ranges []Range
	for _, p := range points {
		ranges = ranges[:0]
		for i, in := range inputs {
			ranges = appendRanges(ranges, in.id, consumed[i].Range(in.points, p.Time))
		}
		w.add(p, ranges)
	}
	return w.DerivedStream
}

// appendRanges appends one range for each run of consecutive sequence numbers.
func appendRanges(ranges []Range, id StreamID, points []sample.Point) []Range {
	if len(points) == 0 {
		return ranges
	}
	first, last := &points[0], &points[len(points)-1]
	if first.Incarnation == last.Incarnation && last.Seq-first.Seq == uint64(len(points)-1) {
		return append(ranges, Range{id, first.Incarnation, first.Seq, last.Seq})
	}
	start := len(ranges)
	for _, p := range points {
		// Incarnations may take turns, so a sample can continue a range that is not the last.
		i := len(ranges) - 1
		for i >= start && ranges[i].Incarnation != p.Incarnation {
			i--
		}
		if i >= start && p.Seq-ranges[i].Last <= 1 {
			ranges[i].Last = p.Seq
		} else {
			ranges = append(ranges, Range{id, p.Incarnation, p.Seq, p.Seq})
		}
	}
	return ranges
}
