package uplink

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/cut"
	"github.com/windsnap/windsnap/internal/net/satlink"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestOnlyAlertsThatComeTogetherAreAStorm(t *testing.T) {
	for apart, isStorm := range map[sample.Time]bool{10 * sample.Millisecond: true, 500 * sample.Millisecond: false} {
		all := &cut.Cut{}
		for i := range 40 {
			for _, want := range picture(i, 1, sample.Time(i)*apart).Wants {
				want.Rule = 1
				all.Wants = append(all.Wants, want)
			}
		}
		for _, j := range newScheduler(nil, func(sample.Group) float64 { return 1000 }).jobsOf(all, nil, t0, groupsOf) {
			if j.Weight >= cut.Heavy != isStorm {
				t.Fatalf("%v s apart, one weighs %d", apart.Seconds(), j.Weight)
			}
		}
	}
}

func TestLoneWindowsThatEndTogetherLeaveLessForTheirEnds(t *testing.T) {
	for apart, left := range map[sample.Time]sample.Time{10 * sample.Millisecond: sample.Second, sample.Second: 1500 * sample.Millisecond} {
		all := &cut.Cut{}
		for i := range 30 {
			for _, want := range picture(i, 1, sample.Time(i)*apart).Wants {
				want.Rule = i
				all.Wants = append(all.Wants, want)
			}
		}
		for _, j := range newScheduler(nil, func(sample.Group) float64 { return 1000 }).jobsOf(all, nil, t0, groupsOf) {
			now := j.Span.To - 2900*sample.Millisecond
			if j.stop, _ = j.stops(now, roomyBits); (j.class(now, false) == satlink.Tail) != j.isBunched {
				t.Fatalf("%v s apart, a piece of 3 s before the end has class %v", apart.Seconds(), j.class(now, false))
			}
			if stop, _ := j.stops(j.Span.To-500*sample.Millisecond, roomyBits); j.Span.To-stop != left {
				t.Fatalf("%v s apart, one leaves %v s", apart.Seconds(), (j.Span.To - stop).Seconds())
			}
		}
	}
}
