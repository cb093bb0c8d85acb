package series

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// Rounded times are a second apart however many samples each has. Only their count shows that some are missing.

// endsShortSecond takes the last sample of a time, and reports whether that has fewer than the sensor has lately had in a second.
// Jitter may move one sample to the next second.
func (s *sensor) endsShortSecond(i int) bool {
	last := &s.kept[i]
	if !s.mayGetMore(i) || !isOfOneClock(last, &s.kept[i+1]) {
		return false
	}
	full := int(sample.Second / s.period)
	count, first := s.countAt(i, full)
	if count >= full-1 {
		return false
	}
	var recent []int
	for since := last.Farm() - paceMemory(s.period); first > 0 && s.kept[first-1].Farm() > since && isOfOneClock(&s.kept[first-1], last); {
		var n int
		n, first = s.countAt(first-1, full)
		recent = append(recent, n)
	}
	return len(recent) > 0 && (slices.Max(recent) >= full || count < slices.Min(recent)-1)
}

// countAt takes the last sample of a time. It returns how many that has had, as far as they are too few, and the place of the first.
// A steady value is kept once, so it adds the repeats of the leg that has most.
func (s *sensor) countAt(i, enough int) (count, first int) {
	t := s.kept[i].Farm()
	first = countThrough(s.kept[:i], t-1)
	if count = i + 1 - first; count >= enough {
		return count, first
	}
	all := slices.Concat(s.kept[first:i+1], s.resends[countThrough(s.resends, t-1):countThrough(s.resends, t)])
	slices.SortFunc(all, byTime)
	previous, steady, most := map[Leg]uint64{}, map[Leg]int{}, 0
	for _, l := range all {
		leg := l.legName()
		if says, has := previous[leg]; has && says == l.says() {
			steady[leg]++
			most = max(most, steady[leg])
		}
		previous[leg] = l.says()
	}
	return count + most, first
}
