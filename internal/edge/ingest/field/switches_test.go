package field_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/ingest/field"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

// say sends readings by name, in one message.
func (s *site) say(readings map[string]field.Reading) {
	s.Helper()
	w, err := s.edges[s.edge].NewWrite("test", s.who)
	if err != nil {
		s.Fatal(err)
	}
	w.OnLeg(s.leg)
	for name, r := range readings {
		w.Add(0, w.Turbine(0, []byte("T1")), []byte(name), r)
	}
	if problems, _, err := w.Commit(s.Context()); err != nil || problems != nil {
		s.Fatal(problems, err)
	}
}

// beat sends a heartbeat each second, from a clock with some error.
func (s *site) beat(seconds int, ahead sample.Time) {
	for range seconds {
		time.Sleep(time.Second)
		s.say(map[string]field.Reading{field.Heartbeat: {Time: sample.Now() + ahead}})
	}
}

func (s *site) expectStop(t sample.Time, want string) {
	s.Helper()
	if got := s.farm.Value(stop, s.start+t*second); got != want {
		s.Errorf("at %d s it is %q, want %q", t, got, want)
	}
}

func TestManySwitchesOfAFastClockHaveOneOffset(t *testing.T) {
	for _, together := range []bool{true, false} {
		withSite(t, func(s *site) {
			const count = 100
			s.farm.Catalog().Kinds[stop].Count, s.farm.Catalog().Kinds[stop].Tags = count, nil
			s.steady(time.Second, sample.Hour)
			all := map[string]field.Reading{}
			for i := range sample.Time(count) {
				if all[fmt.Sprint("stop command ", i+1)] = (field.Reading{Time: s.start + sample.Hour - 30*second*i}); !together {
					s.say(all)
					clear(all)
				}
			}
			s.say(all)
			s.steady(15*time.Second, sample.Hour)
			s.farm.Redate(1, 0)
			if n := len(s.farm.Clocks(1)); together && n > 2 {
				s.Errorf("the ledger has %d clocks", n)
			}
			for i := range count {
				s.steady(3*time.Second, sample.Hour)
				s.say(map[string]field.Reading{fmt.Sprint("stop command ", i+1): {Time: sample.Now() + sample.Hour, Value: 1}})
			}
			if c := records.LastClock(s.farm.Clocks(1), records.SensorOf(oil, 0), sample.Forever); c == nil || c.At > s.start+second {
				s.Errorf("the oil's clock has been dropped, and is %+v", c)
			}
		})
	}
}

func TestAnyLiveGatewayThatReportsAValueMakesItKnown(t *testing.T) {
	withSite(t, func(s *site) {
		for _, s.who.Name = range []string{"old", "new"} {
			s.keep(at(stop, s.start-10*sample.Minute, 1), at(oil, sample.Now(), 0))
			s.steady(20*time.Second, 0)
		}
		time.Sleep(10 * time.Second)
		s.expectStop(19, "1")
		s.expectStop(23, "1")
		s.expectStop(39, "1")
		s.expectStop(45, "?")
		if !s.farm.IsHeard(stop, s.start+39*second) || s.farm.IsHeard(stop, s.start+45*second) {
			s.Error("it is not heard for just as long as the new gateway")
		}
	})
}

func TestAChangeLongAfterAStepBackHasItsOffset(t *testing.T) {
	withSite(t, func(s *site) {
		s.steady(15*time.Second, 0)
		s.keep(at(stop, sample.Now(), 1))
		s.steady(15*time.Second, -sample.Hour)
		s.redate()
		s.steady(10*time.Second, -sample.Hour)
		s.keep(at(stop, s.start+15*second, 1))
		s.keep(at(stop, sample.Now()-sample.Hour, 2))
		s.steady(2*time.Second, -sample.Hour)
		s.expectStop(39, "1")
		s.expectStop(41, "2")
	})
}

func TestChangesFollowTheirHeartbeatsStepBack(t *testing.T) {
	for after, want := range map[int]string{1: "1", 5: "1"} {
		withSite(t, func(s *site) {
			const step = -37 * second
			s.beat(45, 0)
			s.keep(at(stop, sample.Now(), 0))
			s.beat(after, step)
			s.keep(at(stop, sample.Now()+step, 1))
			s.beat(60, step)
			s.redate()
			s.expectStop(sample.Time(44+after), "0")
			s.expectStop(sample.Time(46+after), want)
			s.expectStop(60, want)
		})
	}
}

func TestASlowClocksHeartbeatsHideNoPause(t *testing.T) {
	for slow, pause := range map[sample.Time]sample.Time{25 * second: 42, sample.Hour: 67} {
		withSite(t, func(s *site) {
			s.keep(at(stop, sample.Now()-slow, 0))
			s.beat(60, -slow)
			time.Sleep(15 * time.Second)
			s.beat(60+int(slow/second), -slow)
			s.expectStop(pause, "?")
			s.expectStop(90, "0 gateway_paused")
		})
	}
}
