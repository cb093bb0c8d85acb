package field_test

import (
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/catalog"
	"github.com/windsnap/windsnap/internal/edge/series"
	"github.com/windsnap/windsnap/internal/sample"
)

// expectValue is for a second since the start.
func (s *site) expectValue(kind sample.KindID, at sample.Time, want string) {
	s.Helper()
	if got := s.farm.Value(kind, s.start+at*second); got != want {
		s.Errorf("at %d s the value is %q, want %q", at, got, want)
	}
}

// A gateway drops all that it reads for 10 s. In one world the switch moves meanwhile.
func TestAValueIsUnsureAfterAGapUntilItIsReported(t *testing.T) {
	for _, moves := range []bool{true, false} {
		withSite(t, func(s *site) {
			last := at(inlet, sample.Now(), 1)
			s.keep(last)
			s.steady(10*time.Second, 0)
			want := "1"
			if moves {
				last, want = at(inlet, sample.Now()+5*second, 0), "0"
			}
			time.Sleep(10 * time.Second)
			s.edge = 1
			s.steady(20*time.Second, 0)
			s.expectValue(inlet, 9, "1")
			s.expectValue(inlet, 15, "?")
			s.expectValue(inlet, 39, "1 gateway_paused")
			if got := s.farm.Read(1, inlet, sample.Span{From: s.start + 30*second, To: s.start + 31*second}).Caveats; len(got) != 1 || got[0].Since != s.start+10*second {
				s.Errorf("it has been unsure since 10 s, and has the caveats %+v", got)
			}
			s.keep(last, at(pressure, sample.Now(), 5)) // A poll, with the time of the last change.
			s.steady(5*time.Second, 0)
			s.expectValue(inlet, 44, want)
		})
	}
}

func TestOnlyAFreshReportOrTheBacklogEndsTheDoubtOfAGap(t *testing.T) {
	for name, c := range map[string]struct {
		then func(s *site, last reading, backlog []reading)
		want string
	}{
		"the backlog":   {func(s *site, _ reading, backlog []reading) { s.keep(backlog...) }, "1"},
		"half of it":    {func(s *site, _ reading, backlog []reading) { s.keep(backlog[50:]...) }, "1 gateway_paused"},
		"a new report":  {func(s *site, _ reading, _ []reading) { s.keep(at(inlet, sample.Now(), 1)) }, "1"},
		"a resend":      {func(s *site, last reading, backlog []reading) { s.keep(last, backlog[0]) }, "1 gateway_paused"},
		"a lone resend": {func(s *site, last reading, _ []reading) { s.keep(last) }, "1 gateway_paused"},
		"repeated polls": {func(s *site, last reading, _ []reading) {
			s.every(time.Second, func(sample.Time, float64) { s.keep(last) })
		}, "1"},
	} {
		t.Run(name, func(t *testing.T) {
			withSite(t, func(s *site) {
				s.steady(10*time.Second, 0)
				last := at(inlet, sample.Now(), 1)
				s.keep(last)
				var backlog []reading
				s.every(10*time.Second, func(now sample.Time, value float64) { backlog = append(backlog, at(oil, now, value)) })
				s.steady(5*time.Second, 0)
				c.then(s, last, backlog)
				s.steady(10*time.Second, 0)
				s.expectValue(inlet, 34, c.want)
			})
		})
	}
}

// "On" comes, and then an "off" with an earlier time. The switch is off if the clock has stepped back, and on if that was held up.
func TestChangesWhoseTimesAndArrivalsDisagreeLeaveTheValueUnsure(t *testing.T) {
	for _, truth := range []float64{0, 1} {
		withSite(t, func(s *site) {
			s.keep(at(inlet, sample.Now(), 1))
			time.Sleep(1500 * time.Millisecond)
			s.keep(at(inlet, sample.Now()-5*second, 0))
			s.expectValue(inlet, 1, "1")
			s.expectValue(inlet, 30, "1 order_unknown")
			time.Sleep(time.Minute)
			s.keep(at(inlet, sample.Now(), truth))
			s.expectValue(inlet, 70, []string{"0", "1"}[int(truth)])
		})
	}
}

// The switch has a clock of its own, or the step is too small to show in the periodic samples.
func TestPeriodicSamplesThatAreOnTimeDoNotOrderChanges(t *testing.T) {
	for _, back := range []sample.Time{1500 * ms, sample.Minute} {
		withSite(t, func(s *site) {
			s.steady(20*time.Second, 0)
			s.keep(at(inlet, sample.Now(), 1))
			s.steady(time.Second, 0)
			s.keep(at(inlet, sample.Now()-back, 0))
			s.steady(5*time.Second, 0)
			s.expectValue(inlet, 25, "1 order_unknown")
		})
	}
}

func TestABacklogThatComesNewestFirstLeavesNoValueUnsure(t *testing.T) {
	withSite(t, func(s *site) {
		s.steady(5*time.Second, 0)
		var backlog [][]reading
		s.every(10*time.Second, func(now sample.Time, value float64) {
			backlog = append(backlog, []reading{at(oil, now, value), at(inlet, now, value)})
		})
		for _, message := range slices.Backward(backlog) {
			time.Sleep(time.Millisecond)
			s.keep(message...)
		}
		s.steady(5*time.Second, 0)
		s.expectValue(inlet, 19, "15")
	})
}

// The new edge can't tell what the gateway used to send. If that had stopped before the import, a change may have been missed.
func TestAValueHoldsAtANewEdgeOnceAnImportHasTakenOutThePeriodicSensors(t *testing.T) {
	for silent, want := range map[time.Duration]string{0: "1", 10 * time.Second: "1 gateway_paused"} {
		withSite(t, func(s *site) {
			s.keep(at(stop, sample.Now(), 1), at(oil, sample.Now(), 5))
			s.sendEvery(time.Second, 10, oil)
			time.Sleep(silent)
			s.reimport(func(cat *catalog.Catalog) {
				cat.Models[0].Kinds = slices.DeleteFunc(slices.Clone(cat.Models[0].Kinds), func(kind sample.KindID) bool { return kind == oil })
			})
			s.edge = 1
			s.sendEvery(time.Second, 30, inlet)
			s.expectValue(stop, 9, "1")
			s.expectValue(stop, 28, want)
			s.expectValue(stop, 600, want)
		})
	}
}

func TestAPollWithTheOldTimeEndsTheDoubtOfAnImport(t *testing.T) {
	withSite(t, func(s *site) {
		last := at(inlet, sample.Now(), 1)
		s.keep(last)
		s.steady(5*time.Second, 0)
		s.farm.AddNotice(1, inlet, series.Reading{Time: sample.Now(), Mode: series.Doubt})
		s.steady(5*time.Second, 0)
		s.keep(last, at(pressure, sample.Now(), 5))
		s.steady(5*time.Second, 0)
		s.expectValue(inlet, 9, "?")
		s.expectValue(inlet, 14, "1")
	})
}
