package presence

import (
	"maps"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

const (
	// handBack is for how many beats under a new leader an edge goes on placing work itself. That one's view will place it the same way.
	handBack = 10
	// manyPatience is how long a leader waits before it drops several edges. They seldom die at once. More often
	// the machines or the network are overloaded, and moving their work would make that worse.
	manyPatience = 700 * time.Millisecond
	// aloneAfter is how long an edge must have heard no other before its alerts wait for no ledger.
	// Connections break once more as a network heals. The ledger is then about to be in reach, and knows better.
	aloneAfter = 500 * time.Millisecond
	// ClockLimit is how far an edge's clock may be from the others'.
	ClockLimit = 5 * sample.Second
)

type placing struct {
	live       map[string]uint64 // The view's, when it last placed the work.
	byItself   bool              // It last placed the work without the view.
	manySilent time.Time         // Since when the leader has missed several edges.
}

// Usable returns the boot of each edge that work may go to, or nil for the view's live edges, which it is given.
// Without a leader it at first leaves out only those that have gone. An edge that is alone, or has
// restarted, waits longer: it is likelier that it is cut off, or that the others are starting too.
// So does one whose leader is stuck. After a blackout it goes on until the new leader has a view, which slow disks can put off.
func (j *Judge) Usable(live map[string]uint64) map[string]uint64 {
	j.mu.Lock()
	defer j.mu.Unlock()
	state, wasByItself := j.lead.state(), j.placing.byItself
	j.placing.live, j.placing.byItself = live, false
	stranded := state >= Stranded || j.lead.isStuck() || wasByItself && !j.sight.reachesOneOf(live)
	if !stranded && state < Leaderless && (!wasByItself || j.lead.with >= handBack && j.lead.stuck == 0) {
		return nil
	}
	usable, stalled := map[string]uint64{}, map[string]uint64{}
	for name, status := range j.sight.InReach {
		switch boot, isLive := live[name]; {
		case status.Stalled:
			stalled[name] = status.Boot
		case stranded || isLive && boot == status.Boot:
			usable[name] = status.Boot
		}
	}
	if stranded && len(usable) == 0 { // Alerting goes on without a disk.
		usable = stalled
	}
	_, works := usable[j.self]
	// A stranded edge whose disk fails must still pass on what its gateways send.
	mayPlace := works && len(usable) > 1 || stranded && len(usable) > 0
	if !mayPlace || maps.Equal(usable, live) {
		return nil
	}
	j.placing.byItself = true
	return usable
}

// reachesOneOf reports whether one of some processes is in reach.
func (s *Sight) reachesOneOf(boots map[string]uint64) bool {
	for name, boot := range boots {
		if status, inReach := s.InReach[name]; inReach && status.Boot == boot {
			return true
		}
	}
	return false
}

// MayBeAlone reports whether an edge that has no other to work with has had none for long enough to act on that.
func (v Verdict) MayBeAlone(now time.Time) bool { return now.Sub(v.SteadySince) > aloneAfter }

// MayDrop reports whether a leader may now drop some live edges. It must ask at each beat, even for none.
// fading says that it is about to give up another peer: a leader that is going deaf loses them a beat apart.
// They still hear it, so its successor would commit the loss of a healthy edge.
func (j *Judge) MayDrop(now time.Time, edges int, fading bool) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	if edges < 2 {
		j.placing.manySilent = time.Time{}
		return edges == 0 || !fading
	}
	if j.placing.manySilent.IsZero() {
		j.placing.manySilent = now
	}
	return now.Sub(j.placing.manySilent) >= manyPatience && !fading
}

// WrongClock reports whether an edge's clock is beyond ClockLimit from those of most of the
// others. Such an edge would age out or misdate its samples, so it is given no work.
func WrongClock(statuses map[string]Status, name string) bool {
	apart := 0
	for _, other := range statuses {
		if off := other.Clock - statuses[name].Clock; max(off, -off) > ClockLimit {
			apart++
		}
	}
	return 2*apart > len(statuses)
}
