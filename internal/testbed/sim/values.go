package sim

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/windsnap/windsnap/internal/sample"
)

var le = binary.LittleEndian

// appendTable appends rows of adjacent sensors as little-endian float32.
func (t *Turbine) appendTable(dst []byte, kind sample.KindID, first, sensors int, start sample.Time, rows int) []byte {
	p, step := &t.model.profiles[kind], t.Step(kind)
	name := t.model.cat.Kinds[kind].Name
	key := derive(t.site.turbine, int(kind))

	var anomalies []*Event
	span := sample.Span{From: start - 1, To: start + sample.Time(rows-1)*step}
	for i, events := 0, t.Events(); i < len(events) && events[i].At <= span.To; i++ {
		if e := &events[i]; e.reach(step).To > span.From && e.bends(name) {
			anomalies = append(anomalies, e)
		}
	}

	size := len(dst)
	dst = slices.Grow(dst, 4*rows*sensors)[:size+4*rows*sensors]
	out := dst[size:]
	perStep, hz := 1/p.step, p.hz*perHz
	for row := range rows {
		m := moment{t.site, start + sample.Time(row)*step}
		level, strength, azimuth := p.level(m), 1.0, uint64(0)
		if p.loaded {
			strength = 0.7 + 0.4*m.load()
		}
		if p.swing != 0 {
			azimuth = m.azimuth()
		}
		instant := mix(uint64(m.at))
		for sensor := first; sensor < first+sensors; sensor++ {
			own := derive(key, sensor)
			centre, ripple := level+p.spread*signed(own), 0.0
			if p.flags {
				centre = flag(own, m.at)
			} else {
				tone := uint64(m.at)*uint64(int64(hz*(1+0.5*signed(own>>16)))) + own<<16
				ripple = p.swing*sine(azimuth+own) + p.tone*sine(tone) + p.noise*bell(mix(own^instant))
			}
			for _, e := range anomalies {
				centre = e.bend(centre, sensor, own, m.at, step)
			}
			// Adding zero turns -0 into 0, as a converter's integer would.
			code := math.RoundToEven((centre+ripple*strength)*perStep) + 0
			le.PutUint32(out, math.Float32bits(float32(code*p.step)))
			out = out[4:]
		}
	}
	return dst
}

// flag is a status bit. One in eight may change every 40 s, and the rest never do.
func flag(own uint64, at sample.Time) float64 {
	if own&7 == 0 {
		own = derive(own, int((at+sample.Time(own>>28))/(40*sample.Second)))
	}
	return float64(own >> 63)
}
