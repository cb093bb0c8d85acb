package field

import (
	"cmp"
	"math/rand/v2"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/lastvalue"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// This file is for a protocol that numbers its messages, and may bring one source's on several connections.

// Missed is a doubt about a sensor, for a message that may yet come.
type Missed struct {
	turbine string
	sensor  catalog.Sensor
	notice  lastvalue.Notice
}

// Miss is AddDoubt for a Lost or LostAfter that Find can take back. It appends what that needs.
func (w *Write) Miss(list []Missed, p *Part, name []byte, r Reading) []Missed {
	var room [2]catalog.Sensor
	for _, s := range w.sensorsFor(room[:0], p, name, r) {
		if !w.index.cat.Kinds[s.Kind].OnChange {
			continue
		}
		t := r.Time
		if r.Mode == LostAfter {
			if !w.isLikely(p, s, t) {
				t = w.Arrived
			}
			t = min(w.Arrived, t+offsetAt(w.in.turbine(p.entry.ID).currentClocks(), idOf(s), t))
		}
		n := lastvalue.Notice{Kind: lastvalue.Lost, Traits: lastvalue.Numbered, Time: t + 1, From: cmp.Or(r.Born, t) + 1, Leg: uint32(r.Leg)}
		n.Gateway, n.Source = p.gateway, 1+rand.Uint32N(series.MaxSource)
		p.addApart(s, n)
		list = append(list, Missed{p.name, s, n})
	}
	return list
}

// Find takes back the doubts for a message that has come after all.
func (w *Write) Find(list []Missed) {
	for _, m := range list {
		if p := w.Turbine(noPlace, []byte(m.turbine)); p != nil && int(m.sensor.Kind) < len(p.readings) {
			m.notice.Kind, m.notice.From = lastvalue.Found, m.notice.Time
			p.addApart(m.sensor, m.notice)
		}
	}
}

// addApart adds a notice whose Source is no device's.
func (p *Part) addApart(s catalog.Sensor, n lastvalue.Notice) {
	sources := p.sources
	p.add(s, series.NoticeOf(n))
	p.sources = sources
}

// AddDoubt is Add for a reading that is no sample. Its time may be that of a write which began after this one, on another connection.
func (w *Write) AddDoubt(place int, p *Part, name []byte, r Reading) {
	arrived := w.Arrived
	if r.Mode != LostAfter {
		w.Arrived = max(arrived, r.Time)
	}
	w.Add(place, p, name, r)
	w.Arrived = arrived
}

// ReportsOnChange reports whether a name or tag is such a sensor's.
func (w *Write) ReportsOnChange(p *Part, name []byte) bool {
	s, ok := p.index.find(p, name)
	return ok && w.index.cat.Kinds[s.Kind].OnChange
}

// RefuseTag is RefuseSample, and lists the name whether or not it is a sensor's.
func (w *Write) RefuseTag(place int, p *Part, name []byte, t sample.Time, err error) {
	w.refuse(place, records.Refused{Reason: Malformed, Turbine: p.entry.ID, Tag: string(name)}, err.Error)
	wasRefusing := w.refusing
	w.refusing = true
	w.Add(place, p, name, Reading{Time: t})
	w.refusing = wasRefusing
}
