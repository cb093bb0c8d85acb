package stage

import (
	"fmt"
	"log/slog"
	"runtime/debug"
)

// Guard stops one run of a rule at its first panic. Every edge would replay the same rule
// and samples at each start, so a fault in a step must cost that rule alone.
type Guard struct {
	// Failure is nil until work has panicked. The stages must not be used after that.
	Failure error
}

// Do calls work, unless some has panicked. It reports whether that has returned.
func (g *Guard) Do(work func()) (done bool) {
	if g.Failure != nil {
		return false
	}
	defer func() {
		if cause := recover(); cause != nil {
			g.Failure = fmt.Errorf("the rule has stopped at a fault in windsnap: %v", cause)
			slog.Error("a rule has stopped", "panic", cause, "stack", string(debug.Stack()))
		}
	}()
	work()
	return true
}
