package source_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

const bearings sample.KindID = 0

// sendBearings sends a second of every other one of the six, from some sensor on.
func (f *farm) sendBearings(first uint16, s sample.Time) {
	var readings []series.Reading
	for sensor := first; sensor < 6; sensor += 2 {
		for t := f.at(s) + second/10; t <= f.at(s+1); t += second / 10 {
			readings = append(readings, series.Reading{Time: t, Sensor: sensor, Value: (t - f.t0).Seconds()})
		}
	}
	f.keep("c", log.Entry{
		Turbine: 1, Form: log.Field, Arrived: sample.Now(), Kinds: sample.KindsOf(bearings), Span: sample.Span{From: readings[0].Time - 1, To: f.at(s + 1)},
		Data: log.AppendSection(nil, bearings, series.AppendReadings(nil, readings)),
	})
}

// Two gateways share a kind. One's backlog leaps by 8 s and stalls, while the other is live, or after that has caught up.
func TestABacklogStaysInDoubtThoughAnotherGatewayOfItsKindIsLive(t *testing.T) {
	for _, rule := range []string{"read gearbox bearing temps | alert if above 1000", "read nacelle temp | alert if above 70"} {
		for stalled := range uint16(2) {
			for _, failsOver := range []bool{false, true} {
				t.Run(fmt.Sprint(rule, stalled, failsOver), func(t *testing.T) {
					story(t, func(f *farm) {
						f.SetRule(rule)
						f.route(edges...)
						isPartial := func() (is bool) {
							f.Read(func(farm *state.State) {
								is = slices.ContainsFunc(farm.Doubts, func(d state.Doubt) bool { return d.Leapt.Has(bearings) && d.Span.Has(f.at(40)) })
							})
							return is
						}
						for s := range sample.Time(340) {
							f.runUntil(s + 1)
							f.sendBearings(1-stalled, s)
							switch {
							case s < 20 || s >= 300:
								f.sendBearings(stalled, s)
							case s >= 90 && s < 95:
								for n := range sample.Time(5) {
									f.sendBearings(stalled, 28+(s-90)*5+n)
								}
							case s == 200 && failsOver:
								f.machines["a"].Stop()
								f.Evict("a")
								f.route("b", "c")
							case s == 299:
								if !isPartial() {
									t.Error("records are complete, though the backlog's times are unproved")
								}
								for rest := sample.Time(53); rest <= s; rest++ {
									f.sendBearings(stalled, rest)
								}
							}
						}
						if isPartial() {
							t.Error("records are partial, though both gateways are live")
						}
					})
				})
			}
		}
	}
}
