package lastvalue

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// IsHeardAlike reports whether a sensor is heard at the same times with a change as with the one before it alone: both go only by the same signs of life.
func (s *Sensor) IsHeardAlike(before, c *Change, lives *Lives) bool {
	if len(s.notices)+len(s.suspects) > 0 || s.isShared || before.Origin != c.Origin || (before.Traits|c.Traits)&^(Dated|ByMessage) != 0 || !lives.isPlain() {
		return false
	}
	if successor, _ := lives.successorOf(lives.gatewayOf(c)); successor != nil {
		return false
	}
	watching := lives.watching(c, c.Dated, true)
	return watching != nil && watching == lives.watching(before, c.Dated, true)
}

// IsRepeated reports whether a Follow notice adds nothing for the changes up to its time.
func (all *Lives) IsRepeated(of Origin, at sample.Time) bool {
	return all.isPlain() && all.of(of).isCurrent(at)
}

// isPlain reports whether no origin has been given up, or has had its connection's breaks noted.
func (all *Lives) isPlain() bool {
	return !slices.ContainsFunc(all.list, func(l *life) bool { return len(l.unfollows)+len(l.hangUps)+len(l.unread)+len(l.clients) > 0 })
}
