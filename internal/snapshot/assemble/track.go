package assemble

import (
	"cmp"
	"maps"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Track is the summaries of one group's pieces, added up. The zero Track has none.
// It belongs to one goroutine at a time.
type Track struct {
	filled   sample.Spans
	replaced []Replacement // Without their Place.
	gaps     []records.Gap // They don't overlap one another or filled.
	lanes    lanes
	// wholes is the pieces with no gap that count in full.
	wholes []whole
	// lost is, by sensor, when the farm had lost its last value.
	lost map[int]sample.Spans
	// notes say why some sensors have no samples, where others have.
	notes []records.Gap
	named named
	// sparse is where the last piece, of a release before 0.4.0, has noted that some sensors are silent.
	sparse sample.Spans
	// paused is the same, with the silences that no late sample elsewhere can close.
	paused sample.Spans
	// periods has the times of each declared period, if an import has changed the group's.
	periods map[sample.Time]sample.Spans
	// counts has, for each count that an import has raised or set by retiring sensors, the times at which the set had no more.
	counts map[int]sample.Spans
	// doubted is where a piece has taken back what was restated, and inDoubt where one has for only some sensors.
	doubted, inDoubt sample.Spans
	caveats          caveats

	// flaws caches what check found, for one idea of the group's sensors.
	flaws   []Hole
	checked shape
}

// outranks reports whether g stands when another is said of the same span.
func outranks(g, other *records.Gap) bool {
	switch {
	case isDamage(*g) || isDamage(*other): // The span was filled, so nothing that the farm says of it counts.
		return isDamage(*g)
	case g.Said != other.Said:
		return g.Said.Compare(other.Said) > 0
	}
	return other.Open && !g.Open // Release 0.1.0 stored no turns. Its farms never opened a final gap again.
}

// shape is what the catalogue expects of a group.
type shape struct {
	sensors  int
	period   sample.Time
	onChange bool
}

// LoadTrack adds up the pieces of a group that meet a span.
func LoadTrack(source Source, place Place, span sample.Span) (*Track, error) {
	summaries, err := source.Summaries(place, span)
	if err != nil {
		return nil, err
	}
	t := &Track{}
	if !slices.ContainsFunc(summaries, func(s *Summary) bool { return !t.Add(s) }) {
		return t, nil
	}
	pieces, err := source.Pieces(place, span)
	if err != nil {
		return nil, err
	}
	return settledTrack(pieces, summaries), nil
}

// settledTrack adds up pieces of which some overlap. For the others, their summaries will do.
func settledTrack(pieces []records.Piece, summaries []*Summary) *Track {
	var once, twice sample.Spans
	for i := range pieces {
		twice = twice.Union(once.Clip(pieces[i].Span))
		once.Put(pieces[i].Span)
	}
	all, apart := make([]decoded, len(pieces)), map[int]bool{}
	for i := range pieces {
		if p := &pieces[i]; i < len(summaries) && summaries[i].Span == p.Span && !isDamaged(p) && !twice.Meets(p.Span) {
			all[i], apart[i] = decoded{Piece: p}, true
			continue
		}
		runs, _ := salvage(&pieces[i]) // The track lists an unreadable piece as a gap.
		all[i] = decoded{&pieces[i], runs}
	}
	t := &Track{}
	shares := map[*decoded]sample.Spans{}
	for _, c := range settle(all) {
		if isDamaged(c.piece.Piece) {
			continue
		}
		shares[c.piece] = shares[c.piece].Add(c.span)
		if c.replaces {
			t.replaced = append(t.replaced, Replacement{Span: c.span, Edition: c.piece.Mark.Edition})
		}
	}
	for i := range all {
		p := &all[i]
		if apart[i] {
			t.add(summaries[i], shares[p])
		} else {
			t.add(summarize(p.Piece, p.runs, shares[p]), shares[p])
		}
	}
	return t
}

// Add takes in one more piece. It refuses one that repeats some of the track's samples and
// may add or change others, which only LoadTrack can tell apart.
func (t *Track) Add(s *Summary) bool {
	piece := records.Piece{Span: s.Span, Gaps: s.Gaps, Mark: s.Mark}
	all := held(&piece)
	fresh := all.Minus(t.filled)
	switch {
	case isDamaged(&piece) || t.Damaged():
		return false
	case slices.ContainsFunc(piece.Doubted(), t.filled.Meets) || slices.ContainsFunc(all, t.doubted.Meets):
		return false
	case fresh.Len() == all.Len():
		t.add(s, fresh)
	case len(fresh) == 0 && !s.Mark.Given():
		t.add(&Summary{Span: s.Span, Gaps: s.Gaps}, nil)
	case slices.Contains(t.wholes, wholeOf(&piece)):
		t.add(&Summary{Span: s.Span, Gaps: s.Gaps, Mark: s.Mark}, nil)
	default:
		return false
	}
	return true
}

func (t *Track) add(s *Summary, fresh sample.Spans) {
	if w := wholeOf(&records.Piece{Span: s.Span, Gaps: s.Gaps, Mark: s.Mark}); w != (whole{}) && fresh.Covers(s.Span) {
		t.wholes = append(t.wholes, w)
	}
	t.checked = shape{}
	t.filled = t.filled.Union(fresh)
	t.gaps = records.CutGaps(t.gaps, fresh)
	t.caveats.add(s, fresh)
	if len(t.paused)+len(t.named.silent) > 0 {
		again := (&records.Piece{Span: s.Span, Gaps: s.Gaps}).Filled()
		t.sparse, t.paused = t.sparse.Minus(again), t.paused.Minus(again)
		t.named.forget(again)
	}
	for _, g := range s.Gaps {
		if g.Caveat != nil {
			continue
		}
		if g.IsNote() {
			t.addNote(g)
			continue
		}
		if g.Doubted {
			t.doubted = t.doubted.Add(g.Span)
		}
		if u := g.Unknown; u != nil {
			if t.lost == nil {
				t.lost = map[int]sample.Spans{}
			}
			t.lost[u.Sensor] = t.lost[u.Sensor].Add(u.Span)
			continue
		}
		spans := t.filled.Holes(g.Span.Clip(s.Span))
		for _, old := range t.gaps {
			if outranks(&old, &g) {
				spans = spans.Minus(sample.Spans{old.Span})
			}
		}
		t.gaps = records.CutGaps(t.gaps, spans)
		for _, span := range spans {
			g.Span = span
			t.gaps = addGap(t.gaps, g)
		}
	}
	for _, l := range s.Lanes {
		t.lanes.add(l)
	}
}

func (t *Track) addNote(note records.Gap) {
	if t.named.add(note) {
		return
	}
	if period, ok := note.Period(); ok {
		if t.periods == nil {
			t.periods = map[sample.Time]sample.Spans{}
		}
		t.periods[period] = t.periods[period].Add(note.Unknown.Span)
		return
	}
	if count, ok := note.Count(); ok {
		if t.counts == nil {
			t.counts = map[int]sample.Spans{}
		}
		t.counts[count] = t.counts[count].Add(note.Unknown.Span)
		return
	}
	switch note.Reason {
	case records.Moved:
	case records.Sparse:
		t.sparse = t.sparse.Add(note.Unknown.Span)
		t.paused = t.paused.Add(note.Unknown.Span)
	case records.Paused:
		t.paused = t.paused.Add(note.Unknown.Span)
	case records.InDoubt:
		t.inDoubt = t.inDoubt.Add(note.Unknown.Span)
	default:
		t.notes = append(t.notes, note)
	}
}

// addGap joins a gap to those that it touches and that say the same.
func addGap(gaps []records.Gap, g records.Gap) []records.Gap {
	gaps = slices.DeleteFunc(gaps, func(old records.Gap) bool {
		same := old.Said == g.Said && old.Reason == g.Reason && old.Detail == g.Detail && old.Open == g.Open &&
			(old.Span.To == g.Span.From || old.Span.From == g.Span.To)
		if same {
			g.Span = g.Span.Hull(old.Span)
		}
		return same
	})
	return append(gaps, g)
}

// Empty reports whether the track has no pieces.
func (t *Track) Empty() bool { return len(t.filled)+len(t.gaps) == 0 }

// Damaged reports whether the track has a gap for a piece that its source could not read.
func (t *Track) Damaged() bool {
	return slices.ContainsFunc(t.gaps, isDamage)
}

// Fills reports whether the track has every sample of a span.
func (t *Track) Fills(span sample.Span) bool { return t.filled.Covers(span) }

// Awaits reports whether the farm has said nothing yet of some of a span.
func (t *Track) Awaits(span sample.Span) bool { return !t.known().Covers(span) }

func (t *Track) known() sample.Spans {
	set := t.filled
	for _, g := range t.gaps {
		set = set.Add(g.Span)
	}
	return set
}

// Survey adds to a sheet all that could spoil a window that lies within span.
func (t *Track) Survey(sheet *Sheet, cat *catalog.Catalog, place Place, span sample.Span) {
	want := shapeOf(cat, place)
	if want != t.checked {
		t.check(place, want)
	}
	for i := range t.flaws {
		if test := t.flaws[i].Test; span.To > test.After && span.From < test.Before {
			sheet.Holes = append(sheet.Holes, t.joinOpenGap(t.flaws[i], span))
		}
	}
	sheet.Holes = append(sheet.Holes, t.quietHoles(place, span)...)
	t.remark(sheet, place, span)
	if t.hasLooseEnd(span, want) {
		sheet.LooseEnded = addKind(sheet.LooseEnded, place)
	}
	if t.filled.Covers(span) {
		return
	}
	unfilled := func(g records.Gap) {
		first := 0
		for _, end := range append(slices.Sorted(maps.Keys(t.counts)), want.sensors) {
			if end = min(end, want.sensors); first < end {
				missing := Missing{sensorID(place, first), end - first, g.Span, g.Reason, wordsOf(g), g.Open, 0}
				sheet.Holes = append(sheet.Holes, blame([]Hole{{missing, meets(g.Span), true}}, t.outOfSet(first))...)
			}
			first = end
		}
	}
	var gaps []records.Gap
	for _, g := range t.gaps {
		g.Span, g.Said = g.Span.Clip(span), records.Turn{} // A record doesn't tell when each part was said.
		if !g.Span.Empty() {
			gaps = addGap(gaps, g)
		}
	}
	slices.SortFunc(gaps, func(a, b records.Gap) int { return cmp.Compare(a.Span.From, b.Span.From) })
	for _, g := range gaps {
		if t.isSliver(g, want) {
			continue
		}
		if g.Reason == records.SourceSilent && !want.onChange && t.isSeam(g.Span) {
			g.Detail = seamWords
		}
		unfilled(g)
	}
	for _, s := range t.known().Holes(span) {
		unfilled(records.Gap{Span: s, Reason: NotArrived, Open: true})
	}
}

// remark adds to a sheet what a record says of a span although nothing is missing.
func (t *Track) remark(sheet *Sheet, place Place, span sample.Span) {
	ownNumbers := false
	for _, l := range t.lanes {
		for i := range l.Stretches {
			s := &l.Stretches[i]
			own := sample.Span{From: s.Start - 1, To: s.End}
			if own.Clip(span).Empty() {
				continue
			}
			ownNumbers = ownNumbers || unnumbered(s.Incarnation)
			if !s.Restated && !sameClock(s.Offset, 0) {
				sensors := []Sensors{{Kind: place.Kind, First: l.First, Count: l.Sensors}}
				sheet.Clocks = addClock(sheet.Clocks, Clock{place.Farm, place.Turbine, s.Offset, own, sensors})
			}
		}
	}
	if ownNumbers {
		sheet.Unnumbered, sheet.ByRate = addKind(sheet.Unnumbered, place), true
	}
	for _, c := range t.caveatsIn(span) {
		sheet.Caveats = append(sheet.Caveats, Caveat{place, c})
	}
	for _, r := range t.replaced {
		if r.Place, r.Span = place, r.Span.Clip(span); !r.Span.Empty() {
			sheet.Replaced = append(sheet.Replaced, r)
		}
	}
}

func shapeOf(cat *catalog.Catalog, place Place) shape {
	kind := &cat.Kinds[place.Kind]
	s := shape{sensors: kind.Count, onChange: kind.OnChange, period: sample.Second}
	if hz := cat.Hz(cat.Farm(place.Farm).Turbine(place.Turbine), place.Kind); hz > 0 {
		s.period = max(1, sample.Time(float64(sample.Second)/hz))
	}
	return s
}
