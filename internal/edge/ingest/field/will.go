package field

import (
	"cmp"
	"context"
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// A will is only in the memory of the edge that has its connection. So what that connection reports of the will's
// sensors is logged as a birth is: it holds only while this edge can tell of the connection's end.

// willed is a report-on-change sensor that a connection's will has a value for.
type willed struct {
	turbine string
	id      int
	sensor  catalog.Sensor
	// since is when the connection last vouched for its value, or zero. refused says that a change has been refused since.
	since   sample.Time
	refused bool
	// reported is when the connection first sent a sample of it, or zero.
	reported sample.Time
	former   *formerWill
}

// SetWill takes a write that has only the connection's will, and that is never committed.
func (s *Sender) SetWill(will *Write) {
	s.standing = will.in.Sink.Standing()
	for _, p := range will.parts {
		for id := range p.sensors() {
			if kind, index := id.Split(); will.index.cat.Kinds[kind].OnChange {
				s.will = append(s.will, &willed{turbine: p.name, id: p.entry.ID, sensor: catalog.Sensor{Kind: kind, Index: index}})
			}
		}
	}
}

// vouch adds an Affirm for each of the will's sensors that a part is the first to give a value, and says which client did.
// The part's samples have their offsets. There may be no sender.
func (s *Sender) vouch(ctx context.Context, w *Write, p *Part, losses []loss) {
	if s == nil || len(s.will) == 0 {
		return
	}
	s.findFormerWills(ctx, w, p)
	for _, one := range s.will {
		if one.id != p.entry.ID {
			continue
		}
		samples := one.samplesIn(p)
		givesValue := len(samples) > 0 && one.replaceFormer(p, samples, w.Came)
		if len(samples) > 0 {
			one.reported = cmp.Or(one.reported, w.Came)
		}
		isLast := func(l loss) bool { return l.sensor == one.sensor && !l.followed }
		switch {
		case slices.ContainsFunc(losses, isLast):
			one.refused = true
		case givesValue:
			one.refused = false
			if one.since == 0 {
				one.since = w.Came
				p.addNotice(one.sensor, series.Affirm, w.Came, 0)
				p.add(one.sensor, series.Name(s.client, firstReport, w.Came))
			}
		}
	}
}

// VouchAgain ends the doubt that the farm has cast on the will's sensors, if it has dropped this edge meanwhile, and no other.
// Call it when the connection has been read.
func (s *Sender) VouchAgain(w *Write) {
	if len(s.will) == 0 || w.Came != w.Arrived { // What is read on waking doesn't show that it is still alive.
		return
	}
	standing := w.in.Sink.Standing()
	if standing == s.standing {
		return
	}
	s.standing = standing
	for _, one := range s.will {
		vouched := one.since != 0 && !one.refused
		one.since = 0
		if !vouched {
			continue
		}
		if p := w.Turbine(0, []byte(one.turbine)); p != nil {
			one.since = w.Arrived
			p.add(one.sensor, series.Reading{Time: w.Arrived + 1, Value: series.Resumed, Gateway: p.gateway, Mode: series.Affirm})
		}
	}
}

// endWill is for a write that is to have the will itself, whose values hold whatever becomes of this edge.
// It returns the time, from at on, that the will must follow.
func (s *Sender) endWill(w *Write, at sample.Time) sample.Time {
	for _, one := range s.will {
		since := one.since
		if since == 0 && one.former != nil {
			since = one.reported // It has vouched for nothing, but the next connection knows a will by this notice.
		}
		if since == 0 {
			continue
		}
		if p := w.Turbine(0, []byte(one.turbine)); p != nil {
			at = max(at, since+2)
			p.addNotice(one.sensor, series.Doubt, at-1, at-1-since)
		}
	}
	s.will = nil
	return at
}

// CancelWill is for the write that has a proper goodbye. What the connection has vouched for then holds whatever becomes of this edge.
func (s *Sender) CancelWill(w *Write) {
	will := s.will
	s.will = nil
	if w.Came != w.Arrived { // It is read on waking, and the client may have a will at another edge by now.
		return
	}
	for _, one := range will {
		if one.since == 0 || one.refused {
			continue
		}
		if p := w.Turbine(0, []byte(one.turbine)); p != nil {
			at := max(w.Arrived, one.since+1)
			p.addNotice(one.sensor, series.Unbind, at, at-one.since)
		}
	}
}
