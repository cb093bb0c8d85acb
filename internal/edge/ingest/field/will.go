package field

import (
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

// id is the client's, as notices have it.
func (s *Sender) id() uint32 { return 1 + s.client%series.MaxSource }

// vouch is for each of the will's sensors that a part is the first to give a value. There may be no sender.
func (s *Sender) vouch(w *Write, p *Part, losses []loss) {
	if s == nil {
		return
	}
	for _, one := range s.will {
		if one.id != p.entry.ID || int(one.sensor.Kind) >= len(p.readings) {
			continue
		}
		givesValue := slices.ContainsFunc(p.readings[one.sensor.Kind], func(r series.Reading) bool { return r.IsSample() && int(r.Sensor) == one.sensor.Index })
		isLast := func(l loss) bool { return l.sensor == one.sensor && !l.followed }
		switch {
		case slices.ContainsFunc(losses, isLast):
			one.refused = true
		case givesValue:
			one.refused = false
			if one.since == 0 {
				one.since = w.Came
				p.add(one.sensor, series.Reading{Time: w.Came + 1, Gateway: p.gateway, Source: s.id(), Mode: series.Affirm})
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

// EndWithWill is for the write that is to have the will itself, whose values hold whatever becomes of this edge.
// It takes when the connection seems to have ended, by the farm's clock.
func (s *Sender) EndWithWill(w *Write, at sample.Time) {
	for _, one := range s.will {
		if one.since == 0 {
			continue
		}
		if p := w.Turbine(0, []byte(one.turbine)); p != nil {
			at = max(at, one.since+2)
			p.addNotice(one.sensor, series.Doubt, at-1, at-1-one.since)
		}
	}
	s.will, w.willOf, w.untimed = nil, s.id(), at+1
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
