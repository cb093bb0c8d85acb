package simulation

import (
	"math/rand/v2"
	"slices"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// clockTolerance is how far a clock may be off before docs/ingest.md calls it wrong.
const clockTolerance = 2 * second

// read takes a gateway's samples of a span of true time.
func (g *gateway) read(span sample.Span) (readings []*reading) {
	for _, sensors := range g.kinds {
		if sensors[0].kind.OnChange {
			readings = g.readSwitch(readings, sensors[0], span)
		} else {
			readings = g.readPeriodic(readings, sensors, span)
		}
	}
	ahead := g.ahead(span.To)
	for _, x := range readings {
		x.boot, x.stamp = g.boot, x.taken+ahead
	}
	return readings
}

func (g *gateway) readPeriodic(readings []*reading, sensors []*sensor, span sample.Span) []*reading {
	kind := sensors[0].kind
	step, first := g.model.Step(kind.ID), g.model.SampleAt(kind.ID, g.booted+1)
	for beat := max(first, g.model.SampleAt(kind.ID, span.From+1-step)); beat <= span.To; beat += step {
		for i, s := range sensors {
			x := &reading{sensor: s, taken: beat + g.stagger(s, beat, step), seq: uint64((beat - first) / step)}
			if !span.Has(x.taken) || g.eventFor(sim.Gap, x) != nil {
				continue
			}
			x.value = g.model.Value(kind.ID, i, beat)
			if g.twin != nil && g.twin.rounds {
				g.round(x, i, beat)
			}
			if flagged := g.eventFor(badQuality, x); flagged != nil {
				x.quality = max(api.Bad, uint8(flagged.Value))
			}
			readings = append(readings, x)
		}
	}
	return readings
}

// stagger is how long after a beat a sensor with its own timestamps is read: up to half a step, and up to a tenth more at random.
func (g *gateway) stagger(s *sensor, beat, step sample.Time) sample.Time {
	if !g.ownStamps {
		return 0
	}
	own := sample.Time(s.Kind*31 + s.Sensor*17)
	if g.wobbles {
		draw := rand.New(rand.NewPCG(uint64(beat), uint64(own)))
		return sample.Time(draw.Int64N(int64(step*6/10))) / milli * milli
	}
	noise := (beat/step%1009 + own) * 7919 % 101
	return (own%50*step/100 + noise*step/1000) / milli * milli
}

// eventFor returns the event of a type that covers a reading, or nil.
func (g *gateway) eventFor(typ sim.Type, x *reading) *sim.Event {
	i := slices.IndexFunc(g.events, func(e sim.Event) bool {
		isItsSensor := (e.Kind == "" || e.Kind == x.sensor.kind.Name) && (e.Sensor == 0 || e.Sensor == x.sensor.Sensor)
		return e.Type == typ && isItsSensor && eventSpan(e).Has(x.taken)
	})
	if i < 0 {
		return nil
	}
	return &g.events[i]
}

// readSwitch reports the switch's changes. After a start or a silence, it first reports the value that stands.
func (g *gateway) readSwitch(readings []*reading, s *sensor, span sample.Span) []*reading {
	var seq uint64
	for _, x := range s.readings { // They are in order of farm time, and an earlier start's may come last.
		if x.boot == g.boot {
			seq = max(seq, x.seq+1)
		}
	}
	report := func(at sample.Time, value float64) {
		readings = append(readings, &reading{sensor: s, taken: at, value: float32(value), seq: seq})
		seq++
	}
	after, origin := span.From, g.run.origin+sample.Time(g.turbine-1)*g.run.tapsApart
	if g.isRenewed.Swap(false) || seq == 0 || !g.forgetful && g.during(sim.Silence).Meets(instant(span.From)) {
		after = min(span.To, (span.From/milli+1)*milli)
		report(after, g.run.tapAt(after-origin))
	}
	for _, t := range g.run.taps {
		if at := origin + t.at; after < at && at <= span.To {
			report(at, t.value)
		}
	}
	return readings
}

func instant(at sample.Time) sample.Span { return sample.Span{From: at - 1, To: at} }
