package records

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
)

// stormOf has 100 alerts of each of two rules on each of ten turbines.
func stormOf() (alerts []Alert) {
	for i := range 2000 {
		at := 1_800_000_000*sample.Second + sample.Time(i/100)*7*sample.Millisecond
		key := plan.Key{Turbine: 1 + i/100%10, Kind: 3, Sensor: 1 + i%100}
		alerts = append(alerts, Alert{Farm: 1, Rule: 1 + i/1000, Key: key, Time: at, Raised: at + 5, Value: 100, Snapshot: "f1-a-1", Standing: Confirmed})
	}
	return alerts
}

func TestAStormIsARecordForEachRule(t *testing.T) {
	storm := Gather(stormOf())
	if size := len(Pack(Up{Storm: storm})); len(storm.Shared) != 2 || size > 600 {
		t.Errorf("2,000 alerts of two rules are %d records, and %d bytes", len(storm.Shared), size)
	}
}

func TestEachAlertOfAStormComesBackAsItWas(t *testing.T) {
	changes := []func(*Alert){
		func(a *Alert) { a.Value = math.Float64frombits(0x7ff8_0000_0000_0123) },
		func(a *Alert) { a.Value = math.Copysign(0, -1) },
		func(a *Alert) { a.Cleared, a.Rev = sample.Forever, 1 },
		func(a *Alert) { a.Raised = math.MinInt64 },
		func(a *Alert) { a.Key = plan.Key{Feeder: 2} },
		func(a *Alert) { a.Rule++ },
		func(a *Alert) { a.Snapshot = "f1-a-2" },
		func(a *Alert) { a.Ack = &Ack{By: "ann"} },
		func(a *Alert) { a.Seals = []Seal{{Sum: uint64(a.Key.Sensor)}} },
	}
	alerts, dice := stormOf(), rand.New(rand.NewPCG(1, 2))
	for range len(alerts) {
		changes[dice.IntN(len(changes))](&alerts[dice.IntN(len(alerts))])
	}
	var up Up
	if err := Unmarshal(Pack(Up{N: 7, Storm: Gather(alerts)}), &up); err != nil {
		t.Fatal(err)
	}
	if !bytes.Equal(Marshal(up), Marshal(Up{N: 7, Alerts: alerts})) {
		t.Error("the alerts have changed")
	}
}

func TestARaggedStormIsRefused(t *testing.T) {
	for name, spoil := range map[string]func(*Storm[Alert]){
		"a short column":   func(s *Storm[Alert]) { s.Ended = s.Ended[1:] },
		"too few records":  func(s *Storm[Alert]) { s.Shared = s.Shared[:1] },
		"a negative index": func(s *Storm[Alert]) { s.Shares[5] = -1 },
	} {
		storm := Gather(stormOf())
		spoil(storm)
		if Unmarshal(Marshal(Up{Storm: storm}), new(Up)) == nil {
			t.Errorf("one with %s was taken", name)
		}
	}
}
