package flow

import (
	"context"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/state"
)

// The roster has a new placement's tasks a moment before that is in force.
func TestNoWaiverIsGivenWhileTasksAreBeingPlaced(t *testing.T) {
	story(t, hot, func(f *farm) {
		ctx, cancel := context.WithCancel(f.t.Context())
		runner := NewRunner(ctx, "a", f)
		defer runner.Wait()
		defer cancel()
		place := func() {
			table := f.Table("a")
			f.Read(func(s *state.State) { runner.Place(s, table) })
		}
		place()
		old := runner.placed.Load()
		f.setRules(hot, meanOf20s)
		place()
		runner.placed.Store(old)
		f.runUntil(10)
		if progress, _, _ := runner.survey(nil, true); progress.Usual != nil {
			t.Errorf("it gave %+v", progress)
		}
	})
}
