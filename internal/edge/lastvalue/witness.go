package lastvalue

import (
	"iter"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

// Where several gateways report a sensor, the end of one's connection says nothing of the others. Each whose last word is the value
// in force, and whose own death would show, is a witness. One that has passed over a change is none: it may no longer read that sensor.

// words ranges over the reports and the history that had arrived by a time, the latest first.
func (s *Sensor) words(t sample.Time) iter.Seq[*Notice] {
	return func(yield func(*Notice) bool) {
		reports, history := s.reports[:arrivedBy(s.reports, t)], s.history[:arrivedBy(s.history, t)]
		for len(reports)+len(history) > 0 {
			list := &reports
			if len(reports) == 0 || len(history) > 0 && byMessage(history[len(history)-1], reports[len(reports)-1]) > 0 {
				list = &history
			}
			last := len(*list) - 1
			if !yield(&(*list)[last]) {
				return
			}
			*list = (*list)[:last]
		}
	}
}

// lastWords returns each origin's last word up to a time, if all since has given one value. It also returns the last word before those, or nil.
func (s *Sensor) lastWords(arrived, dated sample.Time) (same []*Notice, other *Notice) {
	for n := range s.words(arrived) {
		switch {
		case n.Time > dated:
		case len(same) > 0 && !sameValue(n.Value, same[0].Value):
			return same, n
		case len(same) < mostReporters && !slices.ContainsFunc(same, func(later *Notice) bool { return later.Origin == n.Origin }):
			same = append(same, n)
		}
	}
	return same, nil
}

// witnesses ranges over a change's, each with the part of a span that it speaks for.
func (s *Sensor) witnesses(c *Change, held sample.Span, lives *Lives) iter.Seq2[*Change, sample.Span] {
	return func(yield func(*Change, sample.Span) bool) {
		if !s.isShared || c.isWill() {
			return
		}
		offer := func(w *Change, span sample.Span) bool {
			watched := sample.Spans{}.Add(s.bound(w.Gateway, span.To))
			for _, l := range lives.livesOf(w) {
				watched = watched.Union(l.followed(w, false))
			}
			return w.Gateway == 0 || !slices.ContainsFunc(watched.Clip(span), func(part sample.Span) bool { return !yield(w, part) })
		}
		if !offer(c, held) {
			return
		}
		for twin, span := range s.allTwins(c, held) {
			if !offer(twin.Change, span) {
				return
			}
		}
		earlier, _ := s.lastWords(c.Arrived, c.Dated)
		for _, n := range earlier {
			span, later := held, s.reports[s.arrivedBy(n.Arrived):]
			if i := slices.IndexFunc(later, func(r Notice) bool { return r.Origin == n.Origin }); i >= 0 {
				span.To = min(span.To, later[i].Arrived+confirmsAfter)
			}
			if n.Origin != c.Origin && sameValue(n.Value, c.Value) && !offer(c.asReportedBy(n), span) {
				return
			}
		}
	}
}

// bound returns the time for which a gateway's connections, up to some time, would show their end.
func (s *Sensor) bound(gateway uint32, t sample.Time) (span sample.Span) {
	for _, n := range s.notices.through(t) {
		switch {
		case n.Gateway != gateway:
		case n.Kind == Affirm && span.To != sample.Forever:
			span = since(n.Time)
		case n.Kind == Unbind:
			span.To = min(span.To, n.Time)
		}
	}
	return span
}

// isOfAConnection reports whether a notice is about one of its gateway's.
func (n *Notice) isOfAConnection() bool { return n.Kind != Lost && n.Gateway != 0 && !n.isFarms() }

// with returns the sensor, to be read only, with the notices that pass a test.
func (s *Sensor) with(test func(*Notice) bool) *Sensor {
	part := *s
	part.notices, part.affirms = nil, nil
	for _, n := range s.notices {
		if test(&n) {
			part.Add(n)
		}
	}
	return &part
}

// ofGateway has only the notices of one gateway's connections.
func (s *Sensor) ofGateway(gateway uint32) *Sensor {
	return s.with(func(n *Notice) bool { return n.Gateway == gateway && (n.isOfAConnection() || n.Leg != 0) })
}

// lost returns the parts of a span in which a change is in doubt, whichever connections have ended.
func (s *Sensor) lost(c *Change, held sample.Span, lives *Lives) sample.Spans {
	return s.with(func(n *Notice) bool { return n.Kind == Affirm || !n.isOfAConnection() }).doubtedByAny(c, held, lives)
}

// gateways returns the last few whose connections have vouched for the sensor by a time.
func (s *Sensor) gateways(t sample.Time) (list []uint32) {
	for _, n := range slices.Backward(s.notices.through(t)) {
		if n.Kind == Affirm && len(list) < mostReporters && !slices.Contains(list, n.Gateway) {
			list = append(list, n.Gateway)
		}
	}
	return list
}

// newestCame returns when the word with the latest date up to some time first arrived.
func (s *Sensor) newestCame(t sample.Time) (arrived sample.Time) {
	var newest sample.Time
	for n := range s.words(sample.Forever) {
		if newest <= n.Time && n.Time <= t {
			newest, arrived = n.Time, n.Arrived
		}
	}
	return arrived
}

// witnessesInForce returns what is needed of them after a time.
func (s *Sensor) witnessesInForce(t sample.Time, lives *Lives) (inForce []Notice) {
	if len(s.history) == 0 && !s.isShared {
		return nil
	}
	for _, arrived := range [...]sample.Time{s.newestCame(t), sample.Forever} { // An old report may have come again since.
		same, other := s.lastWords(arrived, t)
		for _, n := range append(same, other) {
			if n != nil {
				inForce = append(inForce, *n)
			}
		}
	}
	if s.isShared {
		for _, gateway := range s.gateways(t) {
			inForce = append(inForce, s.ofGateway(gateway).doubtsInForce(t, lives)...)
		}
	}
	return inForce
}
