package flow

import (
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestReviewsOfInputThatIsStillComingLeaveTheProcessorToIt(t *testing.T) {
	story(t, hot, func(f *farm) {
		const fetchTime, length, rules = 240 * time.Millisecond, 90, 8
		f.setRules(slices.Repeat([]string{hot}, rules)...)
		f.cutOff(1, 5, 100)
		f.heatUp(1, 10, 15)
		f.runUntil(100)
		f.runner.placed.Load().rereads.end() // As if each rule read other sensors.
		f.runner.SetUnread(mesh.Unread{1: {Kinds: sample.KindsOf(edgetest.NacelleTemp), From: f.at(5)}})
		f.inject(faults{lag: fetchTime})
		f.fetches.Store(0)
		f.replay(1, 5, 20)
		for s := range sample.Time(length) {
			f.list(1, 5, 6)
			f.runUntil(101 + s)
		}
		if worked := time.Duration(f.fetches.Load()) * fetchTime; worked > length*time.Second/4 {
			f.t.Errorf("reviews worked for %v of %d s", worked, length)
		}
		f.runUntil(130 + length)
		f.want(slices.Repeat([]life{{provisional, confirmed}}, rules)...)
	})
}

func TestReviewsOfInputThatIsStillComingLeaveTheProcessorToItThoughEachFetchIsLong(t *testing.T) {
	story(t, hot, func(f *farm) {
		const fetchTime, length = 900 * time.Millisecond, 90
		f.cutOff(1, 5, 100)
		f.heatUp(1, 10, 15)
		f.runUntil(100)
		kinds := sample.KindsOf(edgetest.NacelleTemp)
		f.runner.SetUnread(mesh.Unread{1: {Kinds: kinds, From: f.at(5)}, 2: {Kinds: kinds, From: f.at(5)}})
		f.inject(faults{lag: fetchTime})
		f.fetches.Store(0)
		f.replay(1, 5, 20)
		for s := range sample.Time(length) {
			f.list(1, 5, 6)
			f.list(2, 5, 6)
			f.runUntil(101 + s)
		}
		if worked := time.Duration(f.fetches.Load()) * fetchTime; worked > length*time.Second/4 {
			f.t.Errorf("reviews worked for %v of %d s", worked, length)
		}
		f.runUntil(130 + length)
		f.want(life{provisional, confirmed})
	})
}

func TestARunnerSaysWhileItsReviewsAreHeldUp(t *testing.T) {
	story(t, hot, func(f *farm) {
		f.setRules(slices.Repeat([]string{hot}, 12)...)
		f.cutOff(1, 5, 20)
		f.runUntil(30)
		f.runner.placed.Load().rereads.end()
		f.inject(faults{lag: 900 * time.Millisecond})
		f.replay(1, 5, 20)
		for _, s := range []sample.Time{30, 33, 90} {
			if f.runUntil(s); f.runner.IsHeldUp() != (s == 33) {
				f.t.Errorf("at %d s, it says %t", s, f.runner.IsHeldUp())
			}
		}
	})
}

func TestASpanThatIsListedAgainWhileItsReviewWaitsIsJudgedOnce(t *testing.T) {
	fetchesFor := func(listings sample.Time) (fetches int64) {
		story(t, hot, func(f *farm) {
			f.setRules(slices.Repeat([]string{hot}, 14)...)
			f.cutOff(1, 5, 20)
			f.heatUp(1, 10, 15)
			f.runUntil(90)
			f.runner.placed.Load().rereads.end()
			f.inject(faults{lag: 2 * time.Second})
			f.fetches.Store(0)
			f.replay(1, 5, 20)
			for s := range listings {
				f.runUntil(91 + s)
				f.list(1, 5, 20)
			}
			f.runUntil(200)
			f.want(slices.Repeat([]life{{provisional, confirmed}}, 14)...)
			fetches = f.fetches.Load()
		})
		return fetches
	}
	if once, again := fetchesFor(0), fetchesFor(1); again > once*5/4 {
		t.Errorf("%d fetches became %d", once, again)
	}
}
