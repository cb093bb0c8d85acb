package flow

import (
	"cmp"
	"maps"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/rule/stage"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const byFeeder = "read nacelle temp | group by feeder | take highest | alert if above 70"

// layout is a farm whose turbines are on some feeders. A turbine on feeder zero is left out.
func layout(feeders ...int) *catalog.Catalog {
	cat := catalog.Reference(1, 2)
	cat.Farms[0].Turbines = nil
	for i, feeder := range feeders {
		if feeder != 0 {
			cat.Farms[0].Turbines = append(cat.Farms[0].Turbines, catalog.Turbine{ID: i + 1, Feeder: feeder})
		}
	}
	return cat
}

// widened gives the nacelle's sensor another range, which begins new tasks and changes no value.
func widened(cat *catalog.Catalog, by float64) *catalog.Catalog {
	cat.Kinds = slices.Clone(cat.Kinds)
	cat.Kinds[edgetest.NacelleTemp].Max += by
	return cat
}

func TestLateInputIsJudgedByTheLayoutOfItsTime(t *testing.T) {
	story(t, average, func(f *farm) {
		f.heatUp(1, 10, 15) // With turbine 2 the average is 60, and without it 100.
		f.cutOff(1, 5, 40)
		f.runUntil(30)
		f.Import(layout(1))
		f.runUntil(40)
		f.replay(1, 5, 40)
		f.runUntil(120)
		f.want()
	})
}

func TestAnEpisodeGoesOnAcrossAnImport(t *testing.T) {
	for _, rule := range []string{hot, average} {
		story(t, rule, func(f *farm) {
			f.heatUp(1, 10, 50)
			f.heatUp(2, 10, 50)
			f.runUntil(20)
			f.Import(widened(layout(1), 1))
			f.runUntil(30)
			f.Import(widened(layout(1), 2))
			f.runUntil(90)
			for _, alert := range f.alerts() {
				if alert.Key.Turbine == 2 {
					f.wantTime("the removed turbine's alert ended", alert.Cleared, f.at(20))
					continue
				}
				f.wantTime("it was raised", alert.Time, f.at(10)+period)
				f.wantTime("it ended", alert.Cleared, f.at(60)+period)
			}
		})
	}
}

func TestAnEpisodeEndsWithoutATurbineThatWasAddedDuringIt(t *testing.T) {
	story(t, average, func(f *farm) {
		f.Import(layout(0, 1))
		f.heatUp(2, 10, 50)
		f.cutOff(1, 0, 1000)
		f.runUntil(20)
		f.Import(layout(1, 1))
		f.runUntil(90)
		f.wantTime("it ended", f.want(life{confirmed})[0].Cleared, f.at(60)+period)
	})
}

func TestAnAlertEndsWithItsFeeder(t *testing.T) {
	story(t, byFeeder, func(f *farm) {
		f.heatUp(1, 10, 50)
		f.runUntil(20)
		f.Import(layout(7, 7))
		f.runUntil(90)
		alerts := f.alerts()
		if len(alerts) != 2 || alerts[0].ClearedBy != state.RuleGone || alerts[1].Key.Feeder != 7 || alerts[1].Time <= f.at(20) || alerts[1].Cleared == 0 {
			t.Errorf("the alerts are %v", f.episodes())
		}
	})
}

func TestATurbineIsNotSilentBeforeItIsAdded(t *testing.T) {
	for _, rule := range []string{"read nacelle temp | alert if silent for 15s", "read nacelle temp | compare with farm | warn if above 500 | alert if silent for 15s"} {
		story(t, rule, func(f *farm) {
			f.Import(layout(1))
			f.cutOff(1, 50, 1000)
			f.cutOff(2, 0, 1000)
			f.runUntil(60)
			f.Import(layout(1, 1))
			f.runUntil(200)
			alerts := f.alerts()
			if len(alerts) != 2 {
				t.Fatalf("%s: the alerts are %v", rule, f.episodes())
			}
			f.wantTime("the old turbine was found silent", alerts[0].Time, f.at(65))
			f.wantTime("the new one was", alerts[1].Time, f.at(75))
		})
	}
}

func TestAnAlertFromALateBacklogTakesOverTheEpisodeAfterAnImport(t *testing.T) {
	story(t, hot, func(f *farm) {
		f.heatUp(1, 10, 60)
		f.cutOff(1, 5, 25)
		f.runUntil(20)
		f.Import(widened(layout(1, 1), 1))
		f.runUntil(40)
		f.replay(1, 5, 25)
		f.runUntil(100)
		f.wantTime("it ended", f.want(life{confirmed}, life{provisional, withdrawn})[0].Cleared, f.at(70)+period)
	})
}

func TestATrueAlertIsRaisedThoughACutOffEdgeShowedItUnderAnOlderVersion(t *testing.T) {
	story(t, hot, func(f *farm) {
		f.heatUp(1, 20, 25)
		f.cutOff(1, 5, 40)
		f.runUntil(10)
		f.SetRule("read nacelle temp | alert if above 80")
		f.runUntil(35)
		key := plan.Key{Turbine: 1, Kind: edgetest.NacelleTemp, Sensor: 1}
		shown := state.Finding{Key: key, Severity: plan.Alert, Time: f.at(20) + period, Value: 100, Standing: provisional}
		f.Apply(state.Command{Notices: []state.Notice{{Finding: shown, Alert: shown.Alert(1, &records.Rule{ID: 1, Version: 2}, 0)}}})
		f.runUntil(40)
		f.replay(1, 5, 40)
		f.runUntil(100)
		standings := map[int]records.Standing{}
		for _, alert := range f.alerts() {
			standings[alert.Version] = alert.Standing
		}
		if want := (map[int]records.Standing{2: withdrawn, 3: confirmed}); !maps.Equal(standings, want) {
			t.Errorf("by version, the alerts are %v, want %v", standings, want)
		}
	})
}

func TestARuleThatLostATestInStorageCostsOnlyItself(t *testing.T) {
	story(t, hot, func(f *farm) {
		var config *records.Config
		f.Read(func(s *state.State) { config = edgetest.NextConfig(s, hot, "read nacelle temp | critical if above 70") })
		config.Rules[1].Plan.Tests[0].Check = plan.Is
		f.Apply(state.Command{Config: config})
		f.heatUp(1, 10, 15)
		f.runUntil(30)
		f.SetRule(hot)
		f.list(1, 5, 20)
		f.runUntil(60)
		f.want(life{confirmed})
	})
}

func TestClearingANewCodeLeavesTheGraverAlertBeforeIt(t *testing.T) {
	story(t, "read nacelle temp | critical if it is 100 | warn if it is 20 | clear manually", func(f *farm) {
		clearLast := func() {
			active := slices.DeleteFunc(f.alerts(), func(a *state.Alert) bool { return a.Cleared != 0 })
			f.Apply(state.Command{Actions: []records.Action{{Alert: active[len(active)-1].ID(), Clear: true, Ack: records.Ack{By: operator, At: sample.Now()}}}})
		}
		f.runUntil(5)
		f.heatUp(1, 10, 25)
		f.runUntil(40)
		clearLast()
		f.runUntil(50)
		f.restart()
		f.runUntil(60)
		critical := f.alerts()[2]
		if critical.Severity != plan.Critical || critical.Cleared != 0 || len(f.alerts()) != 4 {
			t.Fatalf("after the warning was cleared, the alerts are %v", f.episodes())
		}
		clearLast()
		f.runUntil(70)
		if alerts := f.alerts(); len(alerts) != 5 || alerts[4].Severity != plan.Warn {
			t.Errorf("the episode did not end with the clear of its last active alert: %v", f.episodes())
		}
	})
}

func TestAClearThatLateInputMovesLeavesALaterCodeLatched(t *testing.T) {
	story(t, "read nacelle temp | alert if it is not 5 | clear manually", func(f *farm) {
		f.heatUp(1, 10, 15)
		f.cutOff(1, 10, 11)
		f.runUntil(20)
		f.Apply(state.Command{Actions: []records.Action{{Alert: f.alerts()[2].ID(), Clear: true, Ack: records.Ack{By: operator, At: sample.Now()}}}})
		f.runUntil(25)
		f.replay(1, 10, 11)
		f.runUntil(60)
		if alerts := f.alerts(); len(alerts) != 5 || alerts[3].Standing != withdrawn || alerts[4].Cleared != 0 {
			t.Errorf("the alerts are %v", f.episodes())
		}
	})
}

func TestAClearOfAFalseAlertEndsNoLaterEpisode(t *testing.T) {
	story(t, hot, func(f *farm) {
		f.heatUp(1, 5, 6)
		f.heatUp(1, 60, 100)
		f.runUntil(80)
		shown := f.alerts()[0].Finding()
		shown.Time, shown.Ended = f.at(30), 0
		alert := shown.Alert(1, &records.Rule{ID: 1}, 0)
		action := records.Action{Alert: alert.ID(), Clear: true, Ack: records.Ack{By: operator, At: sample.Now()}}
		f.Apply(state.Command{Notices: []state.Notice{{Finding: shown, Alert: alert}}})
		f.Apply(state.Command{Actions: []records.Action{action}})
		f.runUntil(150)
		f.wantTime("the true episode ended", f.want(life{confirmed}, life{provisional, withdrawn}, life{confirmed})[2].Cleared, f.at(110)+period)
	})
}

func TestWhateverIsImportedTheAlertsEndAsInACalmRunOfEachVersion(t *testing.T) {
	offer := func(c *chance) []func(sample.Time) {
		return append(c.mishaps(), c.importLayout, c.importLayout, c.importLayout, c.importLayout)
	}
	playByChance(t, offer, func(c *chance) {
		if got, want := c.episodes(), c.calmEpisodesByVersion(); !slices.Equal(got, want) {
			c.t.Errorf("\n got %v\nwant %v", got, want)
		}
		c.wantNoneWithdrawnWithoutCause()
	})
}

func (c *chance) importLayout(sample.Time) {
	if !c.Led() {
		return
	}
	feeders, wider := pick(c, []int{1, 1}, []int{1, 1}, []int{1, 2}, []int{1, 0}, []int{0, 1}), float64(c.IntN(2))
	c.Import(widened(layout(feeders...), wider))
	c.note("the turbines are put on feeders %v, with a range that is wider by %v", feeders, wider)
}

// calmEpisodesByVersion is calmEpisodes with a pass for each version of the rule, whatever tasks the ledger has made of them.
func (f *farm) calmEpisodesByVersion() (list []episode) {
	f.Read(func(s *state.State) {
		for id, line := range s.Lines {
			for turbine := range 3 {
				for _, alert := range f.runVersions(s, id, line, turbine) {
					list = append(list, f.episodeOf(alert))
				}
			}
		}
	})
	slices.SortFunc(list, compareEpisodes)
	return list
}

func (f *farm) runVersions(s *state.State, id int, line *state.Line, turbine int) []*state.Alert {
	clears := slices.DeleteFunc(slices.Collect(maps.Values(s.Alerts)), func(a *state.Alert) bool {
		return a.Slot.Line != id || a.Key.Turbine != turbine || a.StoppedBy != operator
	})
	slices.SortFunc(clears, func(a, b *state.Alert) int {
		return cmp.Or(cmp.Compare(a.Stopped, b.Stopped), cmp.Compare(a.Time, b.Time))
	})
	var r calmRun
	var members []plan.Key
	var watchedSince sample.Time
	for i, w := range line.Watches {
		until := min(line.Span.To, sample.Now())
		if i+1 < len(line.Watches) {
			until = line.Watches[i+1].From
		}
		rule, cat := s.RuleOf(w.ID)
		condition, partition := &rule.Plan.Condition, stage.Partition{Turbine: turbine}
		if !slices.Contains(stage.Partitions(condition, cat, 1), partition) {
			r.end(w.From)
			watchedSince = 0
			continue
		}
		watchedSince = cmp.Or(watchedSince, w.From)
		r.Task, r.condition = stage.New(condition, cat, 1, partition, line.DataFrom), condition
		r.InForceAt(watchedSince)
		had := members
		members = stage.MembersOf(condition, cat, 1, plan.Key{})
		r.Resume(w.From, r.carried(had, members))
		f.feedAll(s, r.Task, line.DataFrom)
		for ; len(clears) > 0 && clears[0].Stopped <= until; clears = clears[1:] {
			r.advance(clears[0].Stopped)
			r.clear(clears[0])
		}
		r.advance(until)
	}
	for _, cleared := range clears {
		r.clear(cleared)
	}
	if line.Span.To != sample.Forever {
		r.end(line.Span.To)
	}
	return r.alerts
}

// carried returns the open episode, if there is one, for the next version.
func (r *calmRun) carried(had, has []plan.Key) []stage.Episode {
	if r.open == len(r.alerts) {
		return nil
	}
	last := r.alerts[len(r.alerts)-1]
	missing := stage.Members(last.Missing).Among(had, has)
	last.Missing = []byte(missing)
	return []stage.Episode{{Key: last.Key, Severity: last.Severity, Unchecked: last.Unchecked, Waits: last.Unchecked, Time: last.Time, Missing: missing}}
}

// The task from before the import has a hole that only the dead edge could fill.
func TestAnAlertAfterAnImportGivesUpOnAnEdgeThatStaysAway(t *testing.T) {
	storyOn(t, []string{"a", "b", "c"}, hot+" | clear manually", func(f *farm) {
		f.inject(faults{dead: "c"})
		f.Evict("c")
		f.lack(1, series.Hole{Span: f.span(5, 8), Reason: records.EdgesAway, Open: true})
		f.heatUp(1, 70, 75)
		f.runUntil(60)
		f.Import(widened(layout(1, 1), 1))
		f.runUntil(180)
		f.want(life{provisional})
		f.runUntil(190)
		if alert := f.want(life{provisional, confirmed})[0]; len(alert.Without) != 1 || alert.Without[0].Span != f.span(5, 8) {
			f.t.Errorf("it names %v", alert.Without)
		}
	})
}
