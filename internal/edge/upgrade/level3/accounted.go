package level3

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
