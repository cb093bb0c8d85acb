package field_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

const year = 365 * 24 * sample.Hour

// expectOffset checks the offset of the oil's next sample, from a clock with some error.
func (s *site) expectOffset(ahead, want sample.Time) {
	s.Helper()
	s.steady(100*time.Millisecond, ahead)
	for _, p := range s.samples(oil) {
		if p.Value == (sample.Now()-s.start).Seconds() && p.Offset != want {
			s.Errorf("its offset is %v, want %v", time.Duration(p.Offset), time.Duration(want))
		}
	}
}

func TestOneStrayTimeLeavesADelayedGatewayAsItIs(t *testing.T) {
	for _, stray := range []sample.Time{3 * second, 20 * second, sample.Hour} {
		withClocks(t, func(s *site) {
			s.steady(5*time.Second, -3*second)
			s.keep(at(oil, sample.Now()+stray, -1))
			s.steady(time.Minute, -3*second)
			s.redate()
			s.expectOffset(-3*second, 0)
			if clocks := s.farm.Clocks(1); clocks[len(clocks)-1].IsFast() {
				s.Errorf("the ledger has %+v", clocks)
			}
		})
	}
}

func TestAClockThatIsSetAgainGetsTheOffsetThatIsProved(t *testing.T) {
	for _, errors := range [][]sample.Time{
		{year, 0, 3 * second}, {2 * year, year * 3 / 2}, {30 * sample.Minute, 0, 3 * second}, {sample.Minute, 40 * second},
	} {
		t.Run(fmt.Sprint(errors), func(t *testing.T) {
			withClocks(t, func(s *site) {
				for _, ahead := range errors {
					s.steady(30*time.Second, ahead)
				}
				s.redate()
				last := errors[len(errors)-1]
				s.expectOffset(last, -last)
			})
		})
	}
}

func TestADelayedChangeKeepsItsGatewaysOffset(t *testing.T) {
	withClocks(t, func(s *site) {
		const fast = 5 * second
		s.keep(at(inlet, sample.Now()+fast, 0))
		s.steady(10*time.Second, fast)
		held := []reading{at(inlet, sample.Now()+fast, 10)}
		s.every(4500*time.Millisecond, func(now sample.Time, value float64) { held = append(held, at(oil, now+fast, value)) })
		s.keep(held...)
		s.expectTrueTimes(inlet, 2)
	})
}

func TestNoOffsetLeavesTwoChangesReversed(t *testing.T) {
	for _, fast := range []sample.Time{2500 * ms, 3 * second, 5 * second, 20 * second} {
		for delay := 200 * ms; delay < fast+3*second; delay += 400 * ms {
			for _, pulse := range []sample.Time{100 * ms, second, 2 * second} {
				withClocks(t, func(s *site) {
					s.keep(at(inlet, sample.Now()+fast, 0))
					time.Sleep(time.Minute)
					opened := sample.Now()
					time.Sleep(time.Duration(delay))
					s.keep(at(inlet, opened+fast, 1))
					time.Sleep(time.Duration(max(ms, pulse-delay)))
					s.keep(at(inlet, opened+pulse+fast, 2))
					s.farm.Redate(1, opened-sample.Minute)
					if got := s.held(inlet, 100); got != "[2]" {
						s.Errorf("%v fast, with a delay of %v and a pulse of %v, it ends at %s", time.Duration(fast), time.Duration(delay), time.Duration(pulse), got)
					}
				})
			}
		}
	}
}

func TestAWildTimeMovesNoOtherChange(t *testing.T) {
	withClocks(t, func(s *site) {
		for _, ahead := range []sample.Time{0, 20 * year, 0, 3 * second} {
			s.keep(at(inlet, sample.Now()+ahead, (sample.Now() - s.start).Seconds()))
			time.Sleep(3 * time.Second)
		}
		s.expectTrueTimes(inlet, 4)
	})
}
