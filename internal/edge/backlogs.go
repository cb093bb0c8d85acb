package edge

import (
	"context"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/sample"
)

// runBacklogs keeps the farm told of how far this edge is behind its gateways.
func (e *Edge) runBacklogs(ctx context.Context) {
	for chans.Sleep(ctx, chans.UntilNext(time.Second/2)) {
		e.backlogs.TellBrokenOff(e.gate.TakeBrokenOff())
		e.backlogs.Tell(e.gate.Behind())
		unread := e.backlogs.Unread()
		e.runner.SetUnread(unread)
		turbines, _ := unread.FarBehind(sample.Now())
		e.sched.SetBehind(turbines / max(1, len(e.mesh.Statuses())))
	}
}

func (e *Edge) farBehind() (turbines int, worst sample.Time) {
	return e.backlogs.Unread().FarBehind(sample.Now())
}
