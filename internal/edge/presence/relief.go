package presence

import (
	"slices"
	"time"
)

// relief is what an edge's own slowness means for its gateways.
type relief struct {
	// since is when it began to send them away, or zero. It does until it has all its work back.
	since time.Time
}

func (r *relief) step(now time.Time, crawls bool, parts int) {
	switch {
	case !crawls && parts == 0:
		r.since = time.Time{}
	case r.since.IsZero() && (crawls || parts == AllParts):
		r.since = now
	}
}

// Relieve returns what a leader should make of a crew's Eased, and the edge that it should then leave out of its view, or "".
func (j *Judge) Relieve(crew Crew) (_ Eased, benched string) {
	j.mu.Lock()
	defer j.mu.Unlock()
	crew.Eased = j.pacer.Ease(crew)
	return crew.Eased, j.pacer.Benched(crew)
}

// Heirs is Pacer's.
func (j *Judge) Heirs(leader string) (heirs []string, deputyOnly bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.pacer.Heirs(leader)
}

// MayMishear reports whether this edge is late itself, and has lost one of some edges that most of the others still hear.
func (j *Judge) MayMishear(lost []string) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	inReach := j.sight.InReach
	return waitFor(j.self, inReach) >= lateFrom && slices.ContainsFunc(lost, func(name string) bool {
		_, isHeard := inReach[name]
		hearers := 0
		for _, status := range inReach {
			if !slices.Contains(status.Deaf, name) {
				hearers++
			}
		}
		return !isHeard && 2*hearers >= len(inReach)
	})
}
