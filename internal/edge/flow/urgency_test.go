package flow

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/mesh"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

const quietRules = 100

// amongQuietRules plays a story from its 100th second, in which a fetch takes 100 ms. Only the last rule can fire, and it looks back furthest.
func amongQuietRules(t *testing.T, before, play func(f *farm)) {
	story(t, hot, func(f *farm) {
		var texts []string
		for i := range quietRules {
			texts = append(texts, fmt.Sprint("read nacelle temp | alert if above ", 101+float64(i)/100))
		}
		f.setRules(append(texts, hot+" | clear after 20s")...)
		before(f)
		f.runUntil(100)
		f.inject(faults{lag: 100 * time.Millisecond})
		play(f)
		f.runUntil(150)
		f.Read(func(s *state.State) {
			for slot := range s.Tasks {
				if w := s.WaiverOf(slot); w.Through < f.at(145) || len(w.Doubts) > 0 {
					f.t.Fatalf("task %v has yet to judge all its input: %+v", slot, w)
				}
			}
		})
	})
}

func (f *farm) wantAlertWithin(d time.Duration, at sample.Time) {
	f.t.Helper()
	time.Sleep(d)
	if alerts := f.alerts(); len(alerts) != 1 || alerts[0].Time != f.at(at)+period {
		f.t.Errorf("after %v there are %d alerts", d, len(alerts))
	}
}

func TestAfterAFailoverATaskThatWillAlertGoesFirst(t *testing.T) {
	for _, from := range []sample.Time{100, 102} {
		amongQuietRules(t, func(f *farm) { f.heatUp(2, from, from+1) }, func(f *farm) {
			f.stop()
			f.runUntil(102)
			f.start()
			f.wantAlertWithin(900*time.Millisecond, from)
		})
	}
}

func TestAfterABacklogATaskThatWillAlertGoesFirst(t *testing.T) {
	amongQuietRules(t, func(f *farm) {
		f.cutOff(1, 50, 60)
		f.heatUp(1, 52, 55)
	}, func(f *farm) {
		f.inject(faults{perSecond: 5 * time.Millisecond})
		f.lack(1)
		f.list(1, 52, 53)
		f.wantAlertWithin(2*time.Second, 52)
		f.list(1, 50, 60)
	})
}

func TestAnAlertIsFoundWhileTheRestOfItsBacklogIsStillComing(t *testing.T) {
	amongQuietRules(t, func(f *farm) {
		f.cutOff(1, 50, 60)
		f.heatUp(1, 52, 55)
	}, func(f *farm) {
		f.runner.SetUnread(mesh.Unread{1: {Kinds: sample.KindsOf(edgetest.NacelleTemp), From: f.at(53)}})
		f.lack(1)
		f.list(1, 52, 53)
		f.wantAlertWithin(4*time.Second, 52)
		f.runner.SetUnread(nil)
		f.list(1, 50, 60)
	})
}

// The task's catch-up queues behind the others' shorter ones.
func TestACatchUpThatIsWaitingGoesFirstOnceItsSamplesLeaveTheLimits(t *testing.T) {
	story(t, hot, func(f *farm) {
		texts := slices.Repeat([]string{"read nacelle temp | alert if silent for 5s"}, 2*quietRules)
		f.setRules(append(texts, hot+" | clear after 40s")...)
		f.heatUp(2, 20, 21)
		f.heatUp(2, 103, 104)
		f.runUntil(55)
		f.stop()
		f.runUntil(102)
		f.inject(faults{lag: 200 * time.Millisecond})
		f.start()
		f.runUntil(104)
		if alerts := f.alerts(); len(alerts) != 2 {
			f.t.Errorf("there are %d alerts, want 2", len(alerts))
		}
	})
}
