package hq_test

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/assemble"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/snapshot/snapshottest"
)

func isAsk(d *records.Down) bool { return d.Ask != nil }

// answerReadings answers the next question with one value for each turbine, whatever the kind.
func (f *farm) answerReadings(values ...float64) {
	ask := f.awaitDown("the question", isAsk).Ask
	answer := records.Answer{N: ask.N}
	for _, kind := range ask.Kinds {
		for i, value := range values {
			answer.Readings = append(answer.Readings, records.Reading{Group: sample.Group{Turbine: i + 1, Kind: kind}, Values: []float64{value}})
		}
	}
	f.send(records.Up{Answer: &answer})
}

func TestASilentFarmDelaysReadingsOnlyOnce(t *testing.T) {
	inBubble(t, 3, 2, func(r *rig) {
		one, _ := r.connected(1), r.connected(2)
		time.Sleep(promptly)
		go one.answerReadings(60, 70, 80)
		kinds, start := []sample.KindID{snapshottest.Kind(r.cat, "gearbox oil temp")}, time.Now()
		for range 3 {
			if got := r.machines[2].Readings(r.Context(), kinds); len(got) != 3 || time.Since(start) > 1500*time.Millisecond {
				r.Errorf("after %v, the readings are %v", time.Since(start), got)
			}
		}
		if slices.ContainsFunc(one.forget(), isAsk) {
			r.Error("the farm was asked again")
		}
		time.Sleep(time.Minute)
		if got := r.machines[2].Readings(r.Context(), kinds); len(got) != 0 {
			r.Errorf("old readings were used: %v", got)
		}
	})
}

func TestTheEditorsNextRefreshGetsNewReadings(t *testing.T) {
	const refresh = 5 * time.Second
	inBubble(t, 1, 1, func(r *rig) {
		f := r.connected(1)
		time.Sleep(promptly)
		kind := snapshottest.Kind(r.cat, "gearbox oil temp")
		for _, value := range []float64{60, 115, 61} {
			go f.answerReadings(value)
			got := r.any().Readings(r.Context(), []sample.KindID{kind})
			if !slices.Equal(got[assemble.Place{Farm: 1, Group: sample.Group{Turbine: 1, Kind: kind}}], []float64{value}) {
				r.Fatalf("the farm reads %v, and headquarters says %v", value, got)
			}
			time.Sleep(refresh)
		}
	})
}

func TestACheckSaysWhatWouldAlertNow(t *testing.T) {
	r, admin := withAPI(t)
	f := r.connected(1)
	check := func(text string) string {
		got, err := admin.CheckRule(r.Context(), api.CheckRequest{Text: text})
		r.check(err)
		return got.Message + strings.Join(got.Notes, " ")
	}
	const rule = "read gearbox oil temp | alert if above 95"
	check(rule)
	f.answerReadings(60, 97, math.NaN())
	r.await("the check to use the answer", 10*time.Second, func() bool { return strings.Contains(check(rule), "true on 1 of 2 turbines right now") })
}
