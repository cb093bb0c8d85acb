package level3

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// mostLives is how many of the edges' processes the ledger remembers.
const mostLives = 64

// Life is when one of the edges' processes last reported. After a blackout, nothing else shows how long its connections lasted.
type Life struct {
	_       struct{} `cbor:",toarray"`
	Boot    uint64
	Through sample.Time
}

// LivedThrough returns when a process last reported, or zero.
func (s *State) LivedThrough(boot uint64) sample.Time {
	if i := slices.IndexFunc(s.Lives, func(l Life) bool { return l.Boot == boot }); i >= 0 {
		return s.Lives[i].Through
	}
	return 0
}

func (a *applier) noteLife(r *Report) {
	if a.Level < Level3 || !a.View.Works(r.Edge, r.As) {
		return
	}
	life := Life{Boot: r.As.Boot, Through: max(r.Through, a.LivedThrough(r.As.Boot))}
	a.Lives = slices.DeleteFunc(a.Lives, func(l Life) bool { return l.Boot == life.Boot })
	a.Lives = append(a.Lives[max(0, len(a.Lives)-mostLives+1):], life)
}
