package assemble

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// A source whose clock is set back sends samples over times that it has filled already. The farm
// keeps them all, in order of time. So one sensor's incarnations can overlap, and each is checked alone.

const (
	overlapWords = "The source restarted with its clock set back. The samples of both its runs are here, in order of time."
	steppedWords = "The sensor sent other samples for times that it had already filled, as it does when its clock steps back or is corrected. " +
		"They are here, in order of time. One with the time and value of another is here once, since it may be a resend."
)

// byIncarnation divides stretches that are sorted by start. The incarnation that starts first comes first.
func byIncarnation(list []stretch) [][]stretch {
	mixed := slices.ContainsFunc(list, func(s stretch) bool { return s.Incarnation != list[0].Incarnation })
	if !mixed {
		return [][]stretch{list}
	}
	var lives [][]stretch
	index := map[uint32]int{}
	for _, s := range list {
		i, ok := index[s.Incarnation]
		if !ok {
			i, index[s.Incarnation], lives = len(lives), len(lives), append(lives, nil)
		}
		lives[i] = append(lives[i], s)
	}
	return lives
}

// joinEach sorts stretches by start, and joins those of each incarnation apart from the others.
func joinEach(list []stretch, join func([]stretch) []stretch) []stretch {
	slices.SortStableFunc(list, byStart)
	lives := byIncarnation(list)
	if len(lives) == 1 {
		return join(list)
	}
	list = list[:0]
	for _, life := range lives {
		list = append(list, join(life)...)
	}
	slices.SortStableFunc(list, byStart)
	return list
}

func isStepped(s stretch) bool { return s.Incarnation == sample.Stepped }

// laneHoles finds the flaws of one lane within the filled spans.
func laneHoles(list []stretch, want shape, filled sample.Spans, told *told) []Hole {
	if !slices.ContainsFunc(list, isStepped) {
		return holesOfLives(list, want, filled, told)
	}
	stepped := slices.DeleteFunc(slices.Clone(list), func(s stretch) bool { return !isStepped(s) })
	holes := holesOfLives(slices.DeleteFunc(slices.Clone(list), isStepped), want, filled, told)
	return append(afterTies(holes, stepped), steppedHoles(stepped, want)...)
}

// holesOfLives is laneHoles for stretches that are not Stepped.
func holesOfLives(list []stretch, want shape, filled sample.Spans, told *told) []Hole {
	lives := byIncarnation(list)
	for i := 1; i < len(lives); i++ {
		if hull(lives[i]).From < hull(lives[i-1]).To {
			return overlappingHoles(lives, want, filled, told)
		}
	}
	return newChecker(list, want).holes(filled, told)
}

// hull is the span from some stretches' first sample to their last.
func hull(list []stretch) sample.Span {
	last := slices.MaxFunc(list, func(a, b stretch) int { return cmp.Compare(a.End, b.End) })
	return sample.Span{From: list[0].Start - 1, To: last.End}
}

// overlappingHoles checks each incarnation over the time that it lasted, and declares where it meets those before it.
func overlappingHoles(lives [][]stretch, want shape, filled sample.Spans, told *told) []Hole {
	var end sample.Time
	for _, life := range lives {
		end = max(end, hull(life).To)
	}
	var holes []Hole
	var reached sample.Time
	for i, life := range lives {
		own := hull(life)
		switch {
		case i == 0:
			own.From = -sample.Forever
		case own.From < reached:
			holes = append(holes, restart(own.From, min(own.To, reached)+1, overlapWords))
		default:
			holes = append(holes, restart(reached, max(own.From, reached+1), restartWords))
		}
		if own.To == end && reached < end {
			own.To = sample.Forever
		}
		reached = max(reached, own.To)
		holes = append(holes, newChecker(life, want).holes(filled.Clip(own), told)...)
	}
	return holes
}

// steppedHoles declares the spans of some Stepped stretches: one for all that follow one another closely.
func steppedHoles(list []stretch, want shape) []Hole {
	var holes []Hole
	near := max(sample.Second, jitterSpacings*want.period)
	for _, s := range list {
		from := s.Start - 1
		if n := len(holes); n > 0 && from-holes[n-1].Span.To <= near {
			from, holes = holes[n-1].Span.From, holes[:n-1]
		}
		holes = append(holes, restart(from, s.End+1, steppedWords))
	}
	return holes
}

func restart(from, to sample.Time, words string) Hole {
	span := sample.Span{From: from, To: to}
	return Hole{Missing: Missing{Span: span, Reason: SourceRestarted, Detail: words}, Test: meets(span)}
}
