package lastvalue

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A break is a HungUp or an Unread. From its Time on, it is about each of its gateway's values that has not been reported since its From.

// judgeBreaks finds where a value has not been reported since one. Signs of life, and a connection that vouches, tell more than a HungUp does.
func (s *Sensor) judgeBreaks(v *Verdict, c *Change, held sample.Span, lives *Lives) {
	gateway := lives.gatewayOf(c)
	for _, n := range s.suspects.after(c.Dated - records.OnTime) {
		why := records.ConnectionLost
		if n.Traits&Subscribed != 0 {
			why = records.ServerPaused
		}
		v.addUnsure(held.Clip(sample.Span{From: n.Time, To: n.From}), why, n.Time)
	}
	s.judgeSince(v, c, held, gateway.unread, records.MessageUnread)
	if len(gateway.hangUps) == 0 || c.isWill() {
		return
	}
	presumed := sample.Spans{held}
	for _, l := range lives.livesOf(c) {
		presumed = presumed.Minus(l.followed(c, false))
	}
	for _, span := range presumed.Clip(sample.Span{To: s.affirms.first(0) - 1}) {
		s.judgeSince(v, c, span, gateway.hangUps, records.ConnectionLost)
	}
}

func (s *Sensor) judgeSince(v *Verdict, c *Change, held sample.Span, breaks notices, why records.Reason) {
	for _, n := range breaks.through(held.To) {
		if unsure := s.Unreported(c, n.From-1, held.Clip(since(n.Time))); !unsure.Empty() {
			v.addUnsure(unsure, why, max(c.Arrived, min(n.From, n.Time)))
			held.From = unsure.To
		}
	}
}

// addBreak keeps, of a break and one that stands for later ones too, the second.
func (list *notices) addBreak(n Notice) {
	if at, have := slices.BinarySearchFunc(*list, n, byTime); have {
		(*list)[at].From = max((*list)[at].From, n.From)
	} else {
		*list = slices.Insert(*list, at, n)
	}
}

// thinned keeps the latest few breaks up to a time. The others become one.
func (list notices) thinned(t sample.Time) notices {
	const few = 16
	old := len(list.through(t)) - few
	if old < 2 {
		return list
	}
	rest := slices.Concat(list[:1], list[old:])
	for _, n := range list[1:old] {
		rest[0].From = max(rest[0].From, n.From+sample.Millisecond) // The log keeps it no finer.
	}
	return rest
}
