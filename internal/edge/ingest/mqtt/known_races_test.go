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
