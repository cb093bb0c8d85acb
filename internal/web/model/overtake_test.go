package model

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func alertOf(rule, sensor int) Alert {
	return Alert{Alert: records.Alert{Farm: 1, Rule: rule, Key: plan.Key{Sensor: sensor}, Severity: plan.Alert, Time: sample.Now()}}
}

func TestALoneAlertOvertakesAStormInTheFeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := NewFeed()
		at, _ := f.Seek("")
		for sensor := range 10_000 {
			f.Publish(nil, alertOf(1, sensor))
		}
		for _, rule := range []int{2, 1} { // Also one of the storm's own rule, once that is over.
			f.Publish(nil, alertOf(rule, -1))
			events, _, _ := f.Read(&at, 256)
			if !slices.ContainsFunc(events, func(e *Event) bool { return e.Alert.Key.Sensor == -1 }) {
				t.Errorf("an alert of rule %d waits behind the storm", rule)
			}
			time.Sleep(2 * time.Second)
		}
	})
}

func TestAListenerThatResumesInAStormHasEachAlertsEventsOnceAndInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, dice := NewFeed(), rand.New(rand.NewPCG(5, 6))
		var alerts []Alert
		cursor, heard := f.Cursor(Place{}), map[int]float64{}
		read := func() (isCaughtUp bool) {
			at, isExact := f.Seek(cursor)
			events, wake, ok := f.Read(&at, 1+dice.IntN(40))
			if !isExact || !ok {
				t.Fatalf("it could not resume at %s", cursor)
			}
			for _, e := range events {
				if sensor := e.Alert.Key.Sensor; e.Alert.Value != heard[sensor] {
					t.Fatalf("got an alert's event %v, after %v others", e.Alert.Value, heard[sensor])
				}
				heard[e.Alert.Key.Sensor]++
			}
			cursor = f.Cursor(at)
			return wake != nil
		}
		for range 1000 {
			rule := dice.IntN(4)
			for range 1 + dice.IntN(10)/9*200 {
				alerts = append(alerts, alertOf(rule, len(alerts)))
				f.Publish(nil, alerts[len(alerts)-1])
				a := &alerts[len(alerts)-1-dice.IntN(min(len(alerts), 300))]
				before := *a
				a.Value++
				f.Publish(&before, *a)
			}
			time.Sleep(time.Duration(dice.IntN(3)) * 400 * time.Millisecond)
			read()
		}
		for !read() {
		}
		for sensor, a := range alerts {
			if heard[sensor] != a.Value+1 {
				t.Fatalf("got %v of an alert's %v events", heard[sensor], a.Value+1)
			}
		}
	})
}
