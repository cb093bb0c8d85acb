package lastvalue

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// Still stands for some last values that, from some time on, only a stop in their signs of life could keep from being known.
// It holds until their sensors are told anything, or their lives anything but that those signs go on.
type Still struct {
	lives  *Lives
	turn   uint64
	rest   sample.Span
	goesBy []*life
}

// Begin starts one that has no value yet.
func (st *Still) Begin(from sample.Time, lives *Lives) {
	*st = Still{lives: lives, turn: lives.turn, rest: sample.Span{From: from - 1, To: sample.Forever - 1}, goesBy: st.goesBy[:0]}
}

// Take adds a sensor's last change, as Judge takes it. It reports false if that is not so simple, and then spoils st.
// Otherwise it is its own only reporter, and Watching gives the same for all those times.
func (st *Still) Take(s *Sensor, c *Change, before []Change) bool {
	lives := st.lives
	isRenamed := slices.ContainsFunc(lives.list, func(l *life) bool { return l.kinds != 0 })
	if c.isWill() || s.isShared || isRenamed || slices.ContainsFunc(s.reports, func(r Notice) bool { return r.Origin != c.Origin }) {
		return false
	}
	v := Verdict{Unknown: s.doubted(c, st.rest, lives)}
	if s.judgeUnsure(&v, c, before, st.rest, lives); len(v.Unknown)+len(v.Unsure) > 0 {
		return false
	}
	for _, l := range lives.livesOf(c) {
		switch followed := l.followed(c, false); {
		case followed.Covers(st.rest):
			if !slices.Contains(st.goesBy, l) {
				st.goesBy = append(st.goesBy, l)
			}
		case followed.Meets(st.rest), c.Traits&Subscribed != 0 && l.Origin == c.Origin:
			return false
		}
	}
	return true
}

// Holds reports whether its lives have had no other news.
func (st *Still) Holds() bool { return st.lives != nil && st.turn == st.lives.turn }

// IsKnown reports whether Judge would have nothing to say of any of its values in a span.
func (st *Still) IsKnown(span sample.Span) bool {
	span.From--
	return span.From >= st.rest.From && !slices.ContainsFunc(st.goesBy, func(l *life) bool { return !l.sent.cover(span) })
}
