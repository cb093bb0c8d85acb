package task

import (
	"time"

	"github.com/windsnap/windsnap/internal/edge/pubsub"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const (
	recallEvery = 500 * time.Millisecond
	// holderPatience is how long a task waits for an absent edge, for what its source can't send again.
	holderPatience = 3 * time.Second
)

// recovery is an input's wait for its gateway to send again what no edge in reach has.
type recovery struct {
	askedAt time.Time
	asked   sample.Time // The end of what was asked for then.
	began   time.Time
	covers  sample.Time // A loss before this is part of the wait that began then.
}

// awaited returns where a task must stop in a span, to wait for its gateway. However slow the
// farm is, it waits until the gateway has answered, has fallen silent or has had time to forget.
func (in *input) awaited(node *pubsub.Node, got *pubsub.Gathered, span sample.Span) sample.Time {
	t, w, now := in.task, &in.recovery, time.Now()
	if in.silent {
		return span.To
	}
	// What comes before the warm-up can't change an alert.
	span.From = max(span.From, t.since-t.rule.Plan.WarmUp(), sample.At(now)-pubsub.GatewayKeeps)
	var lost, awaited, away sample.Span
	holes := map[sample.Group]sample.Spans{}
	for k, kind := range in.kinds {
		g := sample.Group{Turbine: in.shard.Turbine, Kind: kind}
		for _, gap := range got.Gaps(k) {
			if gap.Reason == records.SourceSilent || gap.Reason == records.SourceDropped {
				continue
			}
			if gap.Span = gap.Span.Clip(span); gap.Open {
				away = away.Hull(gap.Span)
			}
			lost = lost.Hull(gap.Span)
			for _, hole := range got.Facts.Forgotten.Holes(gap.Span) {
				holes[g], awaited = holes[g].Add(hole), awaited.Hull(hole)
			}
		}
	}
	if !lost.Empty() && lost.From >= w.covers {
		w.began, w.covers = now, in.head
	}
	if !awaited.Empty() && (awaited.From >= w.asked || now.Sub(w.askedAt) >= recallEvery) {
		node.Recall(holes)
		w.askedAt, w.asked = now, awaited.To
	}
	if now.Sub(w.began) < holderPatience {
		awaited = awaited.Hull(away)
	}
	if awaited.Empty() {
		return span.To
	}
	return awaited.From
}
