package ingest_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
)

// holdRig is an edge with one gateway, which may send for turbine 7.
type holdRig struct {
	*ingest.Holds
	*ingest.Caller
	start sample.Time
}

// send has a message wait for its answer. Its samples end so many seconds after the start.
func (r *holdRig) send(end float64, wait time.Duration) {
	defer r.Wait()()
	defer r.Bring(log.Entry{Turbine: 7, Span: sample.Span{To: r.at(end)}, Kinds: sample.KindsOf(2)})()
	time.Sleep(wait)
}

func (r *holdRig) at(seconds float64) sample.Time {
	return r.start + sample.Time(seconds*float64(sample.Second))
}

func (r *holdRig) look(times int, isCrowded bool) {
	for range times {
		r.Look(isCrowded)
		time.Sleep(time.Second)
	}
}

func TestWhenAGatewayIsHeldBack(t *testing.T) {
	for name, c := range map[string]struct {
		story func(r *holdRig)
		want  string
	}{
		"quick answers":   {func(r *holdRig) { r.send(0, 900*time.Millisecond) }, ""},
		"one slow answer": {func(r *holdRig) { r.send(0, 3*time.Second) }, "turbine 7 kinds 04 from 1 to 6;"},
		"it goes on live": {func(r *holdRig) { r.send(0, 3*time.Second); r.send(3, 0) }, "turbine 7 kinds 04 from 1 to 3.5;"},
		"each slow answer brings all that was due": {func(r *holdRig) {
			r.send(0, 2*time.Second)
			r.send(2, 2*time.Second)
			r.send(4, 0)
		}, "turbine 7 kinds 04 from 1 to 2.5;turbine 7 kinds 04 from 3 to 4.5;"},
		"it sends the same again": {func(r *holdRig) {
			for range 10 {
				r.send(0, 3*time.Second)
			}
		}, "turbine 7 kinds 04 from 1 to 40;"},
		"a backlog gains on the clock": {func(r *holdRig) {
			for i := range 20 {
				r.send(float64(i-100), 500*time.Millisecond)
			}
		}, ""},
		"a backlog falls further behind": {func(r *holdRig) {
			for i := range 4 {
				r.send(float64(i)/10-100, 1500*time.Millisecond)
			}
		}, "turbine 7 kinds 04 from 1 to 12;"},
		"a backlog falls behind through short waits": {func(r *holdRig) {
			for i := range 60 {
				r.send(float64(i)/10-100, 500*time.Millisecond)
			}
		}, "turbine 7 kinds 04 from 1 to 40;"},
		"a backlog is slow by itself": {func(r *holdRig) {
			for i := range 60 {
				r.send(float64(i)/10-100, 200*time.Millisecond)
				time.Sleep(300 * time.Millisecond)
			}
		}, ""},
		"it sends old samples without a pause, and has quick answers": {func(r *holdRig) {
			for range 500 {
				r.send(-100, 50*time.Millisecond)
			}
		}, ""},
		"it repeats old samples, and always has some under way": {func(r *holdRig) {
			for range 500 {
				go r.send(-100, 100*time.Millisecond)
				time.Sleep(50 * time.Millisecond)
			}
		}, ""},
		"quick answers follow a slow one": {func(r *holdRig) {
			r.send(-100, 2*time.Second)
			for range 500 {
				r.send(-100, 50*time.Millisecond)
			}
		}, "turbine 7 kinds 04 from 1 to 4;"},
		"it sends only changes, and each answer is slow": {func(r *holdRig) {
			for range 2 {
				done := r.Wait()
				data := log.AppendSection(nil, 1, series.AppendReadings(nil, []series.Reading{{Time: r.start}}))
				data = log.AppendSection(data, 3, series.AppendReadings(nil, []series.Reading{{Time: r.start, Mode: series.Follow}})) // Another gateway's switch.
				r.Bring(log.Entry{Turbine: 7, Form: log.Field, Flags: log.Changes, Kinds: sample.KindsOf(1, 3), Data: data})
				time.Sleep(2 * time.Second)
				done()
			}
		}, "turbine 7 kinds 02 from 1 to 2.5;turbine 7 kinds 02 from 3 to 6;"},
		"its switch is heard only at the next restatement": {func(r *holdRig) {
			data := log.AppendSection(nil, 1, series.AppendReadings(nil, []series.Reading{{Time: r.start}}))
			r.Bring(log.Entry{Turbine: 7, Form: log.Field, Flags: log.Changes, Kinds: sample.KindsOf(1), Data: data})
			r.send(0, 3*time.Second)
			r.send(3, 0)
		}, "turbine 7 kinds 06 from 1 to 4;"},
		"all that it sends is refused": {func(r *holdRig) {
			defer r.Wait()()
			r.Bring()
			time.Sleep(5 * time.Second)
		}, ""},
		"it waits to be let in": {func(r *holdRig) {
			defer r.Wait()()
			time.Sleep(2 * time.Second)
		}, "turbine 7 kinds  from 1 to 4;"},
		"a client is slow to connect": {func(r *holdRig) {
			defer r.Opening()()
			r.look(5, false)
		}, ""},
		"the edge is busy, and lets all in": {func(r *holdRig) {
			r.Opening()()
			r.look(5, true)
		}, ""},
		"the edge is too busy for that": {func(r *holdRig) {
			defer r.Opening()()
			r.look(5, true)
		}, "turbine 0 kinds  from 1 to 9;"},
	} {
		synctest.Test(t, func(t *testing.T) {
			var stalls ingest.Stalls
			defer stalls.Watch(t.Context())()
			r := &holdRig{Holds: ingest.NewHolds(&stalls), start: sample.Now()}
			r.Caller = r.Holds.Caller(trust.Identity{Name: "gateway", Turbines: []int{7}}, "10.0.0.1:5")
			c.story(r)
			r.look(20, false)
			got, unlisted := "", r.Unlisted()
			for who, spans := range unlisted {
				for _, span := range spans {
					if who.Turbine == 0 && !who.IsStarved || who.IsMadeGood {
						continue // It holds nobody back by itself.
					}
					got += fmt.Sprintf("turbine %d kinds %x from %g to %g;", who.Turbine, string(who.Kinds), (span.From - r.start).Seconds(), (span.To - r.start).Seconds())
				}
			}
			if r.Listed(unlisted); got != c.want || len(r.Unlisted()) > 0 {
				t.Errorf("%s: it has %q, want %q", name, got, c.want)
			}
		})
	}
}
