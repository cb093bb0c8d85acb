package source

import (
	"context"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// isUnsent reports whether no gateway has sent anything of a group since its turbine's times came into doubt.
// The farm then holds back none of its samples, and must not say that it has yet to send them.
func (s *Stages) isUnsent(ctx context.Context, g sample.Group) bool {
	s.mu.Lock()
	c := s.channel(g)
	isUnheard := c != nil && c.hearing.last.IsZero()
	s.mu.Unlock()
	if !isUnheard {
		return false
	}
	inDoubt := sample.Span{From: sample.Now(), To: sample.Now()}
	s.Ledger.Read(func(farm *state.State) {
		for _, u := range farm.Undated {
			if u.Group.Turbine == g.Turbine {
				inDoubt.From = earlier(inDoubt.From, u.Settled)
			}
		}
	})
	inDoubt.From -= stepSeenWithin
	return len(s.entries(ctx, c, inDoubt, true).Entries) == 0 // An earlier primary may have heard it.
}
