package simulation

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/windsnap/windsnap/internal/sample"
)

// The million seeds from firstOfLastReads on are as those from firstOfTurbines, but one edge dies and then all the others, while a door opens.
const firstOfLastReads = 926_000_000

func TestWhatEdgesReadLastOutlastsThemAll(t *testing.T) {
	for seed := range uint64(2) {
		t.Run(fmt.Sprint(firstOfLastReads+seed), func(t *testing.T) { playReading(t, firstOfLastReads+seed) })
	}
}

func (r *readRun) drawLastReads() {
	d := &drawer{script: r.script, Rand: rand.New(rand.NewPCG(r.seed, 0))}
	upTo := func(most sample.Time) sample.Time { return sample.Time(d.Int64N(int64(most/milli))) * milli }
	r.edges = pick(d, 3, 3, 4)
	for range 2 {
		first, from := 1+d.IntN(r.edges), r.end+25*second+upTo(second)
		last := from + pick(d, milli, 400*milli, 3*second) + upTo(second)
		back := last + pick(d, 500*milli, 4*second, 20*second)
		if d.IntN(3) == 0 {
			r.controllers.troubles = append(r.controllers.troubles, trouble{oddDoor, fmt.Sprint("f1-edge-", first), sample.Span{From: from - upTo(8*second), To: from}})
		}
		r.add(fault{kind: pick(d, kill, powerOff), at: from, length: back - from + upTo(3*second), farm: 1, machine: first})
		for machine := 1; machine <= r.edges; machine++ {
			if machine != first {
				r.add(fault{kind: pick(d, kill, powerOff), at: last, length: back - last + upTo(3*second), farm: 1, machine: machine})
			}
		}
		// The farm doubts a value from a second before it last knew of its edge, and that may be a second before the end.
		r.outages = r.outages.Add(sample.Span{From: last - 2200*milli, To: back + 12*second})
		r.lastReads = r.lastReads.Add(sample.Span{From: last - 2200*milli, To: last - 350*milli})
		opens := (last - 350*milli - upTo(500*milli)) / scanEvery * scanEvery
		r.open, r.end = r.open.Add(sample.Span{From: opens, To: last + 200*milli}), back+20*second
	}
}
