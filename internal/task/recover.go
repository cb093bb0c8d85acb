package task

import (
	"time"

	"github.com/windsnap/windsnap/internal/pubsub"
	"github.com/windsnap/windsnap/internal/report"
	"github.com/windsnap/windsnap/internal/sample"
)

// recovery is an input's wait for its gateway to send again what no edge in reach has.
type recovery struct {
	asked   sample.Time // The gateway has been asked for everything up to here.
	from    sample.Time // The first time that is still awaited.
	givenUp time.Time
}

// awaited returns where a task must stop in a span, to wait for a resend. It waits only
// while the resend makes progress, since its new alerts wait too.
func (in *input) awaited(node *pubsub.Node, got *pubsub.Gathered, span sample.Span) sample.Time {
	t, w, now := in.task, &in.recovery, time.Now()
	// What comes before the warm-up can't change an alert.
	span.From = max(span.From, t.since-t.rule.Plan.WarmUp(), sample.At(now)-pubsub.GatewayKeeps)
	var lost sample.Span
	for k := range in.kinds {
		for _, gap := range got.Gaps(k) {
			if gap.Reason != report.SourceSilent && gap.Reason != report.SourceDropped {
				lost = lost.Hull(gap.Span.Clip(span))
			}
		}
	}
	switch waiting := now.Before(w.givenUp); {
	case in.silent || lost.Empty():
		return span.To
	case lost.From >= w.asked:
		node.AskResend(in.shard, lost)
		*w = recovery{asked: in.head, from: lost.From, givenUp: now.Add(pubsub.ResendPatience)}
	case !waiting:
		return span.To
	case lost.From > w.from:
		w.from, w.givenUp = lost.From, now.Add(pubsub.ResendPatience)
	}
	return lost.From
}
