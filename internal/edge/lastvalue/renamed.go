package lastvalue

import (
	"iter"
	"slices"
	"sort"

	"github.com/windsnap/windsnap/internal/sample"
)

// Stored logs may have a gateway that went on under new credentials before it had a record, and so under another name. Their Follow
// notices sum up, as bits, which kinds each name's signs of life were of. If one's began just as another's stopped, on the same kinds,
// the values hold and are unsure. No notice is written with those bits any more, so this bears on no later change of name.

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
