package receivers

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/windsnap/windsnap/internal/web/model"
	"github.com/windsnap/windsnap/internal/web/notify"
)

// doubtfulRest is how long an edge that may lack alerts stays away, once its connection has ended. An edge on the
// other side of a partition may have taken that, and know better.
const doubtfulRest = time.Minute

// show is this edge's part in keeping the states at one broker. Of the edges in reach, one that is sure of the farm's
// alerts goes before one that is not, then the one that has the connection, then the first by name that has not failed.
// Should two think that it is their turn, the broker still has only one at a time.
type show struct {
	*Teller
	id                     string
	isSure                 func() bool
	isConnected, hasFailed atomic.Bool
	restsUntil             time.Time
}

// Show keeps the states at a broker, which has some place in the settings, until ctx ends.
func (t *Teller) Show(ctx context.Context, number int, hook model.Webhook, states notify.States, isSure func() bool) {
	s := &show{Teller: t, id: digest("states", notify.BrokerPlace(&hook)), isSure: isSure}
	t.mu.Lock()
	t.shows[s.id] = s
	t.mu.Unlock()
	defer func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		delete(t.shows, s.id)
		delete(t.problems, s.id)
	}()
	t.sender.Show(ctx, notify.Board{
		Hook: func() (model.Webhook, bool) { return hook, true }, States: states, MayStay: s.hasTurn,
		MayConnect: func(ctx context.Context) bool {
			s.isConnected.Store(false)
			return s.hasTurn(ctx) && (isSure() || time.Now().After(s.restsUntil))
		},
		Outcome: func(_ context.Context, err error) {
			if wasConnected := s.isConnected.Swap(err == nil); wasConnected && !isSure() {
				s.restsUntil = time.Now().Add(doubtfulRest)
			}
			if s.hasFailed.Store(err != nil); err == nil {
				s.setProblem("")
			} else {
				s.setProblem(fmt.Sprintf("%s is not taking the turbines' states: %.200s", label(number, &hook), err))
			}
		},
	})
}

func (s *show) setProblem(text string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.problems[s.id] = text; text == "" {
		delete(s.problems, s.id)
	}
}

func (s *show) answer() *Answer {
	return &Answer{Failed: s.hasFailed.Load(), Sending: s.isConnected.Load(), Doubtful: !s.isSure()}
}

func (s *show) hasTurn(ctx context.Context) bool {
	own, hasTurn := s.answer(), true
	for edge, other := range s.farm.Ask(ctx, s.id) {
		if goesFirst(other, own, edge < s.self) {
			if hasTurn = false; other.Sending { // The broker works, so this edge's failure is over or harmless.
				s.hasFailed.Store(false)
				s.setProblem("")
			}
		}
	}
	return hasTurn
}

// goesFirst reports whether another edge's claim is the better.
func goesFirst(other, own *Answer, hasEarlierName bool) bool {
	switch {
	case other.Failed:
		return false
	case other.Doubtful != own.Doubtful:
		return own.Doubtful
	case other.Sending != own.Sending:
		return other.Sending
	}
	return own.Failed || hasEarlierName
}
