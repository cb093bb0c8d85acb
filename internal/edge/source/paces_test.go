package source_test

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const tick = second / 5

// pace is a gateway of the turbine whose nacelle is a switch. It is late by less than nothing if its clock is fast.
type pace struct {
	every, late sample.Time
	hasSwitch   bool
}

func (f *farm) sendSwitch(flags log.Flags, span sample.Span, readings ...series.Reading) {
	f.keep("c", log.Entry{
		Turbine: 1, Form: log.Field, Flags: flags, Arrived: sample.Now(), Span: span,
		Kinds: sample.KindsOf(nacelle.Kind), Data: log.AppendSection(nil, nacelle.Kind, series.AppendReadings(nil, readings)),
	})
}

func (f *farm) sendReport(r series.Reading) {
	f.sendSwitch(log.Changes, sample.Span{From: r.Time - 1, To: r.Time}, r)
}

// sendSigns has gateways 1, 3 and so on send signs of life between two seconds. Those that have the switch report it at the tenth.
func (f *farm) sendSigns(from, to sample.Time, gateways ...pace) {
	for t := from*second + tick; t <= to*second; t += tick {
		time.Sleep(time.Duration(f.t0 + t - sample.Now()))
		for i, g := range gateways {
			id, end := uint32(2*i+1), f.t0+t-g.late
			if t%sample.Minute == tick {
				f.sendReport(series.Reading{Time: f.t0 + t, Gateway: id, Mode: series.Follow})
			}
			if t == 10*second && g.hasSwitch {
				f.sendReport(series.Reading{Time: f.at(1), Gateway: id, Value: 1})
			}
			if t%g.every == 0 {
				f.sendSwitch(0, sample.Span{From: end - g.every, To: end}, series.Reading{Time: end, Gateway: id, Mode: series.Alive})
			}
		}
	}
}

func (f *farm) readSwitch() {
	f.reportOnChange()
	f.SetRule("read nacelle temp | alert if above 70")
	f.route(edges...)
}

func (f *farm) lateAt() (index uint64) {
	f.Read(func(s *state.State) { index = s.LateAt })
	return index
}

func TestGatewaysAtDifferentPacesBringNoLateInput(t *testing.T) {
	prompt := pace{every: tick, hasSwitch: true}
	for name, gateways := range map[string][]pace{
		"the other is slower":         {prompt, {every: second}},
		"the other is late":           {prompt, {every: tick, late: 6 * second}},
		"the other is very late":      {prompt, {every: second, late: 40 * second}},
		"the switch's is slower":      {{every: 5 * second, hasSwitch: true}, {every: tick}},
		"the switch's is late":        {{every: tick, late: 6 * second, hasSwitch: true}, {every: tick}},
		"the switch's clock is fast":  {{every: tick, late: -3 * second / 2, hasSwitch: true}, {every: tick, late: second}},
		"the other's clock is fast":   {{every: tick, late: second, hasSwitch: true}, {every: tick, late: -3 * second / 2}},
		"both have it, one is slower": {prompt, {every: second, hasSwitch: true}},
		"both have it, one is late":   {prompt, {every: tick, late: 6 * second, hasSwitch: true}},
	} {
		t.Run(name, func(t *testing.T) {
			story(t, func(f *farm) {
				f.readSwitch()
				f.sendSigns(0, 60, gateways...)
				learnt := f.lateAt()
				f.sendSigns(60, 130, gateways...)
				if f.lateAt() != learnt {
					spans, _ := f.late()
					t.Errorf("late input is listed up to %.1f s", (spans[len(spans)-1].To - f.t0).Seconds())
				}
				if given := f.pushed(60); len(given.Holes) > 0 || given.Span.To < f.at(120) {
					t.Errorf("its task got as far as %.1f s, with %d holes", (given.Span.To - f.t0).Seconds(), len(given.Holes))
				}
			})
		})
	}
}

// They are no late input, but the carries that they land behind must not have a pause in their place.
func TestALateGatewaysSignsUpholdAValueThatItReportsLater(t *testing.T) {
	story(t, func(f *farm) {
		f.readSwitch()
		first, other := pace{every: tick, hasSwitch: true}, pace{every: tick, late: 20 * second}
		f.sendSigns(0, 130, first, other)
		f.sendReport(series.Reading{Time: f.at(1), Gateway: 3, Value: 1})
		first.every = sample.Forever
		f.sendSigns(130, 180, first, other)
		stretch := f.fetch(f.span(135, 145))
		for _, c := range stretch.Caveats {
			if c.Unsure == records.GatewayPaused {
				t.Errorf("it is unsure since %.1f s", (c.Since - f.t0).Seconds())
			}
		}
		if stretch.Span != f.span(135, 145) || len(stretch.Holes) > 0 {
			t.Errorf("it reads %v, with holes %v", stretch.Span, stretch.Holes)
		}
	})
}
