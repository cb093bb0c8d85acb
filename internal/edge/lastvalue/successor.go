package lastvalue

import (
	"iter"
	"slices"
	"sort"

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

// successor is a change as such a gateway would have it.
type successor struct {
	*Change
	began sample.Time
}

// successors ranges over a change's, each with the part of a span from just before it began.
func (all *Lives) successors(c *Change, held sample.Span) iter.Seq2[successor, sample.Span] {
	return func(yield func(successor, sample.Span) bool) {
		l := all.gatewayOf(c)
		for range all.list {
			var began sample.Time
			if l, began = all.successorOf(l); l == nil || c.isWill() || began+AliveGap < c.Dated {
				return
			}
			next := successor{new(*c), began}
			next.Gateway = l.Gateway
			if span := held.Clip(since(next.began - AliveGap)); !span.Empty() && all.isFollowed(next.Change) && !yield(next, span) {
				return
			}
		}
	}
}

// successorOf returns nil if a gateway has none.
func (all *Lives) successorOf(last *life) (_ *life, began sample.Time) {
	for _, l := range all.list {
		if shared := l.kinds & last.kinds; shared == 0 || shared != min(l.kinds, last.kinds) || l.Source != 0 || len(l.beats) == 0 {
			continue
		}
		began = l.beats[0].From
		endsThen := func(run sample.Span) bool {
			return sample.Span{From: max(run.From+AliveGap, run.To-2*AliveGap), To: run.To}.Has(began)
		}
		if slices.ContainsFunc(last.beats, endsThen) {
			return l, began
		}
		if end := l.resendsEndOf(last); end != 0 {
			return l, end
		}
	}
	return nil, 0
}

// resendsEndOf returns where another's signs had stopped when it first appeared, if its own go on from just before there. Otherwise it returns zero.
func (l *life) resendsEndOf(last *life) (end sample.Time) {
	const longestResend = sample.Minute
	n := sort.Search(len(last.beats), func(i int) bool { return last.beats[i].From >= l.appeared })
	if n == 0 || l.appeared <= last.appeared+AliveGap {
		return 0
	}
	end = last.beats[n-1].To - AliveGap
	if end >= l.appeared || l.beats[0].From < end-longestResend || len(l.beats.alive(sample.Span{From: end, To: end + AliveGap})) == 0 {
		return 0
	}
	return end
}
