package series

import (
	"slices"

	"github.com/windsnap/windsnap/internal/edge/lastvalue"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// These are package lastvalue's.
const (
	FollowEvery = lastvalue.FollowEvery
	Misnamed    = lastvalue.Misnamed
)

// UnfollowNotice ends, at a time, a gateway's Follow notices up to another.
func UnfollowNotice(gateway uint32, at, through sample.Time) Reading {
	return NoticeOf(lastvalue.Notice{Kind: lastvalue.Unfollow, Origin: lastvalue.Origin{Gateway: gateway}, From: through + sample.Millisecond, Time: at})
}

// Will is a value that the end of a connection gave a sensor.
type Will struct {
	Reading
	// After is the source time of the last sample before it that came with one, or zero.
	After sample.Time
}

// LastWill returns a sensor's latest sample, if that is a gateway's will. A will has no time, and came with the Doubt that ended its connection.
func LastWill(had []log.Entry, shape Shape, index int, gateway uint32) (_ Will, found bool) {
	g := gather(had, shape)
	if index >= len(g.sensors) || len(g.sensors[index].kept) == 0 {
		return Will{}, false
	}
	s := &g.sensors[index]
	last := s.kept[len(s.kept)-1]
	will := Will{Reading: last.Reading}
	for _, l := range s.kept {
		if l.HasTime() {
			will.After = l.Time
		}
	}
	cameWith := func(n lastvalue.Notice) bool {
		return n.Kind == lastvalue.Doubt && n.Gateway == gateway && n.Arrived == last.arrived
	}
	return will, last.Mode == Untimed && last.Gateway == gateway && slices.ContainsFunc(s.value.Notices(), cameWith)
}
