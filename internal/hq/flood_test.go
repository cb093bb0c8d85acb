package hq_test

import (
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/hq"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// BenchmarkFlood stores a storm of 54,000 alerts, and then their ends.
func BenchmarkFlood(b *testing.B) {
	defer debug.SetGCPercent(debug.SetGCPercent(hq.GCPercent))
	r, f := benchRig(b, 1)
	var alerts []records.Alert
	for kind := range strings.SplitSeq("pitch battery voltage,tower strain,converter temp,converter module current,cabinet temp,auxiliary current,bolt load", ",") {
		alerts = append(alerts, stormAlerts(r, r.rule("read "+kind+" | critical if above 30 | snapshot only power"), 1, sample.Now())...)
	}
	send := func(change func(*records.Alert)) time.Duration {
		var messages []records.Up
		for i := range alerts {
			change(&alerts[i])
		}
		for some := range slices.Chunk(alerts, 2000) {
			messages = append(messages, records.Up{Alerts: some})
		}
		return f.sendAll(messages)
	}
	var raising, clearing []time.Duration
	for b.Loop() {
		now := sample.Now()
		raising = append(raising, send(func(a *records.Alert) {
			a.Time, a.Rev, a.Cleared = now+sample.Time(a.Key.Turbine)*sample.Millisecond, 0, 0
		}))
		clearing = append(clearing, send(func(a *records.Alert) { a.Rev, a.Cleared = 1, a.Time+2*sample.Second }))
	}
	reportTimes(b, "raised", raising)
	reportTimes(b, "cleared", clearing)
}
