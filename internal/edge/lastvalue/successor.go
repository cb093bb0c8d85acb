package lastvalue

import (
	"iter"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// A gateway goes by the name of its credentials. If a new name's signs of life begin just as another's stop, on the same sensors, that is
// one gateway with new credentials, or a second that may not read the first one's switches. The values hold, and are unsure.

// SignsOf sums up, in the bits that a notice's value has room for, which kinds an origin's signs of life are of, and whether some are heartbeats.
func SignsOf(kinds sample.Kinds, beats bool) float64 {
	var bits uint64
	for kind := range kinds.All() {
		bits |= 2 << (kind % 41)
	}
	if beats {
		bits |= 1
	}
	return float64(bits)
}

// successors ranges over a change as each such gateway would have it, with the part of a span from just before that began.
func (all *Lives) successors(c *Change, held sample.Span) iter.Seq2[*Change, sample.Span] {
	return func(yield func(*Change, sample.Span) bool) {
		for l := all.successorOf(all.gatewayOf(c)); l != nil && !c.isWill(); l = all.successorOf(l) {
			next, began := *c, l.beats[0].From
			if next.Gateway = l.Gateway; began+AliveGap < c.Dated {
				return
			}
			if span := held.Clip(since(began - AliveGap)); !span.Empty() && all.isFollowed(&next) && !yield(&next, span) {
				return
			}
		}
	}
}

// began takes a successor's change.
func (all *Lives) began(c *Change) sample.Time { return all.gatewayOf(c).beats[0].From }

// successorOf returns nil if a gateway has none.
func (all *Lives) successorOf(last *life) *life {
	for _, l := range all.list {
		endsThen := func(run sample.Span) bool {
			return sample.Span{From: max(run.From+AliveGap, run.To-2*AliveGap), To: run.To}.Has(l.beats[0].From)
		}
		if shared := l.kinds & last.kinds; shared != 0 && shared == min(l.kinds, last.kinds) && l.Source == 0 && len(l.beats) > 0 && slices.ContainsFunc(last.beats, endsThen) {
			return l
		}
	}
	return nil
}
