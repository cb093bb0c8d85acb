package lastvalue

import "github.com/windsnap/windsnap/internal/sample"

// FollowEvery is how often a Follow notice is due while an origin sends signs of life.
const FollowEvery = sample.Minute

// following is an origin's Follow and Unfollow notices.
type following struct {
	follows   instants
	unfollows notices
}

// followed returns the times in which a change holds only while the origin is alive.
// For one with no signs of life there are none, since nothing could show it.
func (f *following) followed(c *Change, asHeard bool) (spans sample.Spans) {
	for from := f.follows.first(c.Dated - 2*FollowEvery); from != sample.Forever; {
		end, through := f.endOf(from, asHeard)
		spans = spans.Add(sample.Span{From: from, To: end})
		if end == sample.Forever {
			break
		}
		from = f.follows.first(through + 1)
	}
	return spans
}

// endOf returns when the Follow of some time ends, or sample.Forever, and up to when others end with it.
func (f *following) endOf(follow sample.Time, asHeard bool) (end, through sample.Time) {
	end = sample.Forever
	for i := range f.unfollows {
		n := &f.unfollows[i]
		at := n.Time
		if asHeard {
			at = max(at, n.Arrived-AliveGap)
		}
		if n.From >= follow && at < end {
			end, through = at, n.From
		}
	}
	return end, through
}

// isCurrent reports whether a change just after a time would be followed.
func (f *following) isCurrent(t sample.Time) bool {
	last := f.follows.last(t)
	if last < t-FollowEvery*3/2 {
		return false
	}
	end, _ := f.endOf(last, false)
	return end > t
}

// from returns the notices that bear on what follows a time.
func (f *following) from(t sample.Time) following {
	rest := following{follows: f.follows.fromLast(t)}
	for _, n := range f.unfollows {
		if len(rest.follows) == 0 || n.From >= rest.follows[0] {
			rest.unfollows = append(rest.unfollows, n)
		}
	}
	return rest
}
