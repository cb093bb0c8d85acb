package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/state"
	"github.com/windsnap/windsnap/internal/sample"
)

// holdBack has the field gateways of one component send nothing for a while.
func (r *run) holdBack(component string, length sample.Time) {
	for _, g := range r.sent.gateways {
		if f, ok := g.sender.(*fieldSender); ok && slices.Contains(g.components, component) {
			f.mu.Lock()
			f.holds, f.holdsIn = length, sample.Span{From: r.now(), To: r.now() + length}
			f.mu.Unlock()
		}
	}
}

// The simulation's ports never close, so one of each turbine's two gateways holds its samples back from the last restart on.
func TestSettingsThatCloseAPortPassOnlyIfAllIsHeardAgain(t *testing.T) {
	for _, c := range []struct {
		edges  int
		every  sample.Time
		isLost bool
	}{{1, 0, true}, {3, 35 * second, true}, {3, 35 * second, false}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			s := small(whileTapped)
			s.edges, s.taps = c.edges, []tap{{0, 1}}
			s.gateways = []habit{{protocol: line, components: components[:1], every: c.every}, {protocol: line, components: append(slices.Clone(components[1:]), tapComponent)}}
			playUnchecked(t, s, func(r *run) {
				o := newRollout(r)
				o.set(second, 1, "influx = ':8086'")
				o.set(2*minute, 1, "influx = ''")
				o.beside = func(fault) []fault {
					if c.isLost && len(o.restarts) == 2*c.edges {
						r.holdBack(components[0], 3*minute)
					}
					return nil
				}
			}, func(r *run) {
				if kept := r.farmSettings(); strings.Contains(kept.History[0].Undone, "no longer heard") != c.isLost {
					r.Errorf("it has %+v", kept)
				}
			})
		})
	}
}

func TestAnEdgeThatListensForSensorsLeavesTheTurnToOthers(t *testing.T) {
	s := small(whileTapped)
	s.edges, s.taps = 3, []tap{{0, 1}}
	s.gateways = []habit{{protocol: line, components: components[:1]}, {protocol: line, components: append(slices.Clone(components[1:]), tapComponent)}}
	var o *rollout
	playUnchecked(t, s, func(r *run) {
		o = newRollout(r)
		o.set(second, 1, "influx = ':8086'")
		r.at(110*second, func() { r.holdBack(components[0], 2*minute) })
		o.set(2*minute, 1, "influx = ''")
		r.at(170*second, func() {
			r.groups[1].machines[0].process.edge.Read(func(s *state.State) {
				if s.Turn != (state.Turn{}) || len(o.restarts) != 3 {
					r.Errorf("after %d restarts the turn is %+v", len(o.restarts), s.Turn)
				}
			})
		})
	}, func(r *run) {
		if kept := r.farmSettings(); len(o.restarts) != 6 || kept.History[0].Undone != "" {
			r.Errorf("after %d restarts it has %+v", len(o.restarts), kept)
		}
	})
}

func TestSettingsThatARestoreLostOutliveAChangeMadeBeforeTheFarmConnects(t *testing.T) {
	playUnchecked(t, alerting(10*second), func(r *run) {
		o := newRollout(r)
		o.set(second, 1, "link_mbps = 3")
		o.set(20*second, 1, "link_mbps = 3\nsite = 'https://later.example.com'")
		r.add(fault{kind: linkDown, farm: 1, at: 115 * second, length: 45 * second})
		r.loseSite(10*second, 2*minute, 130*second)
		o.set(145*second, 1, "link_mbps = 2")
		o.lastChange = 3 * minute
	}, func(r *run) {
		if kept := r.farmSettings(); !strings.Contains(kept.Text, "later") || !strings.Contains(kept.Text, "link_mbps = 2") || len(kept.History) != 4 {
			r.Errorf("it has %+v", kept)
		}
	})
}
