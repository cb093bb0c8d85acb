package source

import (
	"context"
	"slices"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// isUnsent reports whether no field gateway has sent anything of a group since its turbine's times came into doubt.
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
	isFieldGateways := func(e log.Entry) bool { return !isBatchGateways(&e) }
	return !slices.ContainsFunc(s.entries(ctx, c, inDoubt, true).Entries, isFieldGateways) // An earlier primary may have heard it.
}

func isBatchGateways(e *log.Entry) bool { return e.Form == log.Batch || e.Flags&log.Unsent != 0 }
