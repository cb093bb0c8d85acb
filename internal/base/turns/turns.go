// Package turns lets only so many pieces of work go on at once, and says which can wait.
package turns

import (
	"context"
	"sync"
)

// patientEvery is how often patient work gets a turn while other work waits too.
const patientEvery = 8

type patientKey struct{}

// Patiently marks the work that is done under a context as able to wait.
func Patiently(ctx context.Context) context.Context {
	return context.WithValue(ctx, patientKey{}, true)
}

// IsPatient reports whether a context has that mark.
func IsPatient(ctx context.Context) bool { return ctx.Value(patientKey{}) != nil }

// Turns is safe for concurrent use.
type Turns struct {
	mu              sync.Mutex
	free, given     int
	urgent, patient []chan struct{} // Those that wait, each in the order in which they came.
}

// New returns turns of which some number can be taken at once.
func New(atOnce int) *Turns { return &Turns{free: atOnce} }

// Do calls work in its turn, also if ctx has ended by then.
func (t *Turns) Do(ctx context.Context, work func()) {
	<-t.ask(IsPatient(ctx))
	defer t.passOn()
	work()
}

func (t *Turns) ask(patient bool) <-chan struct{} {
	t.mu.Lock()
	defer t.mu.Unlock()
	turn := make(chan struct{})
	switch {
	case t.free > 0:
		t.free--
		close(turn)
	case patient:
		t.patient = append(t.patient, turn)
	default:
		t.urgent = append(t.urgent, turn)
	}
	return turn
}

func (t *Turns) passOn() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.given++
	queue := &t.urgent
	patientsTurn := len(t.patient) > 0 && t.given%patientEvery == 0
	if patientsTurn || len(t.urgent) == 0 {
		queue = &t.patient
	}
	if len(*queue) == 0 {
		t.free++
		return
	}
	close((*queue)[0])
	*queue = (*queue)[1:]
}
