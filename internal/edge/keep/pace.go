package keep

import (
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/sample"
)

// Entries share their copies' frames and their syncs. Rules never wait for that, and an alert or a snapshot hurries what it needs.
// A field gateway may wait for each answer, so its entries wait only for the mesh's next step, and not at all if that holds it back.
// If it shows no sign of waiting, the two answers each go with a step as well, and need no frames of their own.

const (
	step = mesh.Beat / 4
	// A step's sync begins afterStep later, when the copies that left at that step have come.
	afterStep = 2 * time.Millisecond
	// A gateway is held back if its entries are older than freshFor, or come in more than mostStepsInARow.
	freshFor        = 250 * sample.Millisecond
	mostStepsInARow = 4
	// A fast clock's backlog is first dated by its arrival, so only its length shows it.
	longestLive = 2 * sample.Second
	// A gateway may have waited for an answer if it sends within eagerWithin of it, or sends only samples that it had by then.
	// It is patient after so many entries that did neither.
	eagerWithin  = 10 * sample.Millisecond
	patientAfter = 10
	// answerWithin leaves time to spare for a gateway that sends ten times a second.
	answerWithin = 80 * sample.Millisecond
)

// streak is the steps, one after another, that have each brought a field entry of one turbine.
type streak struct{ first, last sample.Time }

func isFromField(e *log.Entry) bool { return e.Form == log.Field && e.Flags&log.Carry == 0 }

// paceOf returns how soon an entry that has just come is to be on two disks. The caller holds k.mu.
func (k *Keeper) paceOf(e *log.Entry, p patience) mesh.Pace {
	if !isFromField(e) {
		return mesh.NextBeat
	}
	now := sample.Now()
	isInARow := p != unawaited && k.extendStreak(e.Turbine, now) >= mostStepsInARow
	if now-e.Span.To > freshFor || e.Span.Len() > longestLive || isInARow {
		return mesh.Now
	}
	return mesh.Soon
}

// extendStreak returns how many steps it had before this one.
func (k *Keeper) extendStreak(turbine int, now sample.Time) int {
	s, this := k.streaks[turbine], now/sample.Time(step)
	if this < s.last || this > s.last+1 {
		s.first = this
	}
	k.streaks[turbine] = streak{s.first, this}
	return int(this - s.first)
}

// patience is what a taker tells the holders of an entry's gateway.
type patience byte

const (
	eager     patience = iota // It may be waiting for its answer.
	patient                   // It shows no sign of that.
	unawaited                 // It gets none.
)

// eagerness is what a taker has seen of one turbine's field gateways.
type eagerness struct {
	answered sample.Time
	calm     int // The entries since one last followed an answer.
}

// patienceOf takes an entry that a gateway has just sent to this edge.
func (k *Keeper) patienceOf(e *log.Entry) patience {
	if e.Unawaited {
		return unawaited
	}
	if !isFromField(e) {
		return eager
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	g := k.eagerness[e.Turbine]
	if g.calm++; sample.Now()-g.answered < eagerWithin || e.Flags == 0 && e.Span.To < g.answered {
		g.calm = 0
	}
	k.eagerness[e.Turbine] = g
	if g.calm > patientAfter {
		return patient
	}
	return eager
}

// noteAnswered takes an entry whose gateway is about to be answered. The caller holds k.mu.
func (k *Keeper) noteAnswered(e *log.Entry) {
	if isFromField(e) {
		k.eagerness[e.Turbine] = eagerness{sample.Now(), k.eagerness[e.Turbine].calm}
	}
}

// answerPace returns how soon to acknowledge an entry that is safe. The caller holds k.mu.
func (k *Keeper) answerPace(h *held) mesh.Pace {
	isInTime := h.patience != eager && sample.Now()+sample.Time(chans.UntilNext(step)) <= h.arrived+answerWithin
	if h.stamp <= k.urgent[h.from.edge] || h.pace == mesh.Soon && !isInTime {
		return mesh.Now
	}
	return h.pace
}

// sync asks the log for one.
func (k *Keeper) sync(pace mesh.Pace) {
	if pace == mesh.Now {
		k.log.Hurry()
	}
	if pace == mesh.Soon && !k.syncIsDue.Swap(true) {
		time.AfterFunc((chans.UntilNext(step)+afterStep)%step, func() {
			k.syncIsDue.Store(false)
			k.log.Hurry()
		})
	}
}
