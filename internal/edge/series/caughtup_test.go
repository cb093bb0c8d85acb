package series

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/dating"
	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestAResendIsNoEvidenceAgainstAClock(t *testing.T) {
	at := func(from, to, arrived float64) sent { return sent{from: from, to: to, arrived: arrived} }
	for name, story := range map[string]struct {
		then    []sent
		doubted bool
	}{
		"on time, at the next edge":           {then: []sent{at(8.8, 9.3, 10.2), at(9.3, 9.8, 10.21), at(9.8, 10.2, 10.22)}},
		"after a wait for a frozen edge":      {then: []sent{at(8.8, 12, 15.1), at(12, 15.1, 15.11)}},
		"behind a birth":                      {then: []sent{at(15, 15.1, 15.1), at(8.8, 12, 15.11), at(12, 15.2, 15.2)}},
		"from an edge that wakes":             {then: []sent{at(10, 15, 15), at(15, 16, 16), at(10, 10.5, 10.5)}},
		"not yet at the present":              {then: []sent{at(8.8, 12, 15.1)}, doubted: true},
		"a step back":                         {then: []sent{at(7, 7.5, 10.5), at(7.5, 10.5, 13.5)}, doubted: true},
		"a step forward, in the backlog":      {then: []sent{at(8.8, 11, 15.1), at(14, 15.1, 15.11)}, doubted: true},
		"a backlog that begins after a gap":   {then: []sent{at(12, 13, 15.1), at(13, 15.1, 15.11)}, doubted: true},
		"a second run ahead of the first one": {then: []sent{at(-25, -24.9, 15.1), at(10, 15.1, 15.11)}, doubted: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := watch(Shape{Sensors: 1, Period: 100 * sample.Millisecond}, 0, slices.Concat(live(0, 10, 0, 0), story.then))
			if doubted := w.Until != 0; doubted != story.doubted {
				t.Errorf("its wait is %+v", w.Wait)
			}
		})
	}
}

// drawnGateway sends one sensor for a minute, with hold-ups, gaps and resends, and perhaps steps of its clock.
func drawnGateway(dice *rand.Rand, shape Shape) (entries []log.Entry) {
	var made []Reading
	var wrong, quietUntil sample.Time
	steps, levels, taken := dice.IntN(3) == 0, 1+dice.IntN(2)*100, 0
	for now := watchBegins; now < watchBegins+sample.Minute; now += shape.Period {
		switch draw := dice.IntN(300); {
		case draw == 0 && steps:
			wrong += sample.Time(dice.IntN(120)-80) * shape.Period
		case draw == 1:
			now += sample.Time(dice.IntN(40)) * shape.Period
		case draw < 5:
			quietUntil, taken = now+sample.Time(dice.IntN(150))*shape.Period, max(0, taken-dice.IntN(40))
		}
		made = append(made, Reading{Time: now + wrong, Value: float64(dice.IntN(levels))})
		for n := sample.Time(0); now >= quietUntil && taken < len(made) && n < 3; n++ {
			e := log.Entry{ID: log.ID{Taker: 1, Number: uint64(len(entries) + 1)}, Form: log.Field, Arrived: now + n, Kinds: sample.KindsOf(0)}
			message := made[taken:min(len(made), taken+5)]
			for _, r := range message {
				e.Span = e.Span.Hull(sample.Span{From: r.Time - 1, To: r.Time})
			}
			e.Data = log.AppendSection(nil, 0, AppendReadings(nil, message))
			entries, taken = append(entries, e), taken+len(message)
		}
	}
	return entries
}

func TestDatingChangesNothingWithoutEvidence(t *testing.T) {
	shapes, plain, changed := []Shape{{Sensors: 1, Period: 100 * sample.Millisecond}}, 0, 0
	for seed := range uint64(300) {
		entries := drawnGateway(rand.New(rand.NewPCG(seed, 1)), shapes[0])
		terms, now := dating.Terms{Settled: watchBegins + 5*sample.Second}, watchBegins+sample.Minute
		full := newCorrector(entries, Lineages{}, terms, now).correct(shapes, sample.KindsOf(0))
		quick := newCorrector(entries, Lineages{}, terms, now)
		switch isEmpty := reflect.DeepEqual(*full, Correction{Unsettled: full.Unsettled}); {
		case !quick.hasEvidence(shapes):
			if plain++; !isEmpty {
				t.Errorf("seed %d has no evidence, and yet gets %d clocks and %d copies", seed, len(full.Clocks), len(full.Copies))
			}
		case !isEmpty:
			changed++
		}
	}
	if plain < 150 || changed < 20 {
		t.Errorf("%d gateways gave no evidence, and %d were corrected", plain, changed)
	}
}
