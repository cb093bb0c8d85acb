package edge

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/route"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// fullFarm is one edge's replica, on a farm of 90 turbines and 10 edges.
type fullFarm struct{ *replica }

func newFullFarm(rules ...string) fullFarm {
	f := fullFarm{newReplica(1, nil, func(state.Changes) {})}
	edgetest.NewLedger(90, strings.Split("abcdefghij", "")...).Read(func(s *state.State) { f.State = s })
	f.current.Store(true)
	f.take(entryOf(state.Command{Config: edgetest.NextConfig(f.State, rules...)}))
	f.take(f.waivers()...)
	return f
}

func (f fullFarm) take(entries ...[]byte) {
	for _, data := range entries {
		f.Apply(f.State.Index+1, data)
	}
}

func (f fullFarm) progress(edge string) *state.Progress {
	return &state.Progress{Edge: edge, As: f.State.View.Edges[edge], RoutingAt: f.State.RoutingAt}
}

func (f fullFarm) waivers() (entries [][]byte) {
	for _, edge := range f.State.View.With(state.Live) {
		p := f.progress(edge)
		p.Usual = &state.Waiver{Through: sample.Now(), Seen: f.State.Index}
		entries = append(entries, entryOf(state.Command{Progress: p}))
	}
	return entries
}

// storm returns each edge's findings, when every sensor that the rules read trips them within 300 ms.
func (f fullFarm) storm() (entries [][]byte) {
	now, found := sample.Now(), map[string][]state.Finding{}
	for slot, task := range f.State.Tasks {
		for sensor := range f.State.Catalog().Kinds[task.Anchor].Count {
			key := plan.Key{Turbine: slot.Turbine, Kind: task.Anchor, Sensor: sensor + 1}
			at := now + sample.Time(sensor%3)*plan.Tick + sample.Time(key.Turbine)*sample.Millisecond
			found[task.Owner] = append(found[task.Owner], state.Finding{Slot: slot, Key: key, Severity: plan.Alert, Time: at, Found: at, Standing: records.Confirmed})
		}
	}
	for edge, findings := range found {
		p := f.progress(edge)
		p.Findings = slices.SortedStableFunc(slices.Values(findings), func(a, b state.Finding) int { return cmp.Compare(a.Time, b.Time) })
		entries = append(entries, entryOf(state.Command{Progress: p}))
	}
	return entries
}

// A storm of 54,000 alerts, from its findings to headquarters' verdicts.
func BenchmarkFlood(b *testing.B) {
	var rules []string
	for kind := range strings.SplitSeq("pitch battery voltage,tower strain,converter temp,converter module current,cabinet temp,auxiliary current,bolt load", ",") {
		rules = append(rules, "read "+kind+" | alert if above 30 | snapshot only power")
	}
	took := map[string]time.Duration{}
	timed := func(what string, do func()) {
		began := time.Now()
		do()
		took[what] += time.Since(began)
	}
	for b.Loop() {
		f := newFullFarm(rules...)
		found := f.storm()
		timed("raise", func() { f.take(found...) })
		var acked state.Command
		for _, id := range f.State.Order {
			acked.Sent = append(acked.Sent, state.Sent{Alert: id})
		}
		sent, saved := entryOf(acked), entryOf(state.Command{Verdicts: []records.Verdict{{State: records.Complete, Revision: 1, Alerts: f.State.Order}}})
		timed("sent", func() { f.take(sent) })
		timed("saved", func() { f.take(saved) })
		var encode func() []byte
		timed("freeze", func() { encode = f.Snapshot() })
		timed("encode", func() { b.ReportMetric(float64(len(encode())), "snapshot-bytes") })
		b.ReportMetric(float64(len(slices.Concat(found...))), "raise-bytes")
		b.ReportMetric(float64(len(f.State.Order)), "alerts")
	}
	for what, sum := range took {
		b.ReportMetric(1000*sum.Seconds()/float64(b.N), what+"-ms")
	}
}

// manyRules returns a farm with 54,000 tasks.
func manyRules() fullFarm {
	var rules []string
	for n := range 5000 {
		switch turbine := n%89 + 1; {
		case n < 50:
			rules = append(rules, fmt.Sprintf("read gearbox oil temp | rolling mean %ds | compare with farm | alert if above 30", n+1))
		case n < 500:
			rules = append(rules, fmt.Sprintf("read gearbox temps | group by turbine | rolling mean %ds | alert if above 95", n%60+1))
		default:
			rules = append(rules, fmt.Sprintf("read nacelle temp | only turbines %d, %d | alert if above 70", turbine, turbine+1))
		}
	}
	return newFullFarm(rules...)
}

func BenchmarkManyRules(b *testing.B) {
	f := manyRules()
	reroute := func() { route.New(f.State, "a", edgetest.Live("a").Boot, nil) }
	b.Run("waivers", func(b *testing.B) {
		for b.Loop() {
			f.take(f.waivers()...)
		}
	})
	b.Run("pins", func(b *testing.B) {
		for b.Loop() {
			f.State.PinInputs(state.Pins{}, f.State.Now)
		}
	})
	b.Run("route", func(b *testing.B) {
		for b.Loop() {
			reroute()
		}
	})
	b.Run("restart", func(b *testing.B) {
		for b.Loop() {
			member := f.State.View.Edges["b"]
			member.Boot++
			f.take(entryOf(state.Command{View: edgetest.NextView(f.State, "b", member)}))
			f.take(f.waivers()...)
		}
	})
	b.Run("edit", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			config := *f.State.Config
			config.Version++
			config.Rules = append([]records.Rule(nil), config.Rules...)
			config.Rules[999].Version++
			entry := entryOf(state.Command{Config: &config})
			b.ReportMetric(float64(len(entry)), "bytes")
			b.StartTimer()
			f.take(entry)
		}
	})
	b.Run("freeze", func(b *testing.B) {
		for b.Loop() {
			f.Snapshot()
		}
	})
}
