package lastvalue

import (
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A break is a HungUp or an Unread. From its Time on, it is about each of its gateway's values that has not been reported since its From.

// fewBreaks is how many old ones are remembered one by one.
const fewBreaks = 16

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
		s.judgeSince(v, c, span, gateway.ends(), records.ConnectionLost)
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

// ends returns a gateway's HungUps. The network may hold up a connection's last packets until long after its client has
// gone on at another edge. Such an end is about no value that has been reported since that move.
func (l *life) ends() notices {
	ends := slices.Clone(l.hangUps)
	for i := range ends {
		end := &ends[i]
		var latest Notice
		for _, n := range l.clients.through(end.Time) {
			if n.Kind == Joined && n.Source == end.Source && n.From > latest.From {
				latest = n
			}
		}
		endsThat := func(n Notice) bool {
			return n.Kind != Joined && n.Source == end.Source && n.Entry.Taker == latest.Entry.Taker && latest.Time <= n.Time && n.Time <= end.Time
		}
		if latest.Kind == Joined && !slices.ContainsFunc(l.clients, endsThat) && !slices.ContainsFunc(l.hangUps, endsThat) {
			end.From = min(end.From, latest.From-2*sample.Millisecond) // The log keeps neither time finer than one.
		}
	}
	return ends
}

// thinnedEnds returns what is needed after a time of its HungUps, and of its clients' other notices.
func (l *life) thinnedEnds(t sample.Time) (hangUps, clients notices) {
	return l.ends().thinned(t), l.clients[max(0, len(l.clients.through(t))-fewBreaks):]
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
	old := len(list.through(t)) - fewBreaks
	if old < 2 {
		return list
	}
	rest := slices.Concat(list[:1], list[old:])
	rest[0].Source = 0
	for _, n := range list[1:old] {
		rest[0].From = max(rest[0].From, n.From+sample.Millisecond) // The log keeps it no finer.
	}
	return rest
}
