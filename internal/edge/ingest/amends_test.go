package ingest_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/edge/ingest"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
)

// request sends a turbine's samples from one second to another on a connection of its own, and waits for so many seconds.
func (r *holdRig) request(turbine int, from, to, wait float64, isKept bool) {
	c := r.Holds.Caller(trust.Identity{Name: "gateway"}, "10.0.0.1:5")
	defer c.Wait()()
	kept := c.Bring(log.Entry{Turbine: turbine, Form: log.Batch, Span: sample.Span{From: r.at(from), To: r.at(to)}, Kinds: sample.KindsOf(2)})
	if time.Sleep(time.Duration(wait * float64(time.Second))); isKept {
		kept()
	}
}

func TestWhatAGatewayMakesGoodOfItsHold(t *testing.T) {
	for name, c := range map[string]struct {
		story      func(r *holdRig)
		held, good string
	}{
		"it has kept its samples": {func(r *holdRig) {
			r.request(1, -1, 0, 9.1, true)
			r.request(1, 0, 9, 0.1, true)
		}, "1 to 9.6;", "0 to 9;"},
		"it has taken none meanwhile": {func(r *holdRig) {
			r.request(1, -1, 0, 9.1, true)
			r.request(1, 8, 9, 0.1, true)
		}, "1 to 9.6;", "8 to 9;"},
		"they are not kept": {func(r *holdRig) {
			r.request(1, -1, 0, 9.1, true)
			r.request(1, 0, 9, 0.1, false)
		}, "1 to 9.6;", ""},
		"it opens each try with live samples": {func(r *holdRig) {
			for i := range 3 {
				r.request(1, float64(3*i-1), float64(3*i), 3, false)
			}
		}, "1 to 12;", ""},
		"only another turbine has kept its samples": {func(r *holdRig) {
			go r.request(2, -1, 0, 9.1, true)
			r.request(1, -1, 0, 9.1, true)
			r.request(2, 0, 9, 0.1, true)
			r.request(1, 8, 9, 0.1, true)
		}, "1 to 9.7;", "8 to 9;"},
		"one of its clocks is behind": {func(r *holdRig) {
			r.request(1, -2, -1, 0, true)
			r.request(1, -121, -120, 0, true)
			r.request(1, -1, 0, 9.1, true)
			r.request(1, 0, 9, 0.1, true)
		}, "1 to 9.6;", ""},
		"it has stopped, and another turbine falls further behind": {func(r *holdRig) {
			r.request(1, -1, 0, 0, true)
			for i := range 10 {
				r.request(2, float64(i-1), float64(i), 2.1, true)
			}
		}, "1 to 31;", "0 to 1;"},
		"they come after its hold": {func(r *holdRig) {
			r.request(1, -1, 0, 3, false)
			time.Sleep(time.Minute)
			r.request(1, -1, 63, 0.1, true)
		}, "1 to 6;", ""},
		"it works off a backlog": {func(r *holdRig) {
			r.request(1, -1, 0, 9.1, true)
			for i := range 12 {
				r.request(1, float64(i), float64(i+1), 0.25, true)
			}
		}, "1 to 12.1;", "0 to 12;"},
		"it falls further behind": {func(r *holdRig) {
			for i := range 10 {
				r.request(1, float64(i-1), float64(i), 2.1, true)
			}
		}, "1 to 31;", "0 to 9;"},
		"another connection keeps pace": {func(r *holdRig) {
			go r.request(1, -1, 0, 5.1, false)
			for i := range 40 {
				r.request(2, float64(i-1)/4, float64(i)/4, 0.25, true)
			}
		}, "1 to 10.2;", ""},
		"another connection is still behind": {func(r *holdRig) {
			go func() {
				for range 60 {
					r.request(1, -1, 0, 2.1, false)
				}
			}()
			r.request(2, -1, 0, 5.1, true)
			r.request(2, 0, 5, 0.1, true)
		}, "1 to 80;", ""},
	} {
		synctest.Test(t, func(t *testing.T) {
			var stalls ingest.Stalls
			defer stalls.Watch(t.Context())()
			r := &holdRig{Holds: ingest.NewHolds(&stalls), start: sample.Now()}
			done := make(chan struct{})
			go func() {
				defer close(done)
				c.story(r)
			}()
			for range 160 {
				time.Sleep(time.Second / 2)
				r.Look(false)
			}
			var held, good string
			for who, spans := range r.Unlisted() {
				for _, span := range spans {
					switch text := fmt.Sprintf("%g to %g;", (span.From - r.start).Seconds(), (span.To - r.start).Seconds()); {
					case who.Turbine != 1:
					case who.IsMadeGood:
						good += text
					default:
						held += text
					}
				}
			}
			if <-done; held != c.held || good != c.good {
				t.Errorf("%s: it was held back %q and has made good %q, want %q and %q", name, held, good, c.held, c.good)
			}
			time.Sleep(time.Minute)
		})
	}
}
