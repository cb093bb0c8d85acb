// Package turns lets only so many pieces of work go on at once, and says which can wait.
package turns

import (
	"context"
	"sync"
	"time"
)

// patientEvery is how often patient work gets a turn while other work waits too.
const patientEvery = 8

// RestAfter returns how long to rest after work that began at some time, so that it takes a fifth of a processor.
// That is bounded, since the work may have been kept waiting, or its machine frozen.
func RestAfter(began time.Time) time.Duration { return 4 * min(time.Since(began), time.Second) }

type patientKey struct{}

// Patiently marks the work that is done under a context as able to wait.
func Patiently(ctx context.Context) context.Context {
	return context.WithValue(ctx, patientKey{}, true)
}

// IsPatient reports whether a context has that mark.
func IsPatient(ctx context.Context) bool { return ctx.Value(patientKey{}) != nil }

type hurriedKey struct{}

// Hurried says whether an alert is likely to be waiting for the work that is done under a context.
func Hurried(ctx context.Context, is bool) context.Context {
	return context.WithValue(ctx, hurriedKey{}, is)
}

// IsHurried reports what Hurried has said of a context.
func IsHurried(ctx context.Context) bool { return ctx.Value(hurriedKey{}) == true }

// RankNow returns the rank of work that asks for a turn now. Hurried work overtakes only what has waited for under a second, so none starves.
func RankNow(isHurried bool) int64 {
	if isHurried {
		return time.Now().Add(-time.Second).UnixNano()
	}
	return time.Now().UnixNano()
}

// Turns is safe for concurrent use. Work can't be interrupted, so if patient work has every turn, there is one more for the rest.
type Turns struct {
	mu              sync.Mutex
	free            int // It is -1 while that extra turn is out.
	urgentAtWork    int
	overtakers      int // Since patient work last got a turn.
	urgent, patient queue
	rationed        bool
	resting         int // The pieces of patient work whose rests are not over.
}

// New returns turns of which some number can be taken at once.
func New(atOnce int) *Turns { return &Turns{free: atOnce} }

// Do calls work in its turn, also if ctx has ended by then.
func (t *Turns) Do(ctx context.Context, work func()) {
	patient := IsPatient(ctx)
	<-t.ask(patient, RankNow(IsHurried(ctx)))
	defer t.leave(patient, time.Now())
	work()
}

// Ration says whether patient work must leave the processors, most of the time, to work that takes no turns.
func (t *Turns) Ration(rationed bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.rationed = rationed
}

func (t *Turns) ask(patient bool, rank int64) <-chan struct{} {
	t.mu.Lock()
	defer t.mu.Unlock()
	waiting := &t.urgent
	if patient {
		waiting = &t.patient
	}
	w := waiting.join(rank)
	t.grant()
	return w.turn
}

func (t *Turns) leave(patient bool, began time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.free++
	if !patient {
		t.urgentAtWork--
	} else if t.rationed {
		t.resting++
		time.AfterFunc(RestAfter(began), t.endRest)
	}
	t.grant()
}

func (t *Turns) endRest() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.resting--
	t.grant()
}

func (t *Turns) grant() {
	for {
		patientsTurn := len(t.patient) > 0 && t.resting == 0 && (len(t.urgent) == 0 || t.overtakers >= patientEvery-1)
		switch {
		case patientsTurn && t.free > 0:
			t.overtakers = 0
			t.start(&t.patient)
		case len(t.urgent) > 0 && (t.free > 0 || t.urgentAtWork == 0):
			t.overtakers += min(len(t.patient), 1)
			t.urgentAtWork++
			t.start(&t.urgent)
		default:
			return
		}
	}
}

func (t *Turns) start(waiting *queue) {
	t.free--
	waiting.letFirstGo()
}
