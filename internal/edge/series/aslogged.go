package series

import (
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// AsLogged is a short cut to Samples, for periodic kinds and one who only asks whether the logs have some samples.
// In one pass it gives those of all the wanted kinds, in any order and with resends. Each is good until the next.
// It returns the kinds of which some may not stand, since those are made or voided. Only Samples can tell for them.
func AsLogged(entries []log.Entry, isWanted func(sample.KindID) bool, take func(sample.KindID, *Reading)) (unsure map[sample.KindID]bool) {
	unsure, seen := map[sample.KindID]bool{}, map[log.ID]sample.Kinds{}
	for i := range entries {
		e := &entries[i]
		if e.Form != log.Field || e.Flags&log.Carry != 0 || e.ID != (log.ID{}) && e.Kinds.Within(seen[e.ID]) {
			continue
		}
		seen[e.ID] = e.Kinds
		for kind, section := range e.FieldSections {
			if !isWanted(kind) {
				continue
			}
			if e.Flags&log.Void != 0 {
				unsure[kind] = true
				continue
			}
			var r Reading
			for in := openBody(log.SectionBody(section)); in.next(); {
				if r = in.Reading; r.Age() != 0 {
					unsure[kind] = true
				} else if r.IsSample() {
					r.Quality = r.servedQuality()
					take(kind, &r)
				}
			}
		}
	}
	return unsure
}
