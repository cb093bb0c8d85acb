package assemble

import (
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// Track is the summaries of one group's pieces, added up. The zero Track has none.
// It belongs to one goroutine at a time.
type Track struct {
	filled sample.Spans
	gaps   []records.Gap // They don't overlap one another or filled.
	lanes  []lane        // By rising sensor, without overlap.
	// lost is, by sensor, when the farm had lost its last value.
	lost map[int]sample.Spans

	// flaws caches what check found, for one idea of the group's sensors.
	flaws   []Hole
	checked shape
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
	t = &Track{}
	for i := range pieces {
		p := &pieces[i]
		runs, _ := salvage(p) // The track lists an unreadable piece as a gap.
		fresh := filled(p.Span, p.Gaps).Minus(t.filled)
		t.add(summarize(p, runs, fresh), fresh)
	}
	return t, nil
}

// Add takes in one more piece. It refuses one that repeats some of the track's
// samples and adds others, which only LoadTrack can tell apart.
func (t *Track) Add(s *Summary) bool {
	all := filled(s.Span, s.Gaps)
	switch fresh := all.Minus(t.filled); fresh.Len() {
	case all.Len():
		t.add(s, fresh)
	case 0:
		t.add(&Summary{Span: s.Span, Gaps: s.Gaps}, nil)
	default:
		return false
	}
	return true
}

func (t *Track) add(s *Summary, fresh sample.Spans) {
	t.checked = shape{}
	t.filled = t.filled.Union(fresh)
	t.gaps = cutGaps(t.gaps, fresh)
	for _, g := range s.Gaps {
		if u := g.Unknown; u != nil {
			if t.lost == nil {
				t.lost = map[int]sample.Spans{}
			}
			t.lost[u.Sensor] = t.lost[u.Sensor].Add(u.Span)
			continue
		}
		spans := t.filled.Holes(g.Span.Clip(s.Span))
		for _, old := range t.gaps {
			if g.Open && !old.Open { // Messages overtake one another, and a final gap is the later word.
				spans = spans.Minus(sample.Spans{old.Span})
			}
		}
		t.gaps = cutGaps(t.gaps, spans)
		for _, span := range spans {
			g.Span = span
			t.addGap(g)
		}
	}
	for _, l := range s.Lanes {
		lo := t.split(l.First)
		for i, hi := lo, t.split(l.First+l.Sensors); i < hi; i++ {
			list := append(t.lanes[i].Stretches, l.Stretches...)
			slices.SortStableFunc(list, byStart)
			t.lanes[i].Stretches = joinRegular(list)
		}
	}
}

func cutGaps(gaps []records.Gap, spans sample.Spans) []records.Gap {
	var out []records.Gap
	for _, g := range gaps {
		for _, span := range spans.Holes(g.Span) {
			g.Span = span
			out = append(out, g)
		}
	}
	return out
}

// addGap joins a gap to those that it touches and that say the same.
func (t *Track) addGap(g records.Gap) {
	t.gaps = slices.DeleteFunc(t.gaps, func(old records.Gap) bool {
		same := old.Reason == g.Reason && old.Detail == g.Detail && old.Open == g.Open &&
			(old.Span.To == g.Span.From || old.Span.From == g.Span.To)
		if same {
			g.Span = g.Span.Hull(old.Span)
		}
		return same
	})
	t.gaps = append(t.gaps, g)
}

// split makes a lane begin at a sensor, and returns its index. The lanes always
// cover every sensor up to the highest that was seen.
func (t *Track) split(sensor int) int {
	i, found := slices.BinarySearchFunc(t.lanes, sensor, func(l lane, sensor int) int { return l.First - sensor })
	if found {
		return i
	}
	end := 0
	if i > 0 {
		end = t.lanes[i-1].First + t.lanes[i-1].Sensors
	}
	switch {
	case sensor < end:
		before := &t.lanes[i-1]
		before.Sensors = sensor - before.First
		t.lanes = slices.Insert(t.lanes, i, lane{First: sensor, Sensors: end - sensor, Stretches: slices.Clone(before.Stretches)})
	case sensor > end:
		t.lanes = append(t.lanes, lane{First: end, Sensors: sensor - end})
		i++
	}
	return i
}

// Empty reports whether the track has no pieces.
func (t *Track) Empty() bool { return len(t.filled)+len(t.gaps) == 0 }

// Damaged reports whether the track has a gap for a piece that its source could not read.
func (t *Track) Damaged() bool {
	return slices.ContainsFunc(t.gaps, func(g records.Gap) bool { return g.Reason == Damaged })
}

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
			sheet.Holes = append(sheet.Holes, t.flaws[i])
		}
	}
	for i := range t.lanes {
		for j := range t.lanes[i].Stretches {
			if s := &t.lanes[i].Stretches[j]; s.Offset != 0 && !s.Restated && s.End > span.From && s.Start <= span.To {
				sheet.Clocks = addClock(sheet.Clocks, Clock{place.Farm, place.Turbine, s.Offset, sample.Span{From: s.Start - 1, To: s.End}})
			}
		}
	}
	if t.filled.Covers(span) {
		return
	}
	unfilled := func(g records.Gap) {
		if g.Detail == "" {
			g.Detail = Words(g.Reason)
		}
		missing := Missing{sensorID(place, 0), want.sensors, g.Span, g.Reason, g.Detail, g.Open}
		sheet.Holes = append(sheet.Holes, Hole{missing, meets(g.Span), true})
	}
	for _, g := range t.gaps {
		if g.Span = g.Span.Clip(span); !g.Span.Empty() {
			unfilled(g)
		}
	}
	for _, s := range t.known().Holes(span) {
		unfilled(records.Gap{Span: s, Reason: NotArrived, Open: true})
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
