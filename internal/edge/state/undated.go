package state

import (
	"slices"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// UndatedKeptFor is how long an Undated that was never resolved is remembered, unless it is of a backlog.
const UndatedKeptFor = 15 * sample.Minute

// Undated says that a field source's clock may have stepped in a hole, and that it has not been heard live since.
// If it has, the samples from there on will move.
type Undated struct {
	Group sample.Group
	Hole  sample.Span
	// Alerts wait for the backlog's end until Until, and snapshots until HeldUntil. Both are zero if the samples' times have been proved.
	Until, HeldUntil sample.Time `cbor:",omitempty"`
	// Settled is an arrival up to which nothing is in doubt. A new primary dates again from there.
	Settled sample.Time `cbor:",omitempty"`
	// Reached is the farm time that the source had got to before. No sample can move beyond Arrived, when the last of them came.
	Reached, Arrived sample.Time `cbor:",omitempty"`
	// Kinds tells whose they are, if Group stands for all that no rule reads.
	Kinds sample.Kinds `cbor:",omitempty"`
	// Backlog has the kinds whose samples came so late that more may follow, and move them. That keeps records partial (indoubt.go).
	Backlog sample.Kinds `cbor:",omitempty"`
	// Leapt has those of Backlog whose source had been on time, and whose times have since leapt forward.
	Leapt sample.Kinds `cbor:",omitempty"`
	// Laggards is series.Laggards. Only source stages read it.
	Laggards []byte `cbor:",omitempty"`
}

// IsMove reports whether samples are being moved. Some are then there twice, so snapshots wait until that is done, however long it takes.
func (u *Undated) IsMove() bool { return u.HeldUntil == sample.Forever }

// isForgotten reports whether it has gone unresolved for too long. A backlog's end is of use whenever it comes.
func (u *Undated) isForgotten(now sample.Time) bool {
	switch {
	case u.Leapt != "":
		return false
	case u.Backlog != "":
		return u.Until < now-LateLimit
	}
	return u.Until < now-UndatedKeptFor
}

// Span returns the times that may be wrong.
func (u *Undated) Span() sample.Span { return sample.Span{From: u.Hole.From, To: u.Until} }

// twice returns the times over which its source's stamps have gone back.
func (u *Undated) twice() sample.Span { return sample.Span{From: u.Hole.From, To: u.Reached} }

// overruns is, by turbine, the few of Undated whose sources' stamps have gone back over earlier ones.
type overruns map[int][]*Undated

func (s *State) overruns() overruns {
	found := overruns{}
	for i := range s.Undated {
		if u := &s.Undated[i]; !u.IsMove() && u.twice().Len() > records.OnTime {
			found[u.Group.Turbine] = append(found[u.Group.Turbine], u)
		}
	}
	return found
}

// mayLeaveUntil returns until when samples may be moved out of some parts into which their stamps have gone back, or zero.
func (o overruns) mayLeaveUntil(parts ...plan.Part) (until sample.Time) {
	for i := 0; i < len(parts) && len(o) > 0; i++ {
		for _, turbine := range parts[i].Turbines {
			for _, u := range o[turbine] {
				if !u.twice().Clip(parts[i].Span).Empty() {
					until = max(until, u.Settled+records.LongestDoubt)
				}
			}
		}
	}
	return until
}

// Unproved returns those whose sources may still show their times. They have no chance to while the farm is deaf.
func (s *State) Unproved(now sample.Time) []Undated {
	return slices.DeleteFunc(slices.Clone(s.Undated), func(u Undated) bool {
		return !u.IsMove() && now >= u.Until+s.Deaf.Clip(sample.Span{From: u.Settled, To: now}).Len()
	})
}

// DatesWait says whether a snapshot should wait before it takes a span, whose samples may be about to move.
type DatesWait struct {
	Waits bool
	// IsOwn says that the group itself is in doubt. Else it is another of its turbine, which matters only to a field gateway's samples.
	IsOwn bool
	// IsNew says that the source had not sent all of the span before the doubt.
	IsNew bool
	// HasLasted says that some doubt is older than a resend takes. Most end sooner than a word of them could cross the link.
	HasLasted bool
}

// AwaitsDates returns that of a group's span.
func (s *State) AwaitsDates(g sample.Group, span sample.Span, now sample.Time) (w DatesWait) {
	for _, u := range s.Undated {
		if u.Group.Turbine == g.Turbine && span.To > u.Hole.From && now < u.HeldUntil {
			w = DatesWait{Waits: true, IsOwn: w.IsOwn || u.Group == g, IsNew: w.IsNew || span.To > u.Reached, HasLasted: w.HasLasted || now-u.Settled > sample.Second}
		}
	}
	return w
}

// hole tells it from all others.
func (u *Undated) hole() records.Skip { return records.Skip{Group: u.Group, Span: u.Hole} }

func byHole(list []Undated) map[records.Skip][]*Undated {
	found := make(map[records.Skip][]*Undated, len(list))
	for i := range list {
		u := &list[i]
		found[u.hole()] = append(found[u.hole()], u)
	}
	return found
}

func (a *applier) noteUndated(reported []Undated) {
	replacing := byHole(reported)
	a.overrun = nil
	a.Undated = slices.DeleteFunc(slices.Clone(a.Undated), func(old Undated) bool {
		isOfAnotherClock := old.Until > a.now+2*sample.Minute // The edges' were ahead.
		hasLapsed := !old.IsMove() && (old.isForgotten(a.now) || isOfAnotherClock)
		return hasLapsed || replacing[old.hole()] != nil
	})
	proved := map[records.Skip]bool{}
	for _, u := range reported {
		if u.Until != 0 {
			a.Undated = append(a.Undated, u)
		} else {
			proved[records.Skip{Group: u.Group, Span: u.Hole, Undated: true}] = true
		}
	}
	if len(proved) > 0 {
		a.rejudgeWithout(proved)
	}
}

// rejudgeWithout has the alerts judged again that had given up waiting for some spans.
func (a *applier) rejudgeWithout(skips map[records.Skip]bool) {
	for i, all := 0, a.lined(); i < len(all); i++ {
		if alert := all[i].alert; len(alert.Without) > 0 && alert.Standing == records.Confirmed && slices.ContainsFunc(alert.Without, func(skip records.Skip) bool { return skips[skip] }) {
			a.doubt(alert.Slot, alert.Time)
		}
	}
}
