package cli

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/chans"
)

// links is which farms a watch can't hear. The feed doesn't say, and asking must not hold up an alert.
type links struct {
	down atomic.Pointer[[]int] // Nil until the first answer.
	told []int
}

// follow asks every few seconds, until ctx ends. If it gets no answer, the feed itself has a problem to tell of.
func (l *links) follow(ctx context.Context, server *client.API, farm int) {
	const every = 5 * time.Second
	for ok := true; ok; ok = chans.Sleep(ctx, every) {
		if fleet, err := server.Fleet(ctx); err == nil {
			l.down.Store(new(unlinked(&fleet, farm)))
		}
	}
}

// tell notes each link that has gone or come back since the last call.
func (l *links) tell(s *Session) {
	down := l.down.Load()
	if down == nil {
		return
	}
	for _, farm := range *down {
		if !slices.Contains(l.told, farm) {
			s.note(noLink, farm, "Its alerts can't be seen until that is back")
		}
	}
	for _, farm := range l.told {
		if !slices.Contains(*down, farm) {
			s.note("The link to farm %d is back.", farm)
		}
	}
	l.told = *down
}
