package edge

import (
	"context"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/edge/presence"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

const (
	// Audits and waivers are committed on the second, and a move voids those that are on their way. Just after them, fewest entries stray.
	takePhase = 250 * time.Millisecond
	// takePatience is the longest that a slow task, or windows that keep ending, put off the next share.
	takePatience = 5 * sample.Second
)

// runTakingBack asks for this edge's own work, one share at a time, each when those before it run.
func (e *Edge) runTakingBack(ctx context.Context) {
	var took sample.Time
	for chans.Sleep(ctx, chans.UntilNext(time.Second)+takePhase) {
		var share *state.Share
		e.Read(func(s *state.State) { share = e.nextShare(s, took) })
		if share != nil && e.Led() {
			took = sample.Now()
			_ = e.Commit(ctx, state.Command{Release: share}) // If that fails, it is still astray.
		}
	}
}

// nextShare returns nil if there is none, or it is too soon after the last.
func (e *Edge) nextShare(s *state.State, took sample.Time) *state.Share {
	now, member := sample.Now(), s.View.Edges[e.name]
	settled := s.View.At + sample.Time(presence.Settling) // Gateways are finding their way until then.
	astray := s.Astray(e.name)
	if len(astray) == 0 || member.Boot != e.boot || s.View.At <= now && now < settled {
		return nil
	}
	ready := s.UpToDate(astray, now-takePatience)
	if len(ready) > 0 {
		astray = ready
	}
	share, isEnding := s.Quietest(astray, now)
	if now < max(took, min(settled, now))+takePatience && (isEnding || len(ready) == 0 || !s.HasJudged(e.name, took)) {
		return nil
	}
	return &share
}
