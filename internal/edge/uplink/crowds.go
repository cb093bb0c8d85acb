package uplink

import (
	"cmp"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/cut"
	"github.com/windsnap/windsnap/internal/sample"
)

// crowdWithin is how near in time a rule's alerts must be to count as one storm. A snapshot may have 20 s of lone ones.
const crowdWithin = sample.Second

// crowdsOf divides a cut's jobs by rule and moment. All that late samples have made a rule want again is one more crowd, before its others.
func crowdsOf(jobs []*job) (crowds [][]*job) {
	moment := func(j *job) sample.Time {
		if j.Edition != 0 {
			return 0
		}
		return j.Span.To
	}
	jobs = slices.Clone(jobs)
	slices.SortStableFunc(jobs, func(a, b *job) int { return cmp.Or(cmp.Compare(a.Rule, b.Rule), cmp.Compare(moment(a), moment(b))) })
	for len(jobs) > 0 {
		end := 1
		for end < len(jobs) && jobs[end].Rule == jobs[0].Rule && moment(jobs[end])-moment(jobs[0]) <= crowdWithin {
			end++
		}
		crowds, jobs = append(crowds, jobs[:end]), jobs[end:]
	}
	return crowds
}

// loneWindows is some of a cut's lone jobs, by turbine.
type loneWindows map[int][]*job

// note adds a job or, if it is of late samples, tells it when those are needed. Until then they are no window's end.
func (all loneWindows) note(j *job) {
	switch {
	case j.isLone():
		for _, turbine := range j.Turbines {
			all[turbine] = append(all[turbine], j)
		}
	case j.isLate() && j.Weight < cut.Heavy && !j.ByHand && len(j.Turbines) == 1:
		for _, window := range all[j.Turbines[0]] {
			if window.Span.To >= j.Span.To && window.Meets(j.Part) {
				j.neededAt = min(cmp.Or(j.neededAt, sample.Forever), window.Span.To)
			}
		}
	}
}

// markBunches finds the lone jobs that end so close together that their last pieces but one would still be
// crossing at their end. A failure then would lose those too.
func (s *scheduler) markBunches(jobs []*job) {
	const within = crowdWithin / 2
	lone := slices.DeleteFunc(slices.Clone(jobs), func(j *job) bool { return !j.isLone() })
	slices.SortFunc(lone, func(a, b *job) int { return cmp.Compare(a.Span.To, b.Span.To) })
	before := make([]float64, len(lone)+1) // The samples of all earlier ones.
	first, marked := 0, 0
	for i, j := range lone {
		own, _ := s.samplesOf(lone[i : i+1])
		before[i+1] = before[i] + own
		for j.Span.To-lone[first].Span.To > within {
			first++
		}
		for marked = max(marked, first); marked <= i && before[i+1]-before[first] >= cut.Heavy/2; marked++ {
			lone[marked].isBunched = true
		}
	}
}

// samplesOf counts those of some jobs, and of their causes, with each group once.
func (s *scheduler) samplesOf(jobs []*job) (all, causes float64) {
	isCause := map[sample.Group]bool{}
	for _, j := range jobs {
		for _, g := range j.groups {
			samples := s.rate(g) * j.Span.Len().Seconds()
			wasCause, isCounted := isCause[g]
			if !isCounted {
				all += samples
			}
			if j.Cause && !wasCause {
				causes += samples
			}
			isCause[g] = wasCause || j.Cause
		}
	}
	return all, causes
}

// acrossTurbines orders groups by kind. An edge encodes one large piece at a time, and has all of a lane's.
// It takes only as many at a time as can be under way, since the logs keep a turbine's window in memory until its last kind has gone.
func acrossTurbines(groups []sample.Group) []sample.Group {
	groups = slices.Clone(groups)
	for some := range slices.Chunk(groups, maxPulls) {
		slices.SortStableFunc(some, func(a, b sample.Group) int { return cmp.Compare(a.Kind, b.Kind) })
	}
	return groups
}
