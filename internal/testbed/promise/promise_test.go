package promise_test

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/promise"
	"github.com/windsnap/windsnap/internal/testbed/record"
	"github.com/windsnap/windsnap/internal/testbed/sim"
	"github.com/windsnap/windsnap/internal/testbed/story"
)

func TestARealRunKeepsEveryPromise(t *testing.T) {
	tape := recorded(t)
	report, err := promise.Check(t.Context(), tape.Run, &promise.Progress{}, tape)
	must(t, err)
	if len(report.Violations) > 0 || report.Expected != 9 || report.Raw < 40_000 || report.Derived < 1_200 {
		t.Errorf("%+v", report)
	}
}

// Each fault is planted in the recording of a real run, as consistently as a faulty product
// would show it, and must be caught under its own promise.
func TestPlantedFaultsAreCaught(t *testing.T) {
	for _, c := range []struct {
		name    string
		promise int
		says    string
		plant   func(f forgery)
	}{
		{"a changed id", promise.OneID, "has the snapshot ids", func(f forgery) {
			f.sightings("lone")[0].Alert.Snapshot, f.sightings("lone")[0].Alert.State = "other", api.Collecting
		}},
		{"an id taken back", promise.OneID, "and then none", func(f forgery) {
			again := *f.last("lone", 1)
			again.Type, again.Alert.Snapshot, again.Alert.State, again.Alert.Revision = api.EventCurrent, "", api.Pending, 0
			f.Run.Feed = append(f.Run.Feed, again)
		}},
		{"an id that redirects", promise.OneID, "not to be had under its id", func(f forgery) {
			f.Downloads[revisionOf(f.alert("lone").Snapshot, 0)] = f.Downloads[revisionOf(f.alert("gap").Snapshot, 0)]
		}},

		{"saved at the farm first", promise.SavedMeansAcknowledged, "before headquarters had", func(f forgery) {
			f.last("lone", 1).At = f.alert("lone").Saved.UTC().Add(-time.Millisecond)
		}},
		{"saved at the farm first, on another host", promise.SavedMeansAcknowledged, "before headquarters had", func(f forgery) {
			f.Run.OnHosts, f.last("lone", 1).At = true, f.alert("lone").Saved.UTC().Add(-60*time.Millisecond)
		}},
		{"saved with a backdated record", promise.SavedMeansAcknowledged, "before headquarters had", func(f forgery) {
			f.last("lone", 0).At = f.last("lone", 1).At.Add(2 * time.Second)
		}},
		{"a saved record that is gone", promise.SavedMeansAcknowledged, "headquarters does not have", func(f forgery) {
			f.pictures("lone", func(p *api.Picture) { p.Revisions = nil })
		}},
		{"a saved record that changes", promise.SavedMeansAcknowledged, "changed after it was saved", func(f forgery) {
			f.Pictures[revisionOf(f.alert("gap").ID, f.alert("gap").Revision)].Missing[0].Through++
		}},
		{"saved samples that are gone", promise.SavedMeansAcknowledged, "can't be downloaded", func(f forgery) {
			delete(f.Downloads, revisionOf(f.alert("lone").ID, 1))
		}},

		{"a late record", promise.EveryAlertEnds, "had no record", func(f forgery) { f.delayRecord("lone", 275*time.Second) }},
		{"a late record, after an outage", promise.EveryAlertEnds, "had no record", func(f forgery) {
			f.fault(story.LinkDown, 1, 20*second, 60*second)
			f.delayRecord("lone", 355*time.Second)
		}},

		{"a dropped sample", promise.PartialIsTrue, "without saying so", func(f forgery) { f.drop("lone", "main bearing temp", 7*second, 100*milli) }},
		{"a missing span too short, in a record that comes during the check", promise.PartialIsTrue, "without saying so", func(f forgery) {
			f.pictures("gap", func(p *api.Picture) { p.Missing[0].After += api.Time(100 * milli) })
			f.downloads("gap", func(d *samples) {
				if d.Snapshot != nil {
					d.Snapshot.State = api.Collecting
				}
			})
			listed := &f.List[slices.IndexFunc(f.List, func(a api.Alert) bool { return a.RuleName == "gap" })]
			listed.State, listed.Revision = api.Collecting, 0
		}},
		{"a dropped last sample", promise.PartialIsTrue, "without saying so", func(f forgery) { f.drop("lone", "main bearing temp", 29900*milli, second) }},
		{"a dropped first sample", promise.PartialIsTrue, "without saying so", func(f forgery) { f.drop("lone", "main bearing temp", -31*second, second) }},
		{"a related stream left out of everything", promise.PartialIsTrue, "without saying so", func(f forgery) {
			f.drop("lone", "nacelle temp", -sample.Minute, 2*sample.Minute)
			f.pictures("lone", func(p *api.Picture) { p.Raw = p.Raw[:1] })
		}},
		{"a snapshot called complete before its alert", promise.PartialIsTrue, "is complete, and its alert", func(f forgery) {
			f.downloads("gap", func(d *samples) {
				if d.Snapshot != nil {
					d.Snapshot.State = api.Complete
				}
			})
		}},
		{"a source's gap called complete", promise.PartialIsTrue, "is complete, and lacks", func(f forgery) {
			f.alerts("gap", func(a *api.Alert) { a.State = strings.Replace(a.State, api.Partial, api.Complete, 1) })
			f.pictures("gap", func(p *api.Picture) { p.Missing, p.Revisions[0].State = nil, api.Complete })
		}},
		{"a missing span too short", promise.PartialIsTrue, "without saying so", func(f forgery) {
			f.pictures("gap", func(p *api.Picture) { p.Missing[0].After += api.Time(100 * milli) })
		}},
		{"a missing span too long", promise.PartialIsTrue, "samples of that time are there", func(f forgery) {
			f.pictures("gap", func(p *api.Picture) { p.Missing[0].Through += api.Time(100 * milli) })
		}},
		{"a false reason", promise.PartialIsTrue, "nothing in the run makes true", func(f forgery) { f.blame("source_restarted") }},
		{"lost copies with one edge dead", promise.PartialIsTrue, "nothing in the run makes true", func(f forgery) {
			f.fault(story.Kill, 1, 10*second, 0)
			f.blame("copies_lost")
		}},
		{"lost copies after a blackout that kept the disks", promise.PartialIsTrue, "nothing in the run makes true", func(f forgery) {
			f.fault(story.Blackout, 2, 20*second, 5*second)
			f.blame("copies_lost")
		}},
		{"edges away with only one dead", promise.PartialIsTrue, "nothing in the run makes true", func(f forgery) {
			f.fault(story.Kill, 1, 10*second, 0)
			f.blame("edges_away")
		}},
		{"a lost link where only the quorum is", promise.PartialIsTrue, "nothing in the run makes true", func(f forgery) {
			f.fault(story.Kill, 2, second, 0)
			f.Run.Ended = f.Run.Ended.Add(time.Minute)
			f.blame("farm_unreachable")
		}},
		{"no quorum with two edges of five dead", promise.PartialIsTrue, "nothing in the run makes true", func(f forgery) {
			f.fault(story.Kill, 2, second, 0)
			f.Run.Story.Edges = 5
			f.blame("no_quorum")
		}},
		{"a value that differs for good", promise.PartialIsTrue, "nothing in the run makes true", func(f forgery) { f.blame("value_mismatch") }},
		{"a full hold with no limit set", promise.PartialIsTrue, "nothing in the run makes true", func(f forgery) { f.blame("hold_full") }},
		{"data that never crosses", promise.PartialIsTrue, "nothing in the run makes true", func(f forgery) { f.blame("not_arrived") }},
		{"a loss blamed on the source", promise.PartialIsTrue, "nothing in the run makes true", func(f forgery) {
			f.drop("gap", "slip ring temp", 20*second, second)
			f.pictures("gap", func(p *api.Picture) {
				m := p.Missing[0]
				m.Stream.Kind, m.After, m.Through = p.Alert.Kind, p.Alert.Time+api.Time(20*second), p.Alert.Time+api.Time(21*second)
				p.Missing = append(p.Missing, m)
			})
		}},
		{"a dropped output", promise.PartialIsTrue, "lacks step2", func(f forgery) {
			f.downloads("mean", func(d *samples) { d.derived = d.derived[:len(d.derived)-1] })
		}},

		{"a missing cause", promise.NoMissingCause, "lacks some of them", func(f forgery) {
			f.drop("mean", "ambient temp", -sample.Minute, 29*second)
			f.pictures("mean", func(p *api.Picture) { p.Raw[0].After = p.Window.After })
		}},
		{"a missing cause that no output owns up to", promise.NoMissingCause, "its causes there give", func(f forgery) {
			f.drop("mean", "ambient temp", -sample.Minute, 29*second)
			f.pictures("mean", func(p *api.Picture) { p.Raw[0].After = p.Window.After })
			f.downloads("mean", func(d *samples) {
				for i := range d.derived {
					d.derived[i].Consumed = d.derived[len(d.derived)-1].Consumed
				}
			})
		}},
		{"a wrong output", promise.NoMissingCause, "its causes there give", func(f forgery) {
			f.downloads("mean", func(d *samples) {
				s := &d.derived[len(d.derived)-9]
				s.Bits.Value = math.Float64bits(float64(s.Value) + 1e-6)
			})
		}},

		{"a withdrawn alert's record with only one of its values", promise.NoMissingCause, "its last step has", func(f forgery) {
			f.alerts("mean", func(a *api.Alert) { a.Standing, a.Value = api.Withdrawn, a.Value+1 })
			f.pictures("mean", func(p *api.Picture) { p.Provenance.RecomputedValue = nil })
		}},

		{"a changed bit", promise.Contiguous, "not the one sent", func(f forgery) {
			f.runs("lone", func(r *api.Run) { r.Values[len(r.Values)-4] ^= 1 })
		}},
		{"a changed time", promise.Contiguous, "it was taken at", func(f forgery) { f.runs("lone", func(r *api.Run) { r.Start++ }) }},
		{"a doubted clock", promise.Contiguous, "sent with right ones", func(f forgery) {
			f.pictures("lone", func(p *api.Picture) { p.Timings = []api.Timing{{Farm: 1, Turbine: 3, Timing: api.Estimated}} })
		}},
		{"a changed spacing", promise.Contiguous, "it was taken at", func(f forgery) { f.runs("lone", func(r *api.Run) { r.Step++ }) }},
		{"a gap renumbered", promise.Contiguous, "never sent", func(f forgery) {
			f.downloads("gap", func(d *samples) {
				for i := 1; i < len(d.raw); i++ {
					if before := d.raw[i-1].run; d.raw[i].run.Kind == before.Kind {
						d.raw[i].run.Seq = before.Seq + uint64(before.Count)
					}
				}
			})
		}},
		{"a repeated sample", promise.Contiguous, "repeats or reorders", func(f forgery) {
			f.downloads("lone", func(d *samples) {
				again := d.raw[len(d.raw)-1]
				again.run = again.run.Rows(again.run.Count-1, again.run.Count)
				d.raw = append(d.raw, again)
			})
		}},
		{"a window anchored on the detector's clock", promise.Contiguous, "has its window", func(f forgery) {
			f.pictures("lone", func(p *api.Picture) { p.Window.After = p.Alert.Raised - api.Time(30*second) })
		}},

		{"a late alert", promise.AlertingComesFirst, "was first shown", func(f forgery) { f.delayAlert("lone", 1100*time.Millisecond, 0, 1) }},
		{"a slow failover", promise.AlertingComesFirst, "was first shown", func(f forgery) {
			f.fault(story.Kill, 1, 2*second, 0)
			f.delayAlert("lone", 2100*time.Millisecond, 0, 1)
		}},
		{"an alert held up by a dead link", promise.AlertingComesFirst, "was first shown", func(f forgery) {
			f.fault(story.LinkDown, 1, 0, 10*second)
			f.delayAlert("lone", 8*time.Second, 0, 1)
		}},
		{"an alert late on the link", promise.AlertingComesFirst, "from its farm to headquarters", func(f forgery) { f.delayAlert("lone", 1100*time.Millisecond, 0) }},

		{"an alert late on a short link", promise.AlertingComesFirst, "the limit is 1.020 s", func(f forgery) {
			site := f.Run.Story.Site(1)
			site.Link.RoundTrip = 40 * time.Millisecond
			f.Run.Story.Sites = []story.Site{site}
			f.delayAlert("lone", 800*time.Millisecond, 0)
		}},
		{"an alert held up by an edge with no part in the link", promise.AlertingComesFirst, "from its farm to headquarters", func(f forgery) {
			f.fault(story.Kill, 1, second, 0)
			f.Run.Faults[0].Machine, f.Run.Faults[0].Nodes = story.Plain, []string{"f1-edge-9"}
			f.delayAlert("lone", 1100*time.Millisecond, 0)
		}},

		{"a missed alert", promise.AlertsAreRight, "was missed", func(f forgery) {
			f.miss("storm")
		}},
		{"an alert missed though its sample was acknowledged", promise.AlertsAreRight, "was missed", func(f forgery) {
			f.missInBlackout("lone", 2400*milli)
		}},
		{"a repeated alert", promise.AlertsAreRight, "invented or repeated", func(f forgery) {
			again := *f.sightings("lone")[0]
			again.Alert.ID = "again"
			f.Run.Feed, f.List = append(f.Run.Feed, again), append(f.List, again.Alert)
		}},
		{"an alert announced again after a restart", promise.AlertsAreRight, "raised twice", func(f forgery) {
			f.fault(story.Wipe, 2, 40*second, second)
			again := *f.last("lone", 1)
			again.Type, again.At = api.EventRaised, f.Run.Ended
			f.Run.Feed = append(f.Run.Feed, again)
		}},
		{"an alert a sample late", promise.AlertsAreRight, "invented or repeated", func(f forgery) {
			f.alerts("mean", func(a *api.Alert) { a.Time += api.Time(100 * milli) })
		}},
		{"an alert with a wrong value", promise.AlertsAreRight, "has the value", func(f forgery) { f.alerts("lone", func(a *api.Alert) { a.Value++ }) }},
		{"an alert that disappears", promise.AlertsAreRight, "is not in headquarters' list", func(f forgery) { f.List = f.List[1:] }},

		{"an alert that is never settled", promise.AlertsAreRight, "still provisional", func(f forgery) { f.stand("lone", api.Provisional) }},
		{"a true alert withdrawn", promise.AlertsAreRight, "was missed", func(f forgery) { f.stand("lone", api.Withdrawn) }},
		{"a confirmed alert withdrawn", promise.AlertsAreRight, "was confirmed, and then withdrawn", func(f forgery) {
			f.last("lone", 1).Alert.Standing = api.Withdrawn
		}},
		{"an alert that stands without its sample", promise.AlertsAreRight, "the sample that raised it was not kept", func(f forgery) {
			f.loseInBlackout("lone", -second, 2*second)
		}},

		{"acknowledged samples lost in a blackout", promise.AcknowledgedMeansKept, "which was acknowledged", func(f forgery) {
			f.loseInBlackout("lone", -5*second, second)
		}},
		{"well-formed samples refused", promise.AcknowledgedMeansKept, "refused", func(f forgery) {
			f.Run.Generators["f1-sim-1"] = append(f.Run.Generators["f1-sim-1"], sim.Record{Type: sim.Rejected, Farm: 1, Turbine: 1})
		}},

		{"a stream that no marker brought", promise.MarkersFixTheCut, "no marker brought", func(f forgery) {
			f.pictures("lone", func(p *api.Picture) { p.Provenance.Channels[1].Markers = nil })
		}},
		{"a stream with no channel", promise.MarkersFixTheCut, "channels for", func(f forgery) {
			f.pictures("lone", func(p *api.Picture) { p.Provenance.Channels = p.Provenance.Channels[:1] })
		}},
		{"a step that no marker passed", promise.MarkersFixTheCut, "no marker passed step 2", func(f forgery) {
			f.pictures("mean", func(p *api.Picture) { p.Provenance.Seals[1].By = "" })
		}},

		{"an all-clear from a machine that is cut off", promise.WhatIsShownIsTrue, "nothing new and no problem", func(f forgery) { f.allClearWhileCutOff(9 * second) }},

		{"a split storm", promise.StormsMerge, "is split over 2 snapshots", func(f forgery) {
			f.alerts("storm", func(a *api.Alert) { a.Snapshot = "other" })
		}},
		{"a storm sent for each alert", promise.StormsMerge, "one copy of its snapshots", func(f forgery) { f.Run.LinkBytes[1] *= 6 }},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			found := violationsAfter(t, c.plant)
			if !slices.ContainsFunc(found, func(v record.Violation) bool { return v.Promise == c.promise && strings.Contains(v.Text, c.says) }) {
				t.Errorf("want promise %d, %q; got %v", c.promise, c.says, found)
			}
		})
	}
}

