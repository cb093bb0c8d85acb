package assemble

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// stretch is consecutive samples of one incarnation with no pause among them.
type stretch struct {
	_           struct{} `cbor:",toarray"`
	Incarnation uint32
	Seq         uint64 // Of the first row.
	Count       int    // Of sequence numbers.
	Start, End  sample.Time
	Min, Max    sample.Time // The spacing of the rows; zero for a single row.
	Offset      sample.Time
	Restated    bool // The first row repeats an earlier sample.
	// endsTrickle says that there are rows between the stretch before and this one, whose times the summary lacks.
	endsTrickle bool
}

func (s *stretch) regular() bool { return s.Min > 0 && s.Min == s.Max }

// followedBy reports whether no sequence number lies between s and next. Where there are none, only spacing shows a loss.
func (s *stretch) followedBy(next *stretch) bool {
	want := s.Seq + uint64(s.Count)
	if next.Restated {
		want--
	}
	return s.Incarnation == next.Incarnation && (next.Seq == want || unnumbered(s.Incarnation)) && next.Start > s.End
}

// joins reports whether s and next could be one stretch.
func (s *stretch) joins(next *stretch) bool {
	return s.followedBy(next) && sameClock(s.Offset, next.Offset) && !s.Restated && !next.Restated
}

func (s *stretch) absorb(next *stretch) {
	low, high := next.Start-s.End, next.Start-s.End
	for _, part := range [...]*stretch{s, next} {
		if part.Min > 0 {
			low, high = min(low, part.Min), max(high, part.Max)
		}
	}
	s.Count, s.End, s.Min, s.Max = s.Count+next.Count, next.End, low, high
	s.Offset = min(s.Offset, next.Offset)
}

func byStart(a, b stretch) int { return cmp.Compare(a.Start, b.Start) }

// joinRegular merges, in place, neighbours that continue one another's exact spacing.
// Two rows alone prove no spacing, because there may be a pause between them.
func joinRegular(list []stretch) []stretch {
	out := list[:0]
	for i := range list {
		next := list[i]
		if n := len(out); n > 0 && out[n-1].joins(&next) {
			last := &out[n-1]
			spacing := next.Start - last.End
			keeps := func(s *stretch) bool { return s.Count == 1 || s.regular() && s.Min == spacing }
			third := i+1 < len(list) && next.joins(&list[i+1]) && list[i+1].Start-next.End == spacing && keeps(&list[i+1])
			if keeps(last) && keeps(&next) && (last.Count+next.Count > 2 || third) {
				last.absorb(&next)
				continue
			}
		}
		out = append(out, next)
	}
	return out
}

// joinNumbered is joinRegular for one incarnation's stretches from several pieces. Those between them may
// not have come yet, which only sequence numbers can show.
func joinNumbered(life []stretch) []stretch {
	if len(life) > 0 && unnumbered(life[0].Incarnation) {
		return life
	}
	return joinRegular(life)
}

// maxStretches is how many stretches a lane of one piece has before its jitter is summed up.
const maxStretches = 8

// enoughPeriods is for how many steps a sensor must keep a rate, to show that it has it.
const enoughPeriods = 5

// joinJittered merges, in place, neighbours whose spacing is near the usual one. It
// keeps a summary small when no two spacings are the same. Rows with no numbers whose usual spacing is over trickle stay apart.
func joinJittered(list []stretch, trickle sample.Time) []stretch {
	if len(list) <= maxStretches {
		return list
	}
	usual := usualSpacing(list)
	limit := min(unbrokenSpacing(list, usual)*3/2, RestateWithin) // A report-on-change sensor's long pauses must keep their places.
	if usual > trickle && unnumbered(list[0].Incarnation) {
		limit = min(limit, trickle)
	}
	quick := quickRuns(list, usual*2/3)
	out := list[:1]
	for i, next := range list[1:] {
		samePace := quick[i] == quick[i+1]
		if last := &out[len(out)-1]; samePace && last.joins(&next) && max(next.Start-last.End, last.Max, next.Max) <= limit {
			last.absorb(&next)
			continue
		}
		out = append(out, next)
	}
	return out
}

