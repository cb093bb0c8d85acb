package flow

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/sched"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestReviewsOfInputThatIsStillComingLeaveTheProcessorToIt(t *testing.T) {
	story(t, hot, func(f *farm) {
		const fetchTime, length, rules = 240 * time.Millisecond, 90, 8
		f.setRules(slices.Repeat([]string{hot}, rules)...)
		f.cutOff(1, 5, 100)
		f.heatUp(1, 10, 15)
		f.runUntil(100)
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

// A backlog needs all three processors for 60 s, and each second brings more reviews than those could make.
func TestReviewsLeaveTheProcessorsToABacklogThoughEachFetchIsLong(t *testing.T) {
	for _, perSecond := range []time.Duration{10 * time.Millisecond, 40 * time.Millisecond} {
		story(t, hot, func(f *farm) {
			const intake = time.Minute
			f.setRules(hot, "read nacelle temp | alert if silent for 200s")
			f.cutOff(1, 5, 100)
			f.heatUp(1, 10, 15)
			f.runUntil(100)
			f.inject(faults{perSecond: perSecond})
			f.replay(1, 5, 20)
			var left atomic.Int64
			for range f.Cores() {
				left.Add(1)
				go func() {
					work(sched.As(f.runner.ctx, sched.Intake), intake)
					left.Add(-1)
				}()
			}
			for s := range sample.Time(75) {
				f.list(1, 5, 6)
				f.list(2, 5, 6)
				f.runUntil(101 + s)
			}
			if left.Load() > 0 {
				f.t.Error("reviews took over a fifth of the processors")
			}
			f.runUntil(220)
			f.want(life{provisional, confirmed})
		})
	}
}

func TestASpanThatIsListedAgainWhileItsReviewWaitsIsJudgedOnce(t *testing.T) {
	fetchesFor := func(listings sample.Time) (fetches int64) {
		story(t, hot, func(f *farm) {
			f.setRules(slices.Repeat([]string{hot}, 14)...)
			f.cutOff(1, 5, 20)
			f.heatUp(1, 10, 15)
			f.runUntil(90)
			for range 2 * f.Cores() {
				go work(sched.By(f.runner.ctx, sched.Past, time.Unix(1, 0)), 2*time.Second)
			}
			f.fetches.Store(0)
			f.replay(1, 5, 20)
			for s := range listings {
				f.runUntil(91 + s)
				f.list(1, 5, 20)
			}
			f.runUntil(200)
			f.want(slices.Repeat([]life{{confirmed}}, 14)...)
			fetches = f.fetches.Load()
		})
		return fetches
	}
	if once, again := fetchesFor(0), fetchesFor(1); again > once*5/4 {
		t.Errorf("%d fetches became %d", once, again)
	}
}
