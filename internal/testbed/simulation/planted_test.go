package simulation

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
)

// The checks' own test: each forgery of a good run's answers must be caught, under the right promise.

// forgery is a copy of headquarters' answers, to be tampered with.
type forgery struct {
	alerts       []api.Alert // One for each rule, in their order.
	record       *record     // The second's.
	raw, derived api.Stream
}

// drop takes a raw sample out of the record, and returns its instant.
func (f *forgery) drop() sample.Span {
	samples := f.record.samples[f.raw]
	at := sample.Time(samples[100].Time)
	f.record.samples[f.raw] = slices.Delete(samples, 100, 101)
	return instant(at)
}

func (f *forgery) list(span sample.Span, reason string) {
	f.record.Alert.State = api.Partial
	f.record.Missing = []api.Missing{{Stream: f.raw, Count: 1, Reason: reason, Span: api.Span{After: api.Time(span.From), Through: api.Time(span.To)}}}
}

// listEarlier gives the record an earlier revision, saved a minute after the window, that lacks a sample.
func (f *forgery) listEarlier(reason string) {
	at := f.record.samples[f.raw][400].Time
	earlier := *f.record.Picture
	earlier.Alert.State, earlier.Alert.Saved = api.Partial, api.Time(window(earlier.Alert).To+minute)
	earlier.Missing = []api.Missing{{Stream: f.raw, Count: 1, Reason: reason, Open: true, Span: api.Span{After: at - 1, Through: at}}}
	f.record.before = []*record{{Picture: &earlier}}
}

func (f *forgery) repeat(i int, later sample.Time, standing string) {
	again := f.alerts[i]
	again.Time, again.Standing = again.Time+api.Time(later), standing
	f.alerts = append(f.alerts, again)
}

var forgeries = []struct {
	name, want string
	forge      func(*forgery)
}{
	{"nothing", "", func(*forgery) {}},
	{"a withdrawn alert too many", "", func(f *forgery) { f.repeat(0, second, api.Withdrawn) }},
	{"an alert lost", "promise 8, missed", func(f *forgery) { f.alerts = f.alerts[1:] }},
	{"a right alert withdrawn", "promise 8, missed", func(f *forgery) { f.alerts[0].Standing = api.Withdrawn }},
	{"an alert left provisional", "promise 8, provisional", func(f *forgery) { f.alerts[0].Standing = api.Provisional }},
	{"an alert a tick late", "promise 8, invented", func(f *forgery) { f.alerts[1].Time += api.Time(100 * milli) }},
	{"an alert twice", "promise 8, invented", func(f *forgery) { f.repeat(0, 0, "") }},
	{"an alert's value", "promise 8, value", func(f *forgery) { f.alerts[1].Value += 0.001 }},
	{"input said to be missing", "promise 8, without", func(f *forgery) {
		at := f.alerts[1].Time
		f.alerts[1].Without = []api.Skip{{Turbine: f.raw.Turbine, Kind: f.raw.Kind, Span: api.Span{After: at - api.Time(second), Through: at}}}
	}},
	{"an alert that never ends", "promise 8, episode", func(f *forgery) { f.alerts[0].Active = true }},
	{"a silence unnoticed", "promise 8, missed", func(f *forgery) { f.alerts = f.alerts[:2] }},
	{"a silence too short", "promise 8, invented", func(f *forgery) { f.alerts[2].Time -= api.Time(second) }},
	{"a silence twice", "promise 8, repeated", func(f *forgery) { f.repeat(2, second, "") }},
	{"a related stream left out", "promise 4, scope", func(f *forgery) { f.record.Raw = f.record.Raw[:1] }},
	{"a sample left out", "promise 4, unlisted", func(f *forgery) { f.drop() }},
	{"a sample blamed on its source", "promise 10, lost", func(f *forgery) { f.list(f.drop(), "source_silent") }},
	{"a sample blamed on disks", "promise 10, lost", func(f *forgery) { f.list(f.drop(), "copies_lost") }},
	{"a sample blamed on a budget", "promise 4, reason", func(f *forgery) { f.list(f.drop(), "hold_full") }},
	{"a gap between neighbours", "promise 4, reason", func(f *forgery) {
		f.list(instant(sample.Time(f.record.samples[f.raw][100].Time)+milli), "sequence_gap")
	}},
	{"a source blamed for a while", "promise 4, earlier reason", func(f *forgery) { f.listEarlier("source_silent") }},
	{"disks blamed for a while", "promise 4, earlier reason", func(f *forgery) { f.listEarlier("copies_lost") }},
	{"edges blamed for a while", "promise 4, earlier reason", func(f *forgery) { f.listEarlier("edges_away") }},
	{"the link blamed for a while", "promise 4, earlier reason", func(f *forgery) { f.listEarlier("farm_unreachable") }},
	{"markers blamed for a while", "promise 4, earlier reason", func(f *forgery) { f.listEarlier("marker_not_arrived") }},
	{"no value shown", "promise 5, trigger", func(f *forgery) { f.record.Alert.State, f.record.Missing = api.Complete, nil }},
	{"a withdrawn alert's other value", "promise 5, trigger", func(f *forgery) {
		f.record.Alert.Standing, f.record.Provenance.RecomputedValue = api.Withdrawn, new(f.record.Alert.Value+0.001)
	}},
	{"a sample's value", "promise 6, not sent", func(f *forgery) { f.record.samples[f.raw][100].Value += 0.001 }},
	{"a sample's time", "promise 6, shifted", func(f *forgery) { f.record.samples[f.raw][100].Time += api.Time(milli) }},
	{"a sample twice", "promise 6, twice", func(f *forgery) { f.record.samples[f.raw][101] = f.record.samples[f.raw][100] }},
	{"a step's output", "promise 5, value", func(f *forgery) { f.record.samples[f.derived][300].Value += 0.001 }},
	{"a step's causes", "promise 5, cause", func(f *forgery) { f.record.samples[f.raw] = f.record.samples[f.raw][200:] }},
}

func TestChecksCatchForgeries(t *testing.T) {
	onEach(t, protocols[:2], func(t *testing.T, s *script) {
		s.rules, s.turbines = []rule{rawLimit, rolling, silent}, 1
		for i, r := range s.rules {
			s.trip(r, 1, 1, sample.Time(1+i)*second)
		}
		play(t, s, nil, func(r *run) {
			genuine := r.listed
			for _, c := range forgeries {
				found := r.auditForgery(genuine, c.forge)
				isCaught := slices.ContainsFunc(found, func(v string) bool { return sortOf(v) == c.want })
				if c.want != "" && !isCaught || c.want == "" && len(found) > 0 {
					r.Errorf("with %s, the checks should find %q, and find %q", c.name, c.want, found)
				}
			}
		})
	})
}

func (r *run) auditForgery(genuine []api.Alert, forge func(*forgery)) []string {
	rec, err := r.fetchAll(genuine[1])
	r.check(err)
	streams := rec.streams()
	f := &forgery{slices.Clone(genuine), rec, streams[0], streams[len(streams)-1]}
	forge(f)
	r.listed = f.alerts
	r.sent.mu.Lock()
	defer r.sent.mu.Unlock()
	a := r.newAudit()
	a.isForged = true
	a.checkRecords([]*record{rec})
	a.checkAlerts()
	return a.violations
}
