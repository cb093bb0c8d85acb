//go:build known

package mqtt

import (
	"testing"
	"time"
)

// These are expected to fail: see known/README.md.

// overtake has some data come with just the next number. It is of births with other aliases.
func (b *bench) overtake() {
	var s site
	b.pool(1, 2)
	b.deliverEvery(time.Second, s.births(0)...)
	s.births(1)
	time.Sleep(10 * time.Millisecond)
	b.deliverEvery(time.Second, s.data(1, 1, true))
}

func TestKnownDataThatOvertakesBirthsWhichNeverComeIsNotGood(t *testing.T) {
	onBench(t, func(b *bench) {
		b.overtake()
		b.expectOwnValues()
	})
}

// A relay has connections to two edges. One reads data just after its births have come to the other, and stops before it hears of them.
func TestKnownDataIsTakenBackThoughItsEdgeNeverHearsOfItsBirths(t *testing.T) {
	onBench(t, func(b *bench) {
		var s site
		b.pool(1, 2)
		first := b.session
		b.deliverEvery(time.Second, s.births(0)...)
		b.sparkplug.all.stop()
		b.pool(1, 2)
		b.deliverEvery(50*time.Millisecond, s.births(1)...)
		b.session = first
		b.deliver(s.data(1, 1, true))
		b.expectOwnValues()
	})
}
