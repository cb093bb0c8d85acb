package mqtt

import (
	"slices"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

func TestAFastClocksBirthThatIsReadOnWakingEndsNoLaterOne(t *testing.T) {
	for _, fast := range []time.Duration{0, 4 * time.Second, 10 * time.Second, time.Hour} {
		t.Run(fast.String(), func(t *testing.T) {
			onBench(t, func(b *bench) {
				on := wholeMetric("stop command", nowMillis(), 1)
				birth := func() []byte {
					return slices.Concat(appendNumber(nil, payloadTimestamp, nowMillis()+fast.Milliseconds()), on)
				}
				b.node("NBIRTH", 0, birth())
				time.Sleep(5 * time.Second)
				unread := birth()
				frozen := b.freeze()
				b.node("NBIRTH", 0, birth())
				time.Sleep(4 * time.Second)
				b.session = frozen
				b.node("NBIRTH", 0, unread)
				must(b, frozen.hangUp(b.Context(), nil)())
				if !b.knownAt(sample.Now()+sample.Minute) || b.knownAt(sample.Now()-5*sample.Second) {
					t.Errorf("it has the holes %+v", b.farm.Read(1, stopCommand, sample.Span{From: frozen.connected, To: sample.Now() + sample.Minute}).Holes)
				}
			})
		})
	}
}

func TestAFastClocksFirstBirthThatIsReadOnWakingEndsNoLaterOne(t *testing.T) {
	for _, fast := range []time.Duration{0, 4 * time.Second, 10 * time.Second, time.Hour} {
		t.Run(fast.String(), func(t *testing.T) {
			onBench(t, func(b *bench) {
				on := wholeMetric("stop command", nowMillis(), 1)
				birth := func() []byte {
					return slices.Concat(appendNumber(nil, payloadTimestamp, nowMillis()+fast.Milliseconds()), on)
				}
				unread := birth()
				frozen := b.freeze()
				b.node("NBIRTH", 0, birth())
				time.Sleep(4 * time.Second)
				b.session = frozen
				b.node("NBIRTH", 0, unread)
				must(b, frozen.hangUp(b.Context(), nil)())
				if !b.knownAt(sample.Now() + sample.Minute) {
					t.Errorf("it has the holes %+v", b.farm.Read(1, stopCommand, sample.Span{From: frozen.connected, To: sample.Now() + sample.Minute}).Holes)
				}
			})
		})
	}
}

// A node's stamps can't tell them apart if it sends none, or its clock is slow.
func TestTheSecondOfTwoBirthsThatAreReadOnWakingStands(t *testing.T) {
	for _, stamp := range [][]byte{nil, appendNumber(nil, payloadTimestamp, 1)} {
		onBench(t, func(b *bench) {
			b.inputs.Stalls.UnreadSince()
			time.Sleep(time.Second)
			for range 2 {
				b.node("NBIRTH", 0, wholeMetric("stop command", nowMillis(), 1), stamp)
				time.Sleep(10 * time.Millisecond)
			}
			if !b.knownAt(sample.Now() + sample.Minute) {
				t.Errorf("with the stamp %v, the value is unknown", stamp)
			}
		})
	}
}
