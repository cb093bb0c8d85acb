package series

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// FollowEvery is how often a Follow notice is due while a gateway sends periodic samples.
const FollowEvery = sample.Minute

// UnfollowNotice ends, at a time, a gateway's Follow notices up to another.
func UnfollowNotice(gateway uint32, at, through sample.Time) Reading {
	const roundedUp = sample.Millisecond
	return Reading{Time: at, Value: float64((at - through - roundedUp) / sample.Millisecond), Gateway: gateway, Mode: Unfollow}
}

// following is a gateway's Follow and Unfollow notices.
type following struct {
	follows   instants
	unfollows []logged // By time.
}

func (f *following) addUnfollow(notice logged) {
	at, have := slices.BinarySearchFunc(f.unfollows, notice, byTime)
	if !have {
		f.unfollows = slices.Insert(f.unfollows, at, notice)
	}
}

// followed returns the times in which a change holds only while the gateway is alive.
// For a gateway with no periodic samples there are none, since nothing could show it.
func (f *following) followed(change *logged, asHeard bool) (spans sample.Spans) {
	for from := f.follows.first(change.Farm() - 2*FollowEvery); from != sample.Forever; {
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
		notice := &f.unfollows[i]
		at := notice.Farm()
		if asHeard {
			at = max(at, notice.arrived-AliveGap)
		}
		if notice.born() >= follow && at < end {
			end, through = at, notice.born()
		}
	}
	return end, through
}

func (f *following) isFollowedAt(change *logged, t sample.Time, asHeard bool) bool {
	return f.followed(change, asHeard).Covers(sample.Span{From: t - 1, To: t})
}

// isCurrent reports whether a change just after a time would be followed.
func (f *following) isCurrent(t sample.Time) bool {
	last := f.follows.fromLast(t)
	if len(last) == 0 || last[0] > t || last[0] < t-FollowEvery*3/2 {
		return false
	}
	end, _ := f.endOf(last[0], false)
	return end > t
}

// since returns the notices that bear on what follows a time.
func (f *following) since(t sample.Time) following {
	rest := following{follows: f.follows.fromLast(t)}
	for _, notice := range f.unfollows {
		if len(rest.follows) == 0 || notice.born() >= rest.follows[0] {
			rest.unfollows = append(rest.unfollows, notice)
		}
	}
	return rest
}

// inForce returns the notices that a carry of some time must repeat.
func (f *following) inForce(gateway uint32, t sample.Time) (notices []logged) {
	rest := f.since(t)
	if len(rest.follows) > 0 {
		notices = append(notices, logged{Reading: Reading{Time: rest.follows[0], Gateway: gateway, Mode: Follow}})
	}
	return append(notices, rest.unfollows[:countThrough(rest.unfollows, t)]...)
}
