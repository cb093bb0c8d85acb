package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/client"
	"github.com/windsnap/windsnap/internal/base/must"
	"github.com/windsnap/windsnap/internal/sample"
)

// checkLostDisk wants a span that a farm lists for a lost disk to lie in the trouble in which one went.
func (a *audit) checkLostDisk(farm int, span sample.Span) {
	const unshared = 10 * second // An alert from so long before an edge's last report may have been on its disk alone.
	const reportEvery = second
	var troubled, lost sample.Spans
	for _, f := range a.faults {
		keepsFromHQ := a.edges == 1 && (f.farm == farm || f.farm == 0) && f.mayBreakALink()
		if (f.farm != farm || !f.is(hurts...)) && !keepsFromHQ {
			continue
		}
		troubled = troubled.Add(sample.Span{From: a.felt(f).From - unshared - reportEvery - a.unwritten(farm), To: a.felt(f).To})
		if f.farm == farm && f.is(wipe, oldDisk, retire) {
			lost = lost.Add(a.felt(f))
		}
	}
	for _, m := range a.groups[farm].machines { // The farm may have refused for long.
		if at := sample.Time(m.retired.Load()); at != 0 {
			lost = lost.Add(sample.Span{From: at - reportEvery, To: at})
		}
	}
	if !lost.Meets(span) || !troubled.Covers(span) {
		a.fail("promise 8, unjudged: farm %d lists a lost disk from %s, and none that it lost can have had alerts of all that time", farm, a.relative(span))
	}
}

// listsLostDisk wants headquarters and the farm to say that alerts from about one time to another may be lost, and whether that went unjudged.
func listsLostDisk(r *run, from, to sample.Time, isUnjudged bool) {
	for _, g := range r.groups {
		got := must.Get(g.api.Rule(r.ctx, 1)).Coverage.Farms[0]
		hasAll := func(s api.Span) bool { return spanOf(s).From <= r.origin+from && r.origin+to <= spanOf(s).To }
		if len(got.LostDisks) != 1 || isUnjudged && !slices.ContainsFunc(got.Unjudged, hasAll) || !isUnjudged && got.Unjudged != nil {
			r.Fatalf("group %d has the coverage %+v", g.farm, got)
		}
		span := spanOf(got.LostDisks[0])
		if early, late := r.origin+from-span.From, span.To-r.origin-to; min(early, late) < 0 || max(early, late) > 20*second {
			r.Errorf("group %d lists %s", g.farm, r.relative(span))
		}
	}
}

// inBothWorlds runs a test on a story with an alert at 30 s, and on one without.
func inBothWorlds(t *testing.T, test func(t *testing.T, s *script, alerts int)) {
	t.Parallel()
	for alerts := range 2 {
		t.Run(fmt.Sprint(alerts), func(t *testing.T) {
			s := small(rawLimit)
			if alerts > 0 {
				s.trip(rawLimit, 1, 1, 30*second)
			}
			test(t, s, alerts)
		})
	}
}

// The first edge is left alone with no link.
func TestALoneEdgesLostDiskIsListedWhetherOrNotItHadAnAlert(t *testing.T) {
	inBothWorlds(t, func(t *testing.T, s *script, alerts int) {
		s.add(away(kill, 2, 20_000, 52_000), away(kill, 3, 20_000, 52_000), away(linkDown, 0, 20_000, 52_000), away(wipe, 1, 50_000, 52_000))
		var shown []api.Alert
		playUnchecked(t, s, func(r *run) {
			r.at(49*second, func() { shown = must.Get(r.groups[1].machines[0].api.Alerts(r.ctx, client.AlertSearch{})) })
		}, func(r *run) {
			if len(shown) != alerts || alerts > 0 && !strings.Contains(shown[0].StandingReason, "on one machine only") {
				r.Errorf("the lone edge showed %+v", shown)
			}
			listsLostDisk(r, 20*second, 52*second, true)
		})
	})
}

func TestALostLedgerIsListedWhetherOrNotItHadAnAlert(t *testing.T) {
	inBothWorlds(t, func(t *testing.T, s *script, alerts int) {
		s.add(away(kill, 1, 20_000, 51_000), away(linkDown, 0, 20_000, 52_000))
		loseLedger(t, s, func(r *run, before []api.Alert) {
			if left := must.Get(r.groups[0].api.Alerts(r.ctx, client.AlertSearch{})); len(before) != alerts || len(left) != 0 {
				r.Errorf("the farm had %+v, and %+v are left", before, left)
			}
			listsLostDisk(r, 20*second, 52*second, true)
		})
	})
}

// The second edge may not go while the first is away, and by then it is down itself.
func TestARetirementThatWaitedListsItsDisk(t *testing.T) {
	s := small(rawLimit)
	s.edges = 5
	s.add(away(powerOff, 1, 10_000, 60_000), away(retire, 2, 15_000, 15_000), away(kill, 2, 58_000, 70_000))
	play(t, s, nil, func(r *run) { listsLostDisk(r, 58*second, 60*second, false) })
}

func TestTimeThatTheOthersJudgedIsNotUnjudged(t *testing.T) {
	for name, faults := range map[string][]fault{
		"dead":      {away(wipe, 3, 20_000, 52_000)},
		"cut off":   {away(isolate, 3, 20_000, 51_000), away(wipe, 3, 50_000, 52_000)},
		"two disks": {away(wipe, 3, 20_000, 52_000), away(wipe, 4, 20_000, 52_000)},
	} {
		t.Run(name, func(t *testing.T) {
			s := small(rawLimit)
			s.edges = 5
			s.add(faults...)
			playUnchecked(t, s, func(*run) {}, func(r *run) { listsLostDisk(r, 20*second, 52*second, name == "two disks") })
		})
	}
}

func TestAThirdLedgerStillListsWhatWentWithTheFirst(t *testing.T) {
	s := small(rawLimit)
	s.add(away(linkDown, 0, 20_000, 52_000))
	loseLedger(t, s, func(r *run, _ []api.Alert) {
		r.dropLedgers()
		r.sleepUntil(r.now() + 30*second)
		for _, g := range r.groups {
			if got := must.Get(g.api.Rule(r.ctx, 1)).Coverage.Farms[0].Unjudged; len(got) != 2 || !spanOf(got[0]).Has(r.origin+30*second) {
				r.Errorf("group %d lists %v as unjudged", g.farm, got)
			}
		}
	})
}
