package simulation

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/codec"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

func TestSuppressedMarkerSpoilsOnlyItsDescendants(t *testing.T) {
	// Only its second step reads the gearbox.
	joined := rule{"joined", "read slip ring temp | rolling mean 1s | minus gearbox oil temp | alert if below -90", twoInputs.anomaly}
	s := small(rawLimit, joined)
	s.turbines = 2
	s.trip(rawLimit, 1, 1, 5*second)
	s.trip(joined, 1, 0, 5*second)
	s.add(fault{kind: suppressMarkers, at: second, length: 310 * second, farm: 1, turbine: 1, component: "gearbox"})
	play(t, s, func(r *run) {
		r.at(308*second, func() {
			for _, a := range r.list(r.groups[0]) {
				var want []int
				if a.Rule == 2 && a.Turbine == 1 {
					want = []int{0, 2}
				}
				var steps []int
				for _, m := range r.picture(a).Missing {
					if steps = append(steps, m.Stream.Step); m.Reason != "marker_not_arrived" {
						r.Errorf("%v is missing for the reason %s", m.Stream, m.Reason)
					}
				}
				if !slices.Equal(steps, want) || a.Revision == 0 {
					r.Errorf("%s is %s and lacks steps %v, want %v", r.describe(a), a.State, steps, want)
				}
			}
		})
	}, allComplete)
}

// withoutMarkers drops some markers until the deadline has passed, and checks each record then. All must be complete afterwards.
func withoutMarkers(t *testing.T, s *script, component string, check func(*run, api.Picture)) {
	s.add(fault{kind: suppressMarkers, at: second, length: 310 * second, farm: 1, component: component})
	play(t, s, func(r *run) {
		r.at(308*second, func() {
			alerts := r.list(r.groups[0])
			if len(alerts) == 0 {
				r.Error("there is no alert")
			}
			for _, a := range alerts {
				p := r.picture(a)
				hasOtherReason := slices.ContainsFunc(p.Missing, func(m api.Missing) bool { return m.Reason != "marker_not_arrived" })
				if a.State != api.Partial || hasOtherReason {
					r.Errorf("%s is %s, and lacks %+v", r.describe(a), a.State, p.Missing)
				}
				check(r, p)
			}
		})
	}, allComplete)
}

func TestNothingIsRecordedWithoutMarkers(t *testing.T) {
	for _, c := range []rule{rawLimit, storm} {
		t.Run(c.name, func(t *testing.T) {
			s := small(c)
			s.turbines = 2
			s.trip(c, 1, 0, 5*second)
			withoutMarkers(t, s, "", func(r *run, p api.Picture) {
				rec, err := r.fetchAll(p.Alert)
				r.check(err)
				if len(rec.samples) > 0 {
					r.Errorf("%s has samples of %v", r.describe(p.Alert), rec.streams())
				}
			})
		})
	}
}

func TestRelatedStreamNeedsItsMarkers(t *testing.T) {
	s := small(rule{"related", "read nacelle temp | alert if above 70 | snapshot only power, wind speed", rawLimit.anomaly})
	s.turbines = 1
	s.trip(s.rules[0], 1, 1, 5*second)
	withoutMarkers(t, s, "grid", func(r *run, p api.Picture) {
		if len(p.Missing) != 1 || p.Missing[0].Name != "power" || spanOf(p.Missing[0].Span) != window(p.Alert) {
			r.Errorf("%s should lack its window of power alone, and lacks %+v", r.describe(p.Alert), p.Missing)
		}
	})
}

// For a minute, every piece of the sensor that fired loses or alters one sample on the link.
func TestSampleThatIsHarmedOnItsWayIsCaught(t *testing.T) {
	for name, harm := range map[string]func(sample.Run, sample.Span) sample.Run{
		"the window's first is removed": func(run sample.Run, window sample.Span) sample.Run {
			return run.Clip(sample.Span{From: window.From + 100*milli, To: sample.Forever})
		},
		"the window's last is removed": func(run sample.Run, window sample.Span) sample.Run {
			return run.Clip(sample.Span{To: window.To - 100*milli})
		},
		"one is altered": func(run sample.Run, _ sample.Span) sample.Run {
			run.Values = slices.Clone(run.Values)
			run.Values[0] ^= 1
			return run
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := small(rawLimit)
			s.turbines = 1
			s.trip(rawLimit, 1, 1, 5*second)
			play(t, s, func(r *run) { r.harmPieces(harm) }, func(r *run) {
				completeAlerts(1)(r)
				if reasons := r.earlierReasons(); len(reasons) != 1 || !reasons["digest_mismatch"] {
					r.Errorf("the earlier revisions say %v", reasons)
				}
			})
		})
	}
}

