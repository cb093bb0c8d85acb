package simulation

import (
	"slices"
	"testing"

	"github.com/windsnap/windsnap/api"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/sim"
)

// mislay takes some readings out of the queue, or puts them back once they are found.
func (f *fieldSender) mislay() {
	if f.run.now() >= f.findsAt {
		f.queue, f.mislaid = append(f.mislaid, f.queue...), nil
		return
	}
	f.queue = slices.DeleteFunc(f.queue, func(x *reading) bool {
		isMislaid := f.mislays.Has(x.taken - f.run.origin)
		if isMislaid {
			f.mislaid = append(f.mislaid, x)
		}
		return isMislaid
	})
}

// The farm has nothing of 7 to 18 s. The flush at 55 s has only stamps of 10 to 15 s, with a fault among them.
func TestAnAlertOnOldStampsIsProvisionalAndUnverifiedInBothWorlds(t *testing.T) {
	old, flush := sample.Span{From: 10*second + 100*milli, To: 15*second + 100*milli}, 55*second
	worlds := map[string]func(*script) sample.Time{
		"a step back": func(s *script) sample.Time {
			s.befall(0, sim.Silence, old.From, old.Len(), 0)
			s.befall(0, sim.Clock, old.From+40*second, 0, -40)
			return 54 * second
		},
		"late samples": func(s *script) sample.Time {
			s.gateways[0].mislays, s.gateways[0].findsAt = old, flush
			s.befall(0, sim.Silence, old.From+40*second, old.Len(), 0)
			return 14 * second
		},
	}
	for name, world := range worlds {
		t.Run(name, func(t *testing.T) {
			s := loneTurbine(mqttJSON, oldestFirst)
			s.gateways[0].every = 5 * second
			s.befall(0, sim.Silence, old.From-3*second, 3*second, 0)
			s.befall(0, sim.Silence, old.To, 3*second, 0)
			fault := world(s)
			s.trip(rawLimit, 1, 1, fault)
			play(t, s, func(r *run) {
				clockShownAt(flush + 5*second)(r)
				r.at(flush+second, func() {
					got := r.list(r.groups[1])
					if len(got) != 1 || got[0].Standing != api.Provisional || got[0].Timing != api.Unverified || !old.Has(sample.Time(got[0].Time)-r.origin) {
						r.Errorf("a second after the flush, the farm shows %+v", got)
					}
				})
			}, oneAlertNear(fault))
		})
	}
}
