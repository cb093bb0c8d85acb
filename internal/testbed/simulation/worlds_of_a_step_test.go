package simulation

import (
	"maps"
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

// twinsInABacklog has a clock step back 12 s in an outage. A window ends before the step. Some of its samples may change places with those that have their stamps again.
func twinsInABacklog(exchanged sample.Span) *script {
	s := loneTurbine(line, oldestFirst)
	s.gateways[0].most, s.gateways[0].exchanges = 100, exchanged
	s.befall(0, sim.Outage, 25*second, 35*second, 0)
	s.befall(0, sim.Clock, 40*second, 0, -12)
	s.trip(rawLimit, 1, 1, 8*second)
	return s
}

var twinned = sample.Span{From: 35 * second, To: 36 * second}

func TestARecordCallsTimesThatWereStampedTwiceUnverifiedInBothWorlds(t *testing.T) {
	isMarked := func(r *run) {
		rec, err := r.download(r.list(r.groups[0])[0].ID, 0)
		r.check(err)
		var count int
		for _, s := range slices.Concat(slices.Collect(maps.Values(rec.samples))...) {
			if word, _ := rec.timingOf(&s); twinned.Has(sample.Time(s.Time) - r.origin) {
				if count++; word != api.Unverified {
					r.Fatalf("a sample at %s is %s", r.when(sample.Time(s.Time)), word)
				}
			}
		}
		if count != 10*len(rec.samples) {
			r.Errorf("its %d streams have %d samples of that second", len(rec.samples), count)
		}
	}
	t.Run("in order", func(t *testing.T) { play(t, twinsInABacklog(sample.Span{}), nil, isMarked) })
	t.Run("exchanged", func(t *testing.T) { play(t, twinsInABacklog(twinned), nil, isMarked) })
}

// hasOnlyExchanges reports whether a record has one sample for each time of a span, and calls unverified all that have taken their twins' places, of which it has some.
func (rec *record) hasOnlyExchanges(s *sensor, span sample.Span) (some bool) {
	samples := rec.samples[s.Stream]
	for i, x := range rec.readings[s.Stream] {
		at := sample.Time(samples[i].Time)
		switch word, _ := rec.timingOf(&samples[i]); {
		case !span.Has(at):
		case i > 0 && at-sample.Time(samples[i-1].Time) < s.gateway.period(s.kind)*3/4:
			return false
		case distance(at, x.taken) <= nearEnough:
		case word != api.Unverified || !x.tookItsTwinsPlace(at):
			return false
		default:
			some = true
		}
	}
	return some
}
