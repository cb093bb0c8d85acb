package state

import "github.com/windsnap/windsnap/internal/sample"

// noteThrough takes a working edge's word that the ledger now knows of all that it had heard up to some time.
func (a *applier) noteThrough(r *Report) {
	if r.Through == 0 {
		return
	}
	if a.Accounted == nil {
		a.Accounted = map[string]sample.Time{}
	}
	a.relistStrays(r.Edge)
	a.Accounted[r.Edge] = max(a.Accounted[r.Edge], r.Through)
}

// AccountedThrough returns the time up to which every edge has told of all that it heard. A gateway may
// reach any edge, so until then nobody knows that it was silent.
func (s *State) AccountedThrough() sample.Time {
	through := sample.Forever
	for edge := range s.View.Edges {
		through = min(through, max(s.Accounted[edge], s.Joined[edge]))
	}
	return through
}
