package flow

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// unanswered is a farm that counts its fetches, and answers none.
type unanswered struct {
	*farm
	small, large atomic.Int64
}

func (u *unanswered) Fetch(ctx context.Context, g sample.Group, _ sample.Span, _ bool, _ uint64) (series.Stretch, error) {
	if g.Kind == edgetest.NacelleTemp {
		u.small.Add(1)
	} else {
		u.large.Add(1)
	}
	<-ctx.Done()
	return series.Stretch{}, ctx.Err()
}

func TestAnEdgeThatTakesOverHasOneFetchOfEachChannelUnderWay(t *testing.T) {
	const heavy = "read converter module voltages | rolling mean 2 min | alert if above 1500"
	story(t, hot, func(f *farm) {
		var command state.Command
		f.Read(func(s *state.State) {
			command.Config = edgetest.NextConfig(s, append([]string{hot}, slices.Repeat([]string{heavy}, 6)...)...)
		})
		f.Apply(command)
		f.runUntil(150)
		ctx, cancel := context.WithCancel(f.t.Context())
		next := &unanswered{farm: f}
		runner := NewRunner(ctx, "a", next)
		defer runner.Wait()
		defer cancel()
		table := f.Table("a")
		f.Read(func(s *state.State) { runner.Place(s, table) })
		synctest.Wait()
		if small, large := next.small.Load(), next.large.Load(); small != 2 || large != 2 {
			f.t.Errorf("it is reading for %d of 2 small tasks, and %d of 12 large ones", small, large)
		}
	})
}
