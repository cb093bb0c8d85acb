package state

import (
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/rule/lang"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// After a blackout every task lags, and every edge works the horizon out each second.
func BenchmarkHorizonAfterBlackout(b *testing.B) {
	cat := catalog.Reference(1, 90)
	config := &records.Config{Version: 1, Catalog: cat}
	for i := range 60 {
		text := "read gearbox temps | group by turbine | rolling mean 10s | alert if above 95"
		if i%10 == 0 {
			text = "read grid voltages | critical if below 620 V | snapshot power from whole farm"
		}
		config.Rules = append(config.Rules, records.Rule{ID: i + 1, Version: 1, Catalog: cat.Version, Plan: *lang.Check(text, cat, nil).Plan})
	}
	s := New(1)
	s.Apply(1, &Command{Now: t0, Config: config})
	for b.Loop() {
		s.Horizon(t0 + sample.Minute)
	}
}
