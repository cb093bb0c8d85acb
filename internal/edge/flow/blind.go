package flow

import "github.com/windsnap/windsnap/internal/sample"

// What a task has judged while some of its input was out of reach is reviewed until none is: in each new view, and ever more seldom in between.

const firstLook, rarestLook = 2 * sample.Second, 30 * sample.Minute

// sight is what decides which samples an edge can reach.
type sight struct {
	epoch uint64
	led   bool
	// lacksAnEdge says that one is down, and out of reach.
	lacksAnEdge bool
}

// blindness is what a task knows of that. Its mutex guards it.
type blindness struct {
	// blind is the spans that were judged while their input may have been out of reach.
	blind sample.Spans
	// mayLackSamples is false if they lack only arrivals. Any edge may have those, so no review can do better until all are back.
	mayLackSamples bool
	// It was last reviewed in the view lookedIn, at lookedAt. The next time waits for lookPause.
	lookedIn            uint64
	lookedAt, lookPause sample.Time
}

// takeBlind takes over what a run has found out of reach.
func (b *blindness) takeBlind(r *run) {
	b.blind, b.mayLackSamples = b.blind.Union(r.blind), b.mayLackSamples || r.mayLackSamples
	r.blind, r.mayLackSamples = nil, false
}

// lookAgain has the spans reviewed whose input may have come into reach.
func (t *task) lookAgain(view sight, now sample.Time) {
	if len(t.blind) == 0 || view.lacksAnEdge && !t.mayLackSamples || view.epoch == t.lookedIn && now < t.lookedAt+t.lookPause {
		return
	}
	if view.epoch != t.lookedIn {
		t.lookPause = 0
	}
	t.lookedIn, t.lookedAt, t.lookPause = view.epoch, now, min(max(2*t.lookPause, firstLook), rarestLook)
	t.distrust(t.blind...)
	t.blind, t.mayLackSamples, t.harmless = nil, false, nil
}
