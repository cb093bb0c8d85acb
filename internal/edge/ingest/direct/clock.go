package direct

import (
	"slices"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// The farm finds a slow clock by periodic samples. For a server that has none, the times at which it publishes show the same.

const (
	// farBehind is the error from which the farm corrects a slow clock.
	farBehind = 10 * sample.Minute
	// A clock that is neverSet behind has dated its old values too. With less, those may be from when it was right.
	neverSet = 365 * 24 * sample.Hour
)

// checkClock gives an offset to the sensors that go by a server's clock, if that is far behind.
func (b *batch) checkClock(m *held) {
	lag := m.at - m.Span.To
	if b.Protocol != catalog.OPCUA || lag <= farBehind || slices.Contains(b.isPeriodic, true) {
		return
	}
	dated := sample.Span{From: m.Span.From - records.OnTime, To: m.Span.To + records.OnTime}
	var witness *Sensor
	from := dated.From
	for _, r := range m.Readings {
		if !r.Lost && (dated.Has(r.Time) || r.Initial && lag > neverSet && r.Time <= dated.To) {
			witness, from = &b.Sensors[r.Sensor], min(from, r.Time)
		}
	}
	if witness == nil || !b.hasRoom() {
		return
	}
	b.write.MeasureSlowClock(b.part, witness.id(), m.Span.To, lag, farBehind, func() (c records.Clock) {
		last := slices.Clone(b.latest)
		noteLatest(last, b.held)
		for i := range b.Sensors {
			if last[i].connected != m.connected || last[i].Time <= dated.To { // Else its source has a clock of its own.
				c.Sensors = append(c.Sensors, b.Sensors[i].id())
			}
		}
		slices.Sort(c.Sensors)
		c.From = from
		return c
	})
}

func (s *Sensor) id() records.SensorID { return records.SensorOf(s.Kind, uint16(s.Index)) }
