package log

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

func pinOf(e Entry) map[sample.Group]sample.Spans {
	return map[sample.Group]sample.Spans{{Turbine: e.Turbine, Kind: 1}: {e.Span}}
}

func TestAPinThatComesAsItsEntryIsDroppedIsAMishap(t *testing.T) {
	inBubble(t, 0, unlimited, func(r *rig) {
		first := r.stream(5)[0]
		time.Sleep(2 * recent)
		r.disk.Slow(10 * time.Second)
		r.Pin()
		time.Sleep(2 * time.Second)
		r.Pin(pinOf(first))
		if r.Mishaps() != 0 {
			r.t.Fatal("the entry had gone already")
		}
		if err := r.AwaitPins(r.t.Context()); err != nil {
			r.t.Fatal(err)
		}
		if has(r.readAll().Entries, first, 1) || r.Mishaps() != 1 {
			r.t.Errorf("%d mishaps, and lost is %v", r.Mishaps(), r.readAll().Lost)
		}
	})
}

func TestAPinOnWhatACensusWasToldIsTooOldIsAMishap(t *testing.T) {
	inBubble(t, 0, unlimited, func(r *rig) {
		r.Pin()
		elsewhere := r.entry(Batch, 0, 2, allKinds, sample.Span{From: sample.Now() - sample.Second, To: sample.Now()})
		r.stream(15)
		time.Sleep(2 * recent)
		if r.Holds([]Entry{elsewhere}).Expired[0] != allKinds {
			r.t.Fatal("the log has room")
		}
		for range 3 {
			r.Pin(pinOf(elsewhere))
			r.Holds([]Entry{elsewhere})
			if r.Mishaps() != 1 {
				r.t.Fatalf("%d mishaps", r.Mishaps())
			}
		}
	})
}
