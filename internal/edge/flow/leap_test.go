package flow

import (
	"testing"

	"github.com/windsnap/windsnap/internal/edge/edgetest"
	"github.com/windsnap/windsnap/internal/edge/source"
	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// trickle sends three seconds of a backlog each second, from 200 s on, until that has come as far as some time.
func (f *farm) trickle(through sample.Time) (now sample.Time) {
	f.lack(1)
	now = 200
	for s := sample.Time(100); s < through; s++ {
		if f.pushAt(1, source.Parked, s, s+1); s%3 == 0 {
			f.runUntil(now + 1)
			f.pushAt(1, source.Ahead, now, now+1)
			f.pushAt(2, source.Only, now, now+1)
			now++
		}
	}
	return now
}

func TestAHollowTaskGivesItsStagesNothingOfASlowBacklog(t *testing.T) {
	for _, rule := range []string{hot, meanOf20s} {
		for _, through := range []sample.Time{109, 190} {
			story(t, rule, func(f *farm) {
				f.park(100, 200, 200)
				f.trickle(through)
				if last := f.stages(1).Probe(1)[0].Time; last > f.at(100) {
					f.wantTime("its stages' last sample is", last, f.at(100))
				}
				probes, _ := f.runner.Probe(1, 1)
				if last := probes[0].Time; last <= f.at(through-1) {
					f.wantTime("a probe's last sample is", last, f.at(through))
				}
			})
		}
	}
}

func TestATaskThatLeapsOverASlowBacklogFindsWhatACalmOneDoes(t *testing.T) {
	for _, rule := range []string{hot, meanOf20s} {
		for heatFrom := sample.Time(101); heatFrom < 260; heatFrom += 19 {
			story(t, rule, func(f *farm) {
				f.heatUp(1, heatFrom, heatFrom+30)
				f.park(100, 200, 200)
				now := f.trickle(230)
				for s := sample.Time(230); s < now; s++ {
					f.pushAt(1, source.Parked, s, s+1)
				}
				late := state.Late{Turbine: 1, Kinds: sample.KindsOf(edgetest.NacelleTemp), Span: f.span(100, 200)}
				late.Spares.ParkedBy = edgetest.Live("a").Boot
				f.Apply(state.Command{Report: &state.Report{Late: []state.Late{late}}})
				f.inject(faults{})
				f.runUntil(320)
				f.wantCalmEpisodes(1)
			})
		}
	}
}
