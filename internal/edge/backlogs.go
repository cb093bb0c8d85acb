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
		e.runner.SetUnread(e.backlogs.Unread())
		own, each := e.backlogs.FarBehind()
		e.sched.SetBehind(max(own, each[len(each)/2])) // Any edge's backlogs are work for all, unless it alone has them.
		if sent := e.gate.Spread(own, each); sent > 0 {
			e.opts.Log.Info("asking gateways to take their backlogs to other edges", "connections", sent, "turbines_behind", own)
		}
	}
}

func (e *Edge) farBehind() (turbines int, worst sample.Time) {
	return e.backlogs.Unread().FarBehind(sample.Now())
}
