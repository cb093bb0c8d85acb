//go:build known

package mqtt

import (
	"testing"
	"time"
)

// These are expected to fail: see known/README.md.

// overtake has some data come with just the next number. It returns the births, with other aliases, that it is of.
func (b *bench) overtake() []packet {
	var s site
	b.pool(1, 2)
	b.deliverEvery(time.Second, s.births(0)...)
	births := s.births(1)
	time.Sleep(10 * time.Millisecond)
	b.deliverEvery(time.Second, s.data(1, 1, true))
	return births
}

func TestKnownDataThatOvertakesBirthsWhichNeverComeIsNotGood(t *testing.T) {
	onBench(t, func(b *bench) {
		b.overtake()
		b.expectOwnValues()
	})
}

func TestKnownDataThatOvertakesItsBirthsIsTakenBackThoughItsEdgeStops(t *testing.T) {
	onBench(t, func(b *bench) {
		births := b.overtake()
		b.sparkplug.all.stop()
		b.pool(1, 2)
		b.deliverEvery(time.Millisecond, births...)
		b.expectOwnValues()
	})
}
