package flow

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// Some rules look back for up to a minute, and their channel's past is fetched. Each fetch is one decoding of its samples.
func TestEachSampleOfThePastIsDecodedOnce(t *testing.T) {
	const longest = 60 + 20 // The longest warm-up, in seconds.
	restart := func(f *farm) {
		f.stop()
		f.runUntil(205)
		f.start()
	}
	for name, c := range map[string]struct {
		play  func(*farm)
		needs sample.Time // Seconds of a turbine's samples.
	}{
		"a restart":                   {restart, 2 * (longest + 10)},
		"a backlog":                   {func(f *farm) { f.replay(1, 100, 110) }, longest + 10 + longest},
		"a backlog during a takeover": {func(f *farm) { restart(f); f.replay(1, 100, 110) }, 2*(longest+10) + longest + 10 + longest},
	} {
		for _, count := range []int{12, 120} {
			story(t, hot, func(f *farm) {
				rules := []string{hot}
				for i := range count {
					rules = append(rules, fmt.Sprintf("read nacelle temp | rolling mean %ds | alert if below %g", 5*(i%12+1), float64(i)/100))
				}
				f.setRules(rules...)
				f.cutOff(1, 100, 110)
				f.heatUp(1, 102, 104)
				f.runUntil(200)
				f.inject(faults{lag: 20 * time.Millisecond})
				f.decoded.Store(0)
				c.play(f)
				f.runUntil(220)
				if times := float64(f.decoded.Load()) / float64(c.needs*second); times > 1.1 {
					t.Errorf("after %s with %d rules, each sample was decoded %.2f times", name, count, times)
				}
				if size, left := f.runner.passes.size, len(f.runner.passes.byChannel); size != 0 || left != 0 {
					t.Errorf("%d passes are left, with %d bytes", left, size)
				}
				f.replay(1, 100, 110)
				f.runUntil(240)
				f.wantConfirmed(1)
			})
		}
	}
}

// The long mean's review is slow, so the leg that the limit's first review fetched is still kept when more comes late.
func TestAReviewTakesNoLegFromBeforeItsSamplesCame(t *testing.T) {
	story(t, hot, func(f *farm) {
		f.setRules(hot, "read nacelle temp | rolling mean 10 min | alert if below 0")
		f.cutOff(1, 700, 710)
		f.heatUp(1, 707, 708)
		f.runUntil(750)
		f.inject(faults{perSecond: 10 * time.Millisecond})
		f.cutOff(1, 705, 710)
		f.list(1, 700, 705)
		f.runUntil(752)
		f.replay(1, 705, 710)
		f.runUntil(780)
		f.wantConfirmed(1)
	})
}

func (f *farm) wantConfirmed(count int) {
	f.t.Helper()
	if alerts := f.alerts(); len(alerts) != count || slices.ContainsFunc(alerts, func(a *state.Alert) bool { return a.Standing != confirmed }) {
		f.t.Errorf("there are %d alerts, want %d that are confirmed", len(alerts), count)
	}
}

func TestReviewsShareAFetchUntilMoreComesLate(t *testing.T) {
	story(t, hot, func(f *farm) {
		rules := []string{hot}
		for window := range 20 {
			rules = append(rules, fmt.Sprintf("read nacelle temp | rolling mean %ds | alert if below 0", window+1))
		}
		f.setRules(rules...)
		f.cutOff(1, 50, 60)
		f.heatUp(1, 57, 58)
		f.runUntil(150)
		before := f.fetches.Load()
		f.cutOff(1, 55, 60)
		f.list(1, 50, 55)
		f.runUntil(151)
		if n := f.fetches.Load() - before; n > 10 {
			t.Errorf("%d reviews took %d fetches", len(rules), n)
		}
		f.replay(1, 55, 60)
		f.runUntil(160)
		if got, want := f.episodes(), f.calmEpisodes(); len(got) != 1 || !slices.Equal(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
	})
}

// Resends are listed while a new owner's tasks still wait for their turns.
func TestAFrontThatFetchesALateSpanAfterwardsNeedsNoReview(t *testing.T) {
	for _, isFetchedBefore := range []bool{false, true} {
		story(t, "read nacelle temp | rolling max 60s | alert if above 70", func(f *farm) {
			f.runUntil(200)
			f.stop()
			f.cutOff(1, 201, 203)
			f.heatUp(1, 201, 202)
			f.runUntil(215)
			f.inject(faults{lag: 2 * time.Second})
			if f.decoded.Store(0); !isFetchedBefore {
				f.inject(faults{noFetches: true})
			}
			f.start()
			time.Sleep(1500 * time.Millisecond) // A fetch has read the hole, and is on its way back.
			f.replay(1, 201, 203)
			f.runUntil(217)
			f.inject(faults{})
			f.runUntil(240)
			f.wantConfirmed(1)
			if seconds := f.decoded.Load() / int64(second); !isFetchedBefore && seconds > 2*105 {
				t.Errorf("%d s of two turbines' samples were decoded", seconds)
			}
		})
	}
}

// The new owner begins just after the span, as it does after a real failover.
func TestAFrontThatFetchesALateSpanAndAllSinceNeedsNoReview(t *testing.T) {
	for _, waitsUntil := range []sample.Time{205, 207, 212} {
		story(t, "read nacelle temp | rolling max 60s | alert if above 70", func(f *farm) {
			f.runUntil(200)
			f.stop()
			f.cutOff(1, 201, 203)
			f.heatUp(1, 201, 202)
			f.runUntil(204)
			f.decoded.Store(0)
			f.inject(faults{noFetches: true})
			f.start()
			f.replay(1, 201, 203)
			f.runUntil(waitsUntil)
			f.inject(faults{})
			f.runUntil(240)
			f.wantConfirmed(1)
			if seconds := f.decoded.Load() / int64(second); seconds > 2*100 {
				t.Errorf("%d s of two turbines' samples were decoded", seconds)
			}
		})
	}
}

// The old owner had waived the late span, and gone.
func TestAFrontThatIsStillWarmingUpBacksUpToALateSpan(t *testing.T) {
	for _, isListedFirst := range []bool{false, true} {
		story(t, "read nacelle temp | rolling max 60s | alert if above 70", func(f *farm) {
			f.cutOff(1, 192, 194)
			f.heatUp(1, 192, 193)
			f.runUntil(200)
			f.stop()
			f.runUntil(205)
			f.decoded.Store(0)
			f.inject(faults{noFetches: true})
			if isListedFirst {
				f.replay(1, 192, 194)
			}
			f.start()
			if f.runUntil(206); !isListedFirst {
				f.replay(1, 192, 194)
			}
			f.runUntil(207)
			f.inject(faults{})
			f.runUntil(240)
			f.wantConfirmed(1)
			if seconds := f.decoded.Load() / int64(second); seconds > 2*100 {
				t.Errorf("%d s of two turbines' samples were decoded", seconds)
			}
		})
	}
}
