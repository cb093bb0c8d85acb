package flow

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

var seeds = flag.Uint64("seeds", 100, "how many stories of chance to play")

// episode is what must be the same of an alert, however its input came.
type episode struct {
	turbine         int
	severity        plan.Severity
	raised, cleared float64
	standing        records.Standing
}

func (f *farm) episodes() (list []episode) {
	for _, alert := range f.alerts() {
		if alert.Standing != withdrawn {
			cleared := max(0, (alert.Cleared - f.t0).Seconds())
			list = append(list, episode{alert.Key.Turbine, alert.Severity, (alert.Time - f.t0).Seconds(), cleared, alert.Standing})
		}
	}
	slices.SortStableFunc(list, func(a, b episode) int { return a.turbine - b.turbine })
	return list
}

func (f *farm) heatByChance(seed uint64) {
	random := rand.New(rand.NewPCG(seed, 1))
	for range 14 {
		from := random.Int64N(300)
		f.heatUp(1+random.IntN(2), sample.Time(from), sample.Time(from+1+random.Int64N(40)))
	}
}

// mishap has something go wrong, or come right, at some time.
func (f *farm) mishap(random *rand.Rand, now sample.Time) {
	turbine := 1 + random.IntN(2)
	f.mu.Lock()
	holes := f.holes[turbine]
	f.mu.Unlock()
	switch random.IntN(6) {
	case 0, 1:
		if len(holes) == 0 || holes[len(holes)-1].Span.To < f.at(now) {
			span := f.span(now, now+1+sample.Time(random.IntN(50)))
			f.lack(turbine, append(slices.Clone(holes), series.Hole{Span: span, Reason: records.SourceSilent, Open: true})...)
			f.t.Logf("at %d s, turbine %d is cut off for %v s", now, turbine, span.Len().Seconds())
		}
	case 2:
		if len(holes) > 0 {
			i := random.IntN(len(holes))
			from, to := (holes[i].Span.From-f.t0)/second, (holes[i].Span.To-f.t0)/second
			f.lack(turbine, slices.Delete(slices.Clone(holes), i, i+1)...)
			f.list(turbine, from, min(to, now))
			f.t.Logf("at %d s, turbine %d replays %d to %d s", now, turbine, from, to)
		}
	case 3:
		f.restart()
		f.t.Logf("at %d s, the edge restarts", now)
	default:
		rare := func() bool { return random.IntN(4) == 0 }
		faults := faults{noPushes: rare(), noFetches: rare(), oneDisk: rare(), noQuorum: rare()}
		f.inject(faults)
		f.t.Logf("at %d s, the faults are %+v", now, faults)
	}
}

func TestWhateverGoesWrongTheAlertsEndAsInACalmRun(t *testing.T) {
	rules := []string{
		hot, average, hot + " for 8s", hot + " | clear manually",
		"read nacelle temp | rolling mean 20s | warn if above 40 | critical if above 90",
		"read nacelle temp | alert if above 70 | clear below 30 for 30s",
	}
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rule := rules[seed%uint64(len(rules))]
			var calm []episode
			story(t, rule, func(f *farm) {
				f.heatByChance(seed)
				f.runUntil(400)
				calm = f.episodes()
			})
			story(t, rule, func(f *farm) {
				f.heatByChance(seed)
				random := rand.New(rand.NewPCG(seed, 2))
				for now := sample.Time(1); now < 300; now += 1 + sample.Time(random.IntN(12)) {
					f.runUntil(now)
					f.mishap(random, now)
				}
				f.runUntil(360)
				f.inject(faults{})
				for turbine := 1; turbine <= 2; turbine++ {
					holes := f.holes[turbine]
					f.lack(turbine)
					for _, hole := range holes {
						f.list(turbine, (hole.Span.From-f.t0)/second, (hole.Span.To-f.t0)/second)
					}
				}
				f.runUntil(400)
				if got := f.episodes(); !slices.Equal(got, calm) {
					f.t.Errorf("%s\n got %v\nwant %v", rule, got, calm)
				}
				f.wantNoneWithdrawnWithoutCause()
			})
		})
	}
}

// wantNoneWithdrawnWithoutCause checks that a confirmed alert was withdrawn only if it had named missing input.
func (f *farm) wantNoneWithdrawnWithoutCause() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, alert := range f.betrayed {
		f.t.Errorf("the alert at %v s was confirmed with nothing missing, and then withdrawn", (alert.Time - f.t0).Seconds())
	}
}