// harmPieces changes the runs of the first alert's triggering group, in the story's first minute.
func (r *run) harmPieces(harm func(run sample.Run, window sample.Span) sample.Run) {
	r.traffic.mu.Lock()
	defer r.traffic.mu.Unlock()
	r.traffic.harm = func(p *records.Piece) bool {
		r.feeds.mu.Lock()
		defer r.feeds.mu.Unlock()
		if len(r.feeds.inOrder) == 0 || r.now() > minute || int(p.Group.Kind) != r.feeds.inOrder[0].first.Kind {
			return false
		}
		var runs sample.Builder
		for run := range sample.Runs(must.Get(codec.Decode(p.Data))) {
			harmed := harm(*run, window(r.feeds.inOrder[0].first))
			runs.Add(&harmed)
		}
		p.Data = codec.Encode(runs.Bytes())
		return true
	}
}

func (r *run) fleet() api.Farm {
	fleet, err := r.groups[1].api.Fleet(r.ctx)
	r.check(err)
	return fleet.Farms[0]
}

func (r *run) holdBytes() (bytes int64) {
	for _, e := range r.fleet().Edges {
		bytes += e.HoldBytes
	}
	return bytes
}

func (r *run) wantProblem() {
	if !slices.ContainsFunc(r.fleet().Edges, func(e api.Machine) bool { return len(e.Problems) > 0 }) {
		r.Error("a budget has cost data, and no machine says so")
	}
}

func TestSlowMarker(t *testing.T) {
	for _, kind := range []faultKind{stallRule, stallChannels} {
		stalled := func() *script {
			s := small(rolling)
			s.trip(rolling, 1, 1, second)
			s.add(fault{kind: kind, at: 7 * second, length: 45 * second, farm: 1, component: "gearbox"})
			return s
		}
		t.Run(string(kind), func(t *testing.T) {
			play(t, stalled(), func(r *run) {
				r.at(51*second, func() {
					if r.holdBytes() == 0 || len(r.list(r.groups[1])) > 0 {
						r.Error("the stall has held nothing up")
					}
				})
			}, allComplete)
		})
		t.Run(string(kind)+" with no hold", func(t *testing.T) {
			s := stalled()
			s.holdMB = new(int64(0))
			play(t, s, func(r *run) { r.at(51*second, r.wantProblem) }, partialFor("hold_full"))
		})
	}
}

func TestNoOutbox(t *testing.T) {
	cutOff := func() *script {
		s := small(rawLimit)
		s.outboxMB = new(int64(0))
		s.trip(rawLimit, 1, 1, 5*second)
		s.add(fault{kind: linkDown, at: second, length: 3 * minute, farm: 1}, fault{kind: blackout, at: 150 * second, length: second, farm: 1})
		return s
	}
	t.Run("and a hold", func(t *testing.T) { play(t, cutOff(), nil, completeAlerts(1)) })
	t.Run("and no hold", func(t *testing.T) {
		s := cutOff()
		s.holdMB = new(int64(0))
		play(t, s, func(r *run) { r.at(149*second, r.wantProblem) }, func(r *run) {
			partialFor("outbox_full", "hold_full")(r)
			if missing := r.picture(r.alerts[0]).Missing; !slices.ContainsFunc(missing, func(m api.Missing) bool { return m.Reason == "outbox_full" }) {
				r.Errorf("the outbox gets no blame in %+v", missing)
			}
		})
	})
}

// A dead turbine must not keep the log from letting go.
func TestLogKeepsToItsBudget(t *testing.T) {
	s := everyRule(10 * second)
	s.holdMB = new(int64(2))
	s.events = append(s.events, sim.Event{Type: sim.Death, Farm: 1, Turbine: 1, At: minute})
	play(t, s, func(r *run) {
		r.at(6*minute, func() {
			if r.holdBytes() == 0 {
				r.Error("the logs keep nothing")
			}
			for _, e := range r.fleet().Edges {
				if e.HoldBytes > e.HoldBudget || e.OutboxBytes > 0 {
					r.Errorf("%s keeps %d bytes of a budget of %d, and %d for records", e.Name, e.HoldBytes, e.HoldBudget, e.OutboxBytes)
				}
			}
		})
	}, allComplete)
}
