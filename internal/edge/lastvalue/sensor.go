package lastvalue

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// Sensor holds the notices about one sensor. Its changes are the caller's. The zero Sensor has none.
type Sensor struct {
	notices  notices
	affirms  instants
	suspects notices
	found    notices
	reports  []Notice // By arrival, one for each entry.
	history  []Notice // The same, for those that are Replayed. They say nothing of what their source has now.
	// first is the origin of some report, which may be the zero Origin. isShared says that there has been another.
	first              Origin
	hasFirst, isShared bool
}

// Add takes a notice of a kind up to Report, in any order and any number of times.
func (s *Sensor) Add(n Notice) {
	if n.Kind == Report {
		if !s.hasFirst {
			s.first, s.hasFirst = n.Origin, true
		}
		s.isShared = s.isShared || n.Origin != s.first
		s.addReport(n)
		return
	}
	if n.Kind == Suspect {
		s.suspects.add(n)
		return
	}
	if n.Kind == Found {
		s.addFound(n)
		return
	}
	if s.isFound(&n) {
		return
	}
	s.notices.add(n)
	if n.Kind == Affirm {
		s.affirms.add(n.Time)
	}
}

// Notices returns all but the reports, Suspects and Founds, by time. The caller must not change them.
func (s *Sensor) Notices() []Notice { return s.notices }

// AffirmedAt returns the time of the last Affirm up to a time, or zero.
func (s *Sensor) AffirmedAt(t sample.Time) sample.Time { return s.affirms.last(t) }

// lastAffirm returns that notice, or nil.
func (s *Sensor) lastAffirm(t sample.Time) *Notice {
	list := s.notices.through(s.AffirmedAt(t))
	for i := range slices.Backward(list) {
		if list[i].Kind == Affirm {
			return &list[i]
		}
	}
	return nil
}

// InForce returns the notices up to a time that say all that the rest do of later times.
// It takes the wills that the caller keeps of those times.
func (s *Sensor) InForce(t sample.Time, wills []Change, lives *Lives) []Notice {
	inForce := s.doubtsInForce(t, lives)
	for i := range wills {
		for _, n := range s.around(&wills[i]).through(t) {
			inForce.add(n)
		}
	}
	suspects := slices.DeleteFunc(slices.Clone(s.suspects.through(t)), func(n Notice) bool { return n.From <= t })
	all := slices.Concat(inForce, suspects, s.foundInForce(t), s.reportsInForce(t))
	for _, n := range append(s.witnessesInForce(t, lives), s.legsInForce(t, lives)...) {
		if !slices.ContainsFunc(all, func(had Notice) bool { return had.Kind == n.Kind && byTime(had, n) == 0 }) {
			all = append(all, n)
		}
	}
	return all
}

// Forget drops the others.
func (s *Sensor) Forget(t sample.Time, wills []Change, lives *Lives) {
	if len(s.notices)+len(s.reports)+len(s.history)+len(s.found) < 2 {
		return
	}
	kept := slices.Concat(s.InForce(t, wills, lives), s.notices.after(t), s.suspects.after(t), s.found.after(t))
	kept = append(kept, slices.DeleteFunc(append(s.reports, s.history...), func(r Notice) bool { return r.Time <= t })...)
	*s = Sensor{}
	for _, n := range kept {
		s.Add(n)
	}
}
