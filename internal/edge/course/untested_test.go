package course

import (
	"math"
	"reflect"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

func TestAPeakThatItsSourceDidNotGiveIsUnreadUntilItComes(t *testing.T) {
	for name, spoil := range map[string]func(*rig, sample.Span){
		"a gap": func(r *rig, peak sample.Span) { r.lost = series.Hole{Span: peak, Reason: records.SourceSilent} },
		"bad samples": func(r *rig, peak sample.Span) {
			r.value = func(at sample.Time) float64 {
				return map[bool]float64{true: math.NaN(), false: hill(at)}[peak.Has(r.t0+at)]
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, "alert if above 30", 101*second, hill, func(r *rig) {
				peak := r.span(590*second, 620*second)
				spoil(r, peak)
				r.readAt(592 * second)
				r.readAt(610 * second)
				if got, want := r.readAt(700*second).Unread, (sample.Spans{r.span(590*second+plan.Stale, 621*second-1)}); !reflect.DeepEqual(got, want) {
					r.Errorf("%v is unread, want %v", got, want)
				}
				r.lost, r.value, r.was.Stale = series.Hole{}, hill, []state.Stale{{Span: r.span(590*second, 621*second)}}
				curve := r.readAt(800 * second)
				if r.want("worst", curve.Worst, 600*second, 530); len(curve.Unread) > 0 {
					r.Errorf("%v is still unread", curve.Unread)
				}
			})
		})
	}
}

func TestAGapUnderAGateIsUnread(t *testing.T) {
	withRig(t, "only while nacelle temp below 2000 | alert if above 30", 101*second, hill, func(r *rig) {
		r.lost = series.Hole{Span: r.span(590*second, 620*second), Reason: records.SourceSilent}
		if got := r.readAt(700 * second).Unread; !got.Covers(r.span(590*second+plan.Stale, 620*second)) {
			r.Errorf("%v is unread", got)
		}
	})
}

// The second turbine sends nothing for a while, and leaves no hole.
func TestAGapOfOneMemberOfAGroupIsUnread(t *testing.T) {
	for _, step := range []string{"group by farm", "group by farm | take highest"} {
		withRig(t, step+" | alert if above 30", 101*second, hill, func(r *rig) {
			r.job.cat, r.alert.Key, r.secondLacks = catalog.Reference(1, 2), plan.Key{}, r.span(590*second, 620*second)
			r.readAt(610 * second)
			if got, want := r.readAt(700*second).Unread, (sample.Spans{r.span(590*second+plan.Stale, 621*second-1)}); !reflect.DeepEqual(got, want) {
				r.Errorf("with %q, %v is unread, want %v", step, got, want)
			}
			r.secondLacks, r.was.Stale = sample.Span{}, []state.Stale{{Span: r.span(590*second, 621*second)}}
			if got := r.readAt(800 * second).Unread; len(got) > 0 {
				r.Errorf("with %q, %v is still unread", step, got)
			}
		})
	}
}

func TestWholeInputLeavesNothingUnread(t *testing.T) {
	for _, step := range []string{"", "rolling mean 20s |", "rolling max 2 min |", "change over 1 min |", "group by turbine | take highest |", "only while nacelle temp below 200 |"} {
		withRig(t, step+"alert if above 30", 150*second, hill, func(r *rig) {
			if strings.HasPrefix(step, "group") {
				r.alert.Key = plan.Key{Turbine: 1}
			}
			for at := 200 * second; at < 900*second; at += 97*second + 123 {
				if curve := r.readAt(at); len(curve.Unread) > 0 {
					r.Fatalf("with %q, %v is unread", step, curve.Unread)
				}
			}
		})
	}
}
