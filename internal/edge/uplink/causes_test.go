package uplink

import (
	"fmt"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/cut"
	"github.com/windsnap/windsnap/internal/net/satlink"
	"github.com/windsnap/windsnap/internal/rule/plan"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
)

const causeKind, relatedKind = 0, 1

// picture wants the causes of one rule on some turbines, and five times as much of related streams. A group has 60,000 samples.
func picture(rule, turbines int, at sample.Time) *cut.Cut {
	part := plan.Part{Span: plan.Window(t0 + at)}
	for i := range turbines {
		part.Turbines = append(part.Turbines, 10_000*rule+i)
	}
	causes := cut.Want{Part: part, Rule: rule, Cause: true, Weight: 360_000}
	related := cut.Want{Part: part, Rule: rule, Weight: 360_000}
	causes.Kinds, related.Kinds = []sample.KindID{causeKind}, []sample.KindID{relatedKind, 2, 3, 4, 5}
	return &cut.Cut{ID: fmt.Sprint(rule), Rev: 1, Wants: []cut.Want{causes, related}}
}

// ship plays a link of some speed, at a byte a sample. It returns when the last piece of each rule's kinds left.
func ship(bitsPerSecond float64, cuts ...*cut.Cut) map[[2]int]sample.Time {
	s := newScheduler(nil, func(sample.Group) float64 { return 1000 })
	s.setCuts(t0, cuts, groupsOf)
	left, queue := map[[2]int]sample.Time{}, 0
	room := int(bitsPerSecond / 8)
	for now := t0; now < t0+20*sample.Minute; now += second / 2 {
		queue = max(0, queue-room/2)
		s.setLink(now, bitsPerSecond)
		pulls, _ := s.next(now, room, func(satlink.Class, int64) int { return queue })
		for _, p := range pulls {
			s.pulled(p, &records.Piece{Group: p.group, Span: p.span}, 0, now)
			queue += p.bytes
			left[[2]int{p.job.Rule, int(p.group.Kind)}] = now - t0
		}
	}
	return left
}

func TestAStormsCausesCrossByItsDeadline(t *testing.T) {
	// Each storm's causes take 48 s of the link, and its related streams four minutes.
	left := ship(5e5, picture(1, 50, 0), picture(2, 50, 20*second), picture(3, 50, 40*second))
	for rule := 1; rule <= 3; rule++ {
		if took := left[[2]int{rule, causeKind}] - sample.Time(rule-1)*20*second; took > 290*second {
			t.Errorf("the causes of storm %d took %.0f s", rule, took.Seconds())
		}
	}
}

func TestAStormsCausesWaitForALoneAlertWhileThereIsTime(t *testing.T) {
	left := ship(4e6, picture(1, 500, 0), picture(2, 1, 10*second))
	if took := left[[2]int{2, relatedKind}] - 40*second; took > 2*second {
		t.Errorf("the lone alert's picture left %.1f s after its window", took.Seconds())
	}
}

func TestALonePictureOvertakesHurriedCausesThatCanSpareIt(t *testing.T) {
	// The causes take two thirds of the link's time until they are due.
	flood, lone := picture(1, 380, 0), picture(2, 1, 20*second)
	w := &wire{bits: 1e6, bytes: steadily(1000)}
	w.play(5*sample.Minute, flood, lone)
	if took := w.landed[[2]int{2, relatedKind}] - 50*second; took < 0 || took > second {
		t.Errorf("the lone picture came %.1f s after its window", took.Seconds())
	}
	for _, g := range groupsOf(&flood.Wants[0].Part) {
		if !w.sent[g].Covers(flood.Wants[0].Span) {
			t.Fatalf("of %v there is %v", g, w.sent[g])
		}
	}
}

// latestLone plays a flood with a lone alert every 2 s, and returns how long after its window the slowest of those pictures came.
func latestLone(t *testing.T, w *wire, flood *cut.Cut, turbines int) (latest sample.Time) {
	const alerts = 20
	cuts := []*cut.Cut{flood}
	for i := range alerts {
		lone := picture(2+i, 1, sample.Time(10+2*i)*second)
		lone.Wants[0].Turbines[0] = i % turbines
		cuts = append(cuts, lone)
	}
	w.play(plan.After+causesWithin, cuts...)
	for _, c := range cuts {
		for _, want := range c.Wants {
			if c == flood && !want.Cause {
				continue
			}
			for _, g := range groupsOf(&want.Part) {
				if !w.sent[g].Covers(want.Span) {
					t.Fatalf("of %v there is %v", g, w.sent[g])
				}
			}
		}
		if rule := c.Wants[0].Rule; c != flood {
			latest = max(latest, w.landed[[2]int{rule, relatedKind}]+t0-c.Wants[0].Span.To)
		}
	}
	return latest
}

func TestLonePicturesThatOverlapCountOnceAgainstHurriedCauses(t *testing.T) {
	// The causes take 56% of the link's time. Each lone picture's samples are nearly all another's too.
	if took := latestLone(t, &wire{bits: 2e6, bytes: steadily(1000)}, picture(1, 630, 0), 2); took > second {
		t.Errorf("a lone picture came %.1f s after its window", took.Seconds())
	}
}

func TestCausesThatProveSmallAreNoLongerHurried(t *testing.T) {
	// They would take 56% of the link's time at a byte a sample, and do take 28%. Lone pictures take over a quarter.
	if took := latestLone(t, &wire{bits: 2e6, bytes: steadily(500)}, picture(1, 630, 0), 20); took > second {
		t.Errorf("a lone picture came %.1f s after its window", took.Seconds())
	}
}

func TestOnlyAFarmsOwnHeavyCutWaitsForItsStormToEnd(t *testing.T) {
	for rule, waits := range []bool{false, true} { // Another farm's has no rule.
		c := picture(rule, 50, 0)
		c.Wants = c.Wants[1:]
		s := newScheduler(nil, func(sample.Group) float64 { return 1000 })
		s.setCuts(t0, []*cut.Cut{c}, groupsOf)
		if pulls, _ := s.next(t0, 1<<20, func(satlink.Class, int64) int { return 0 }); waits != (len(pulls) == 0) {
			t.Errorf("a cut of rule %d begins with %d pulls", rule, len(pulls))
		}
	}
}
