package log

import (
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// pins is what must outlast the budget, in ranks. When that has a budget too, the last rank goes first.
type pins []map[sample.Group]sample.Spans

// allRanks keeps all that is pinned.
const allRanks = math.MaxInt

// Pin says what must outlast the budget, what matters most first, in place of the last call. The log keeps the maps.
// Until the first call, nothing is dropped.
func (l *Log) Pin(ranks ...map[sample.Group]sample.Spans) {
	l.mu.Lock()
	l.pins = append(pins{}, ranks...)
	l.mu.Unlock()
	l.noteWanted()
}

// of returns one group's spans, by rank.
func (p pins) of(g sample.Group) (ranks []sample.Spans) {
	for _, rank := range p {
		ranks = append(ranks, rank[g])
	}
	return ranks
}

// rankOf returns the first rank that meets a span, or -1.
func rankOf(ranks []sample.Spans, span sample.Span) int {
	return slices.IndexFunc(ranks, func(spans sample.Spans) bool { return spans.Meets(span) })
}

// ranking is the ranks that keep a remnant's entries, from best up to, but not with, worst.
type ranking struct {
	known       bool
	best, worst int
}

func (r *ranking) add(rank int) {
	if r.worst == 0 || rank < r.best {
		r.best = rank
	}
	r.worst = max(r.worst, rank+1)
}

// rank holds a remnant against the pins, and changes no file.
func (l *Log) rank(s *segment) error {
	_, err := l.sift([]*segment{s}, allRanks, math.Inf(1))
	return err
}

// outbox returns the ranks that the remnants have, and the newest of them that has the worst.
func (l *Log) outbox() (all ranking, least *segment, err error) {
	for _, s := range l.remnants() {
		if !s.ranking.known { // It is from before this process.
			if err := l.rank(s); err != nil {
				return all, nil, err
			}
		}
		if s.ranking.worst == 0 {
			continue
		}
		all.add(s.ranking.best)
		all.add(s.ranking.worst - 1)
		if s.ranking.worst == all.worst {
			least = s
		}
	}
	return all, least, nil
}

// trimOutbox drops some of the worst rank, if better ones have taken the outbox beyond its budget.
func (l *Log) trimOutbox() (bool, error) {
	if l.Usage().Pinned <= l.opts.PinBudget {
		return false, nil
	}
	all, least, err := l.outbox()
	if err != nil || all.worst <= all.best+1 {
		return false, err
	}
	// What it holds may have moved up since it was last looked at.
	if err := l.rank(least); err != nil || least.ranking.worst < all.worst {
		return err == nil, err
	}
	return l.sift([]*segment{least}, least.ranking.worst-1, anyShare)
}
