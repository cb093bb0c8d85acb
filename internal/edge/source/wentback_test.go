package source_test

import (
	"math"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// gapIn returns the first that a pull gives of a span.
func (f *farm) gapIn(span sample.Span) records.Gap {
	f.t.Helper()
	piece, _, err := f.stages["c"].Pull(f.t.Context(), nacelle, span, 0)
	if err != nil || !piece.HasGaps() {
		f.t.Fatalf("it gave %+v, %v", piece, err)
	}
	return piece.Gaps[0]
}

// passOn gives the primary a new sample that another edge took at some time.
func (f *farm) passOn(stamp, arrived sample.Time) {
	r := series.Reading{Time: f.at(stamp), Value: -1}
	f.keep("c", log.Entry{
		Turbine: 1, Form: log.Field, Arrived: f.at(arrived), Kinds: sample.KindsOf(nacelle.Kind), Span: sample.Span{From: r.Time - 1, To: r.Time},
		Data: log.AppendSection(nil, nacelle.Kind, series.AppendReadings(nil, []series.Reading{r})),
	})
}

// A clock steps back in an outage. Its gateway sends the backlog, and is cut off again before that can be dated.
// The input is the same if its clock is right, and it only sends old samples late before it dies.
func TestASourceWhoseTimesWentBackIsNotCalledSilent(t *testing.T) {
	for _, rule := range withAndWithoutReader {
		story(t, func(f *farm) {
			f.streamField(0, 40, 0)
			f.raise()
			f.SetRule(rule)
			f.route(edges...)
			f.streamField(40, 45, 0)
			f.runUntil(65)
			for s := sample.Time(45); s < 65; s++ {
				f.sendField(s, -40)
			}
			f.runUntil(80)
			if gap := f.gapIn(f.span(50, 60)); gap.Reason != "not_arrived" {
				t.Errorf("with %q, while snapshots wait it says %+v", rule, gap)
			}
			for _, at := range []sample.Time{200, 600} {
				f.runUntil(at)
				if gap := f.gapIn(f.span(50, 60)); !gap.Open || gap.Reason != records.NotDated {
					t.Errorf("with %q, at %d s it says %+v", rule, at, gap)
				}
			}
			f.runUntil(970)
			if gap := f.gapIn(f.span(50, 60)); gap.Open || gap.Reason != records.NotDated {
				t.Errorf("with %q, its last word is %+v", rule, gap)
			}
		})
	}
}

// A starved edge passes on a message that it took long ago, behind later ones. The gateway is then cut off.
func TestAnEntryThatTheFarmHeldUpLeavesASilenceAsItIs(t *testing.T) {
	for _, rule := range withAndWithoutReader {
		story(t, func(f *farm) {
			f.streamField(0, 40, 0)
			f.raise()
			f.SetRule(rule)
			f.route(edges...)
			f.streamField(40, 48, 0)
			f.runUntil(50)
			f.passOn(41, 44)
			f.runUntil(200)
			if gap := f.gapIn(f.span(45, 60)); gap.Reason != records.SourceSilent {
				t.Errorf("with %q, it says %+v", rule, gap)
			}
		})
	}
}

func TestOnlyItsOwnGatewaysDoubtTakesBackASilence(t *testing.T) {
	story(t, func(f *farm) {
		other := sample.KindsOf(nacelle.Kind + 1)
		f.Apply(state.Command{Claims: []state.Claim{{Turbine: 1, Gateway: "own", Kinds: sample.KindsOf(nacelle.Kind)}, {Turbine: 1, Gateway: "other", Kinds: other}}})
		f.streamField(0, 40, 0)
		f.raise()
		f.SetRule(withAndWithoutReader[1])
		for _, edge := range edges { // The old rule's task reads on until then.
			table := f.Table(edge)
			f.Apply(state.Command{Progress: &state.Progress{Edge: edge, As: table.Member, RoutingAt: table.RoutingAt, Usual: &state.Waiver{Through: f.at(41)}}})
		}
		f.route(edges...)
		f.streamField(40, 42, 0)
		f.runUntil(200)
		unread := sample.Group{Turbine: 1, Kind: math.MaxUint16}
		for kinds, want := range map[sample.Kinds]records.Reason{other: records.SourceSilent, sample.KindsOf(nacelle.Kind): records.NotDated} {
			u := state.Undated{Group: unread, Kinds: kinds, Hole: f.span(35, 36), Settled: f.at(40), Until: f.at(110), Reached: f.at(40), Arrived: f.at(50)}
			f.Apply(state.Command{Report: &state.Report{Edge: "b", Undated: []state.Undated{u}}})
			if gap := f.gapIn(f.span(44, 48)); gap.Reason != want {
				t.Errorf("it says %+v, want %s", gap, want)
			}
		}
	})
}

// An edge wakes, reads an old request, reports its doubt, and loses the lane. Nobody ends that doubt.
func TestADoubtIsMootOnceItsSourceIsOnTimeAgain(t *testing.T) {
	story(t, func(f *farm) {
		f.streamField(0, 40, 0)
		f.raise()
		f.runUntil(50)
		u := state.Undated{Group: nacelle, Hole: f.span(35, 36), Settled: f.at(40), Until: f.at(110), Reached: f.at(40), Arrived: f.at(50)}
		f.Apply(state.Command{Report: &state.Report{Edge: "b", Undated: []state.Undated{u}}})
		f.streamField(55, 80, 0)
		if gap := f.gapIn(f.span(42, 48)); gap.Reason != records.SourceSilent {
			t.Errorf("it says %+v", gap)
		}
	})
}

// A gateway's newest message comes at 50 s, a little after its stamp. Another edge then passes on an older one, which came before or after that.
func TestStampsGoBackOnlyInTheOrderOfTheirArrival(t *testing.T) {
	for _, rule := range withAndWithoutReader {
		for arrived, want := range map[sample.Time]records.Reason{49: records.SourceSilent, 51: records.NotDated} {
			story(t, func(f *farm) {
				f.streamField(0, 40, 0)
				f.raise()
				f.SetRule(rule)
				f.route(edges...)
				f.streamField(40, 48, 0)
				f.runUntil(50)
				f.passOn(48, 50)
				f.runUntil(52)
				f.passOn(41, arrived)
				f.runUntil(200)
				if gap := f.gapIn(f.span(45, 60)); gap.Reason != want {
					t.Errorf("with %q and an arrival at %d s, it says %+v", rule, arrived, gap)
				}
			})
		}
	}
}

// A gateway has had no answer. It sends an old message again, behind a birth or a later one, and dies.
func TestAResendLeavesASilenceAsItIs(t *testing.T) {
	for _, rule := range withAndWithoutReader {
		story(t, func(f *farm) {
			f.streamField(0, 40, 0)
			f.raise()
			f.SetRule(rule)
			f.route(edges...)
			f.streamField(40, 48, 0)
			f.runUntil(50)
			f.sendField(41, 0)
			f.runUntil(200)
			if gap := f.gapIn(f.span(45, 60)); gap.Reason != records.SourceSilent {
				t.Errorf("with %q, it says %+v", rule, gap)
			}
		})
	}
}

// A gateway reboots, is on time for a few seconds, and then steps back.
func TestSamplesThatGoBackDoNotBelongBeforeWhatCameOnTime(t *testing.T) {
	story(t, func(f *farm) {
		f.streamField(0, 40, 0)
		f.raise()
		f.runUntil(46)
		f.streamField(46, 53, 0)
		f.streamField(53, 56, -40)
		f.runUntil(200)
		for span, want := range map[sample.Span]records.Reason{f.span(42, 44): records.SourceSilent, f.span(54, 55): records.NotDated} {
			if gap := f.gapIn(span); gap.Reason != want {
				t.Errorf("it says %+v, want %s", gap, want)
			}
		}
	})
}

// The last that went back came at 56 s. Dating may put one of them up to 2 s after that, as when it takes it for its twin of the other run.
func TestASourceIsNotCalledSilentJustAfterSamplesThatWentBackCame(t *testing.T) {
	for _, rule := range withAndWithoutReader {
		story(t, func(f *farm) {
			f.streamField(0, 40, 0)
			f.raise()
			f.SetRule(rule)
			f.route(edges...)
			f.streamField(40, 55, 0)
			f.streamField(55, 56, -5)
			f.runUntil(200)
			for span, want := range map[sample.Span]records.Reason{f.span(57, 58): records.NotDated, f.span(59, 65): records.SourceSilent} {
				if gap := f.gapIn(span); gap.Reason != want {
					t.Errorf("with %q, it says %+v, want %s", rule, gap, want)
				}
			}
		})
	}
}

// A flush comes in two parts at 50 s, its older one last. The next ends 3 s before it comes, at 55 s, since the source has fallen silent.
func TestLateSamplesKeepADoubtsRoomOpenOnlyUntilTheirSensorIsOnTime(t *testing.T) {
	for _, rule := range withAndWithoutReader {
		for name, c := range map[string]struct {
			sent [][2]sample.Time // Stamps and arrivals.
			want records.Reason
		}{
			"on time again":         {[][2]sample.Time{{41, 50}, {50, 50}, {51, 55}, {52, 55}}, records.SourceSilent},
			"never on time":         {[][2]sample.Time{{41, 50}, {51, 55}, {52, 55}}, records.NotDated},
			"back behind that, too": {[][2]sample.Time{{41, 50}, {50, 50}, {49, 55}, {52, 55}}, records.NotDated},
		} {
			story(t, func(f *farm) {
				f.streamField(0, 40, 0)
				f.raise()
				f.SetRule(rule)
				f.route(edges...)
				f.streamField(40, 48, 0)
				for _, s := range c.sent {
					f.runUntil(s[1])
					f.passOn(s[0], s[1])
				}
				f.runUntil(200)
				if gap := f.gapIn(f.span(54, 56)); gap.Reason != c.want {
					t.Errorf("with %q and %s, it says %+v", rule, name, gap)
				}
			})
		}
	}
}
