package lastvalue

import (
	"iter"
	"slices"
	"sort"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// A report that brings no new last value still says something of the one in force: that it holds, or that it may not.

// confirmsAfter is how long a Current report takes to count. By then no frontier has passed it, so it is late input only if the farm holds it up.
const confirmsAfter = 2 * sample.Second

// Backed returns the time for which a report that has been added may uphold a value, even if it is no new change.
func (s *Sensor) Backed(traits Traits, arrived sample.Time) sample.Span {
	if traits&Current == 0 && !s.isShared {
		return sample.Span{}
	}
	return since(arrived + confirmsAfter)
}

func (s *Sensor) addReport(n Notice) {
	list := &s.reports
	if n.Traits&Replayed != 0 {
		list = &s.history
	}
	at, have := slices.BinarySearchFunc(*list, n, byMessage)
	switch {
	case !have:
		*list = slices.Insert(*list, at, n)
	case byTime(n, (*list)[at]) > 0:
		(*list)[at] = n
	}
}

// Void drops the reports of some entries.
func (s *Sensor) Void(voided map[log.ID]bool) {
	isVoided := func(r Notice) bool { return voided[r.Entry] }
	s.reports, s.history = slices.DeleteFunc(s.reports, isVoided), slices.DeleteFunc(s.history, isVoided)
}

// arrivedBy counts the reports that had arrived by a time.
func (s *Sensor) arrivedBy(t sample.Time) int { return arrivedBy(s.reports, t) }

func arrivedBy(list []Notice, t sample.Time) int {
	return sort.Search(len(list), func(i int) bool { return list[i].Arrived > t })
}

// reportsInForce returns, of those dated up to a time, the last, the last that is Current, each origin's last, and all that take effect later.
func (s *Sensor) reportsInForce(t sample.Time) (inForce []Notice) {
	var hasLast, hasCurrent bool
	var origins []Origin
	for _, r := range slices.Backward(s.reports) {
		isCurrent := r.Traits&Current != 0
		isOriginsLast := len(origins) < mostReporters && !slices.Contains(origins, r.Origin)
		if r.Time > t || hasLast && (hasCurrent || !isCurrent) && !isOriginsLast {
			continue
		}
		inForce = append(inForce, r)
		if r.Arrived <= t-confirmsAfter {
			if hasLast, hasCurrent = true, hasCurrent || isCurrent; isOriginsLast {
				origins = append(origins, r.Origin)
			}
		}
	}
	return inForce
}

// confirmations splits a span at the Current reports. With each part it gives the arrival of the last, if that confirms a change, or zero.
func (s *Sensor) confirmations(c *Change, held sample.Span) iter.Seq2[sample.Span, sample.Time] {
	return func(yield func(sample.Span, sample.Time) bool) {
		var confirmed sample.Time
		for i, end := s.arrivedBy(c.Arrived-1), s.arrivedBy(held.To-confirmsAfter-1); i < end; i++ {
			r := &s.reports[i]
			if r.Traits&Current == 0 || r.Time > c.Dated {
				continue
			}
			if at := r.Arrived + confirmsAfter; at > held.From {
				if !yield(sample.Span{From: held.From, To: at}, confirmed) {
					return
				}
				held.From = at
			}
			if confirmed = r.Arrived; !sameValue(r.Value, c.Value) {
				confirmed = 0
			}
		}
		yield(held, confirmed)
	}
}

// judgePauses finds where a value has not been reported since a pause in its signs of life.
func (s *Sensor) judgePauses(v *Verdict, c *Change, held sample.Span, lives *Lives) {
	if lives.firstPause(c, c.Dated).To >= held.To {
		return
	}
	for rest, confirmed := range s.confirmations(c, held) {
		for !rest.Empty() {
			span := sample.Span{From: rest.From, To: min(rest.To, s.affirms.first(rest.From+2)-1)}
			rest.From = span.To
			reported := max(c.Dated, confirmed)
			if affirm := s.lastAffirm(span.From + 1); affirm != nil && affirm.Gateway == c.Gateway {
				if affirm.Traits&Numbered != 0 {
					continue
				}
				reported = max(reported, affirm.Time)
			}
			pause := lives.firstPause(c, reported)
			v.addUnsure(span.Clip(since(pause.To)), records.GatewayPaused, pause.From)
		}
	}
}

// judgeOrder finds where the last report to have arrived has an earlier time than the change in force, and another value.
// It was held up, or its clock has stepped back. Periodic samples that are as late as it tell which.
func (s *Sensor) judgeOrder(v *Verdict, c *Change, held sample.Span, lives *Lives) {
	for i, end := max(s.arrivedBy(c.Arrived), s.arrivedBy(held.From)-1), s.arrivedBy(held.To); i < end; i++ {
		r := &s.reports[i]
		if r.Time >= c.Dated || r.Gateway != c.Gateway || sameValue(r.Value, c.Value) {
			continue
		}
		span := held.Clip(since(r.Arrived))
		if i+1 < end {
			span.To = s.reports[i+1].Arrived
		}
		var told sample.Spans
		if r.Traits&(Current|Unguided) == 0 && r.Arrived-r.Time > records.OnTime {
			told = lives.gatewayOf(c).followed(c, false)
		}
		for _, part := range told.Holes(span) {
			v.addUnsure(part, records.OrderUnknown, r.Arrived)
		}
	}
}

// judgeTie is for changes that share a time, and so go by arrival. At different edges, one may have waited longer than the other.
func judgeTie(v *Verdict, c *Change, before []Change, held sample.Span) {
	isRival := func(b Change) bool { return b.Dated == c.Dated && b.Taker != c.Taker && !sameValue(b.Value, c.Value) }
	if slices.ContainsFunc(before, isRival) {
		v.addUnsure(held, records.OrderUnknown, c.Dated)
	}
}

// Unreported returns the part of a span in which no report of the sensor has arrived since a time.
func (s *Sensor) Unreported(c *Change, t sample.Time, held sample.Span) sample.Span {
	if c.Arrived > t {
		return sample.Span{}
	}
	if i := s.arrivedBy(t); i < len(s.reports) {
		held.To = min(held.To, s.reports[i].Arrived)
	}
	return held
}

// IsReportedAfter reports whether any report of the sensor has arrived since a time.
func (s *Sensor) IsReportedAfter(t sample.Time) bool { return s.arrivedBy(t) < len(s.reports) }