func TestWhatAFaultExcusesIsNoViolation(t *testing.T) {
	for name, plant := range map[string]func(f forgery){
		"rewriting the downloads": func(f forgery) { f.downloads("mean", func(*samples) {}) },
		"a record within five minutes of the link's return": func(f forgery) {
			f.fault(story.LinkDown, 1, 20*second, 60*second)
			f.delayRecord("lone", 340*time.Second)
		},
		"a failover within two seconds": func(f forgery) {
			f.fault(story.Kill, 1, 2*second, 0)
			f.delayAlert("lone", 1500*time.Millisecond, 0, 1)
		},
		"an alert whose only copy died with its source": func(f forgery) { f.missInBlackout("lone", 1900*milli) },
		"a provisional alert that is confirmed":         func(f forgery) { f.sightings("lone")[0].Alert.Standing = api.Provisional },
		"an all-clear before a machine can know better": func(f forgery) { f.allClearWhileCutOff(3 * second) },
		"no quorum with two edges of three dead": func(f forgery) {
			f.fault(story.Kill, 2, 15*second, 0)
			f.blame("no_quorum")
		},
		"lost copies with two edges dead": func(f forgery) {
			f.fault(story.Kill, 2, 15*second, 0)
			f.blame("copies_lost")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if found := violationsAfter(t, plant); len(found) > 0 {
				t.Error(found)
			}
		})
	}
}

func violationsAfter(t *testing.T, plant func(forgery)) []record.Violation {
	f := forgery{recorded(t), t}
	plant(f)
	report, err := promise.Check(t.Context(), f.Run, &promise.Progress{}, f.tape)
	must(t, err)
	return report.Violations
}