// unbrokenSpacing is the usual one, unless so many samples with no numbers are lost that it spans several steps.
// A fifth of the spacings are then from a quarter of it to about half, which jitter doesn't bring about.
func unbrokenSpacing(list []stretch, usual sample.Time) sample.Time {
	var short []sample.Time
	rows := 0
	add := func(spacing sample.Time, times int) {
		if usual/4 <= spacing && spacing <= usual*11/20 {
			short = append(short, slices.Repeat([]sample.Time{spacing}, times)...)
		}
	}
	for i := range list {
		s := &list[i]
		rows += s.Count
		add(s.meanSpacing(), s.Count-1)
		if i > 0 {
			add(s.Start-list[i-1].End, 1)
		}
	}
	if !unnumbered(list[0].Incarnation) || 5*len(short) < rows {
		return usual
	}
	slices.Sort(short)
	return short[len(short)/2]
}

// quickRuns marks the stretches with no numbers that lie in a run of several spacings under a limit.
// Such a run shows that the rest may be a trickle, so it must not be summed up with them.
func quickRuns(list []stretch, limit sample.Time) []bool {
	quick := make([]bool, len(list))
	unmarked, rows := 0, 0
	for i := range list {
		s := &list[i]
		if i > 0 && s.Start-list[i-1].End >= limit {
			unmarked, rows = i, 0
		}
		if s.Max >= limit || !unnumbered(s.Incarnation) {
			unmarked, rows = i+1, 0
			continue
		}
		rows += s.Count
		for ; rows > enoughPeriods && unmarked <= i; unmarked++ {
			quick[unmarked] = true
		}
	}
	return quick
}

// atPauses splits into its rows each regular stretch whose spacing is over a limit.
func atPauses(list []stretch, limit sample.Time) (out []stretch) {
	for _, s := range list {
		if !s.regular() || s.Max <= limit {
			out = append(out, s)
			continue
		}
		for i := range s.Count {
			out = append(out, s.row(i, s.Start+sample.Time(i)*s.Max))
		}
	}
	return out
}

// meanSpacing is zero for a single row.
func (s *stretch) meanSpacing() sample.Time {
	return (s.End - s.Start) / sample.Time(max(1, s.Count-1))
}

// atTrickles splits each stretch with no numbers whose mean spacing is over a limit.
// Of an irregular one, only the first and last rows' times are known.
func atTrickles(list []stretch, limit sample.Time) (out []stretch) {
	for _, s := range list {
		switch {
		case !unnumbered(s.Incarnation) || s.meanSpacing() <= limit:
			out = append(out, s)
		case s.regular():
			out = append(out, atPauses([]stretch{s}, limit)...)
		default:
			out = append(out, s.row(0, s.Start), s.row(s.Count-1, s.End))
			out[len(out)-1].endsTrickle = s.Count > 2
		}
	}
	return out
}

// row is one of a stretch's rows, by its place and time.
func (s *stretch) row(i int, t sample.Time) stretch {
	return stretch{Incarnation: s.Incarnation, Seq: s.Seq + uint64(i), Count: 1, Start: t, End: t, Offset: s.Offset}
}

// usualSpacing is the median time between consecutive samples, or zero if there
// are too few to tell.
func usualSpacing(list []stretch) sample.Time {
	type seen struct {
		spacing sample.Time
		times   int
	}
	var all []seen
	total := 0
	for i := range list {
		s := &list[i]
		if s.Count > 1 {
			all = append(all, seen{s.meanSpacing(), s.Count - 1})
			total += s.Count - 1
		}
		if i > 0 && list[i-1].joins(s) {
			all = append(all, seen{s.Start - list[i-1].End, 1})
			total++
		}
	}
	if total < 2 {
		return 0
	}
	slices.SortFunc(all, func(a, b seen) int { return cmp.Compare(a.spacing, b.spacing) })
	left := total
	for _, s := range all {
		if left -= 2 * s.times; left <= 0 {
			return s.spacing
		}
	}
	return 0
}

// spacingRange gives the least and most time between consecutive samples, and how many
// such times there are. It leaves out pauses, which are longer than limit.
func spacingRange(list []stretch, limit sample.Time) (low, high sample.Time, count int) {
	low = limit
	add := func(least, most sample.Time, n int) {
		if n > 0 && most <= limit {
			low, high, count = min(low, least), max(high, most), count+n
		}
	}
	for i := range list {
		s := &list[i]
		if add(s.Min, s.Max, s.Count-1); i > 0 && list[i-1].joins(s) {
			add(s.Start-list[i-1].End, s.Start-list[i-1].End, 1)
		}
	}
	return low, high, count
}
