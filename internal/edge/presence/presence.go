// Package presence alone decides whether an edge was frozen, whether its farm is well, and when anybody listened for gateways.
//
// The edge shows it what it sees (Step), and the rest of the edge acts on the Verdict. It does no I/O, reads no
// clock and starts no goroutine, so testdata has its stories as transcripts.
//
//	freezes.go  Was this process frozen?
//	lead.go     Is it led, in touch and up to date?
//	calm.go     May frontiers go on without a source?
//	place.go    Which edges may be given work, and when may one be dropped?
//	pace.go     Which machines are slow?
//	holdup.go   When did its peers stop keeping it waiting?
//	ease.go     How much work do those give up, and when do they take it back?
//	diary.go    When did each edge run, and hear anybody?
//	listened.go Which times count towards a silence?
//
// The ledger takes a standstill for deaf, and diaries then take time out of that again. Edges tell each other theirs,
// and write them to disk twice a second while the ledger stands still.
package presence

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

// Status is what an edge tells the others of itself.
type Status struct {
	Boot  uint64
	Clock sample.Time // In a peer's status: its clock minus ours.
	Deaf  []string    // The peers that it doesn't hear.
	// Filled is the state.Member.Since under which it has caught up.
	Filled sample.Time
	// Stalled says that it can't follow the ledger, and so should be given no work.
	Stalled bool
	// Voteless says that its disk takes none of the ledger's entries. It answers the leader, and yet is no part of a quorum.
	Voteless bool `cbor:",omitempty"`
	// Hearing counts the sensors that reach its source stages as often as they usually do.
	Hearing int
	// Lives is its own part of its diary.
	Lives Diary `cbor:",omitempty"`
	// Unrouted says that it has alerts for headquarters, and has failed to get through.
	Unrouted bool `cbor:",omitempty"`
	// Lone says that it has entries which found no second disk, and that the others can yet be given.
	Lone bool `cbor:",omitempty"`
	// Catalog is the version by which it reads gateways' names.
	Catalog int  `cbor:",omitempty"`
	Pace    Pace `cbor:",omitzero"`
}

// Sight is what an edge sees at one moment.
type Sight struct {
	// Beat says that a heartbeat is due. Waits are counted in those, so that an edge which was frozen suspects nobody.
	Beat bool
	// Leader and Members are its ledger's. Ready says that this has caught up.
	Leader  string
	Members []string
	Ready   bool
	// InReach has the edges that hear it, and that it hears. That includes itself.
	InReach map[string]Status
	// HearsPeer holds whether or not that one hears this edge.
	HearsPeer, HearsHQ bool
	// Eased is the ledger's.
	Eased Eased
	// DiskFails says that what the edge hears is only in its memory.
	DiskFails bool
}

// Verdict is how things stand for an edge.
type Verdict struct {
	// Leader is the ledger's, if that and this edge hear each other.
	Leader string
	Lead   Lead
	// InTouch says that it is as good a home for gateways as any.
	InTouch bool
	// Current says that it had all that its farm had committed, a moment ago.
	Current bool
	// SteadySince is when a peer last came or went, or this edge last woke from a freeze.
	SteadySince time.Time
	// Woken says that a long freeze has just ended.
	Woken bool
	// Calm is the last moment at which the farm was led and had settled, or zero if this edge was frozen since.
	Calm sample.Time
	// Listening says that a gateway which sent would be heard by the edges in reach, and ListenedUntil when that last held.
	Listening     bool
	ListenedUntil sample.Time
	// CutOffUntil is when it was last stranded, and heard neither gateways nor another edge, or zero.
	CutOffUntil sample.Time
	// MayGoOn says that frontiers may go on by the clock. Just after a disturbance, a source's silence is likely the farm's own.
	MayGoOn bool
	// SlowSince is since when gateways should prefer another edge because this one is slow, or zero.
	SlowSince time.Time
	// UsualWait is how long the edges have lately been waiting for one another.
	UsualWait time.Duration
	// Recovered is when its peers last turned prompt, after one had kept it waiting, or zero.
	Recovered sample.Time
}

// Judge is one process's. It is safe for concurrent use.
type Judge struct {
	freezes *Freezes

	self string
	boot uint64
	// arrived is the sample.Time at which a gateway's entry last came into the log.
	arrived atomic.Int64

	mu      sync.Mutex
	sight   Sight
	woke    sample.Time // The end of the last freeze that a step has taken in.
	lead    lead
	calm    calm
	placing placing
	diarist diarist
	pacer   Pacer
	relief  relief
	holdup  holdup
}

// New returns the judge of a process that starts now, with the diary that its edge has on disk.
func New(self string, boot uint64, now time.Time, freezes *Freezes, kept Diary) *Judge {
	at := sample.At(now)
	j := &Judge{freezes: freezes, self: self, boot: boot, calm: calm{steadySince: now, disturbed: now, listenedUntil: at}}
	j.diarist = diarist{own: Life{Edge: self, Boot: boot}, others: kept.until(at)}
	j.diarist.awakeSince = at
	return j
}

// Step takes what the edge sees. Call it at every beat, and when that has changed.
func (j *Judge) Step(now time.Time, sight Sight) {
	j.mu.Lock()
	defer j.mu.Unlock()
	at, arrived := sample.At(now), sample.Time(j.arrived.Load())
	woke := j.freezes.Last(now).To
	wasFrozen := woke != j.woke
	j.lead.step(now, j.self, &sight, j.placing.live)
	if wasFrozen || !sameEdges(sight.InReach, j.sight.InReach) {
		j.calm.steadySince = now
	}
	led := j.lead.state() == Led
	j.calm.step(now, led, led || j.calm.gatewaysStay(at, arrived, sight.HearsPeer), wasFrozen)
	if j.lead.state() >= Stranded && !j.calm.listening && !sight.HearsPeer {
		j.calm.cutOffUntil = at
	}
	j.diarist.step(at, j.freezes.WokeFromLong(now), arrived, led || sight.HearsPeer || sight.HearsHQ)
	j.diarist.noteDisk(at, sight.DiskFails)
	if sight.Beat {
		j.pacer.Step(sight.InReach, sight.Eased)
		j.relief.step(now, j.pacer.Crawls(j.self), sight.Eased[j.self])
		j.holdup.step(at, sight.InReach[j.self].Pace)
	}
	j.sight, j.woke = sight, woke
}

// Verdict returns how things stand. It allows for a freeze that no step has yet taken in.
func (j *Judge) Verdict(now time.Time) Verdict {
	j.mu.Lock()
	defer j.mu.Unlock()
	v := Verdict{
		Leader: j.lead.leader, Lead: j.lead.state(), InTouch: j.lead.inTouch, Current: now.Sub(j.lead.currentAt) < CurrentFor,
		SteadySince: j.calm.steadySince, Calm: j.calm.at, Listening: j.calm.listening, ListenedUntil: j.calm.listenedUntil, MayGoOn: j.calm.mayGoOn,
		CutOffUntil: j.calm.cutOffUntil, SlowSince: j.relief.since, UsualWait: j.pacer.Usual(),
		Recovered: j.holdup.ended,
	}
	v.Woken = sample.At(now)-j.freezes.WokeFromLong(now) < Roaming
	if j.freezes.Last(now).To != j.woke {
		v.SteadySince, v.Calm, v.MayGoOn = now, 0, false
	}
	return v
}

// HearGateway notes that a gateway's entry has come into the log. It never waits.
func (j *Judge) HearGateway(now sample.Time) { j.arrived.Store(int64(now)) }
