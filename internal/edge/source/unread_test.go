package source_test

import (
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/testbed/memnet"
)

// streamLate has the gateway send each second of a span, some seconds after it ends.
func (f *farm) streamLate(from, to, late sample.Time) {
	for s := from; s < to; s++ {
		f.runUntil(s + 1 + late)
		f.send(s, s+1)
	}
	time.Sleep(300 * time.Millisecond)
}

// holdBack has an edge say that it has read the turbine's gateway only so far.
func (f *farm) holdBack(from sample.Time) {
	f.stages["b"].Backlogs.Tell(mesh.Unread{1: {Kinds: sample.KindsOf(nacelle.Kind), From: f.at(from)}})
	time.Sleep(100 * time.Millisecond)
}

func TestAGatewayIsBlamedOnlyWhileItIsLateByItsOwnDoing(t *testing.T) {
	story(t, func(f *farm) {
		wantProblems := func(when string, want int) {
			if got := f.stages["a"].Problems(); len(got) != want {
				t.Errorf("%s, the problems are %q", when, got)
			}
		}
		f.streamLate(0, 30, 36)
		wantProblems("while it is late", 1)
		f.holdBack(30)
		wantProblems("while the farm holds it back", 0)
		f.streamLate(30, 40, 36)
		wantProblems("once the farm has said no more of that", 1)
		f.send(40, 76)
		f.stream(76, 78)
		wantProblems("once it has caught up", 0)
	})
}

func TestWhatTheFarmHasYetToReadIsNoSilenceOfTheSource(t *testing.T) {
	story(t, func(f *farm) {
		wantReason := func(when string, want records.Reason) {
			piece := f.wantPiece(f.span(10, 70), 0, f.span(10, 50))
			if gap := piece.Gaps[0]; gap.Reason != want || !gap.Open || gap.Span != f.span(50, 70) {
				t.Errorf("%s, the gaps are %+v", when, piece.Gaps)
			}
		}
		f.stream(0, 40)
		f.raise()
		f.stream(40, 50)
		f.runUntil(80)
		f.holdBack(50)
		wantReason("while the farm is behind", "not_arrived")
		f.stages["b"].Backlogs.Tell(nil)
		f.runUntil(81)
		wantReason("once it has read all that was sent", records.SourceSilent)
	})
}

// fallBehind has the farm read one second of the gateway's samples in every two, from some time to another.
func (f *farm) fallBehind(from, to sample.Time) {
	for s := from; s < to; s++ {
		f.holdBack(s)
		f.runUntil(2*s + 2 - from)
		f.send(s, s+1)
	}
	f.holdBack(to)
}

func TestSamplesThatTheFarmReadsLateAreJudgedOnce(t *testing.T) {
	story(t, func(f *farm) {
		f.stream(0, 40)
		f.raise()
		f.fallBehind(40, 60)
		got := f.pushed(40)
		if late, _ := f.late(); len(got.Holes) > 0 || late.Meets(f.span(10, 80)) {
			t.Errorf("the task went without %v, and %v is late", holesOf(got), late)
		}
		f.wantSamples(got.Runs, f.span(40, 60))
		for span, want := range map[sample.Span]sample.Spans{f.span(10, 70): {f.span(10, 60)}, f.span(60, 70): nil} {
			piece, _, err := f.stages["c"].Pull(f.t.Context(), nacelle, span, 0)
			if err != nil || !slices.Equal(piece.Filled(), want) || want == nil && piece.Gaps[0].Reason != "not_arrived" {
				t.Errorf("a pull of %v gave %v and the gaps %+v (%v)", span, piece.Filled(), piece.Gaps, err)
			}
		}
		f.runUntil(95)
		if got := f.pushed(60); got.Span.To < f.at(90) {
			t.Errorf("with nothing left to read, the task has been given only %v", got.Span)
		}
	})
}

func TestRulesOfSilenceOrAcrossTurbinesWaitForNoBacklog(t *testing.T) {
	for _, rule := range []string{"read nacelle temp | alert if silent for 10s", "read nacelle temp | group by farm | take average | alert if above 70"} {
		story(t, func(f *farm) {
			f.stream(0, 10)
			f.fallBehind(10, 30)
			f.SetRule(rule)
			f.route(edges...)
			for s := sample.Time(30); s < 70; s++ {
				f.holdBack(30)
				f.runUntil(s + 21)
				f.keep("c", edgetest.Batch(1, sample.Span{From: f.at(30) + (s-30)*edgetest.Period, To: f.at(30) + (s-29)*edgetest.Period}))
			}
			f.mu.Lock()
			heardApart := slices.ContainsFunc(f.pushes, func(p series.Stretch) bool { return p.HeardApart && p.Span.To > f.at(51) })
			f.mu.Unlock()
			if got := f.pushed(30); got.Span.To < f.at(59) || !heardApart {
				t.Errorf("%q has been given %v; with the times of arrival: %v", rule, got.Span, heardApart)
			}
		})
	}
}

func TestAFetchWaitsForNoOtherGroupsRepair(t *testing.T) {
	story(t, func(f *farm) {
		f.SetRule("read nacelle temp, wind speed | alert if silent for 10s")
		f.route(edges...)
		f.stream(0, 30)
		f.world.Set("b", "a", memnet.Conditions{Delay: 300 * time.Millisecond})
		var others []sample.KindID
		for kind := range nacelle.Kind {
			others = append(others, kind)
		}
		stray := state.Late{Turbine: 1, Kinds: sample.KindsOf(others...), Span: f.span(25, 30), Stray: true}
		own := state.Late{Turbine: 1, Kinds: sample.KindsOf(nacelle.Kind), Span: f.span(20, 25)}
		f.Apply(state.Command{Report: &state.Report{Edge: "b", Late: []state.Late{stray, own}}})
		_, seen := f.late()
		began := time.Now()
		stretch, err := f.stages["a"].Fetch(f.t.Context(), nacelle, f.span(20, 25), false, seen)
		if err != nil || time.Since(began) > 0 || f.stages["a"].Seen() >= seen {
			t.Fatalf("it took %v (%v), and the stages have seen %d of %d", time.Since(began), err, f.stages["a"].Seen(), seen)
		}
		f.wantSamples(stretch.Runs, f.span(20, 25))
	})
}
