package mqtt

import (
	"fmt"
	"testing"
	"time"
)

// expectOnlyPowers wants no switch's value among them.
func (b *bench) expectOnlyPowers() {
	b.Helper()
	time.Sleep(time.Minute)
	for _, p := range b.farm.Points(1, power, 0) {
		if p.Value < 1000 {
			b.Errorf("the switch's value %v is kept as a power", p.Value)
		}
	}
}

// One of a pool's connections stalls for longer than timestamps are taken at their word.
func TestDataFromLongBeforeARestartIsNotReadByItsAliases(t *testing.T) {
	for edges := 1; edges <= 2; edges++ {
		onBench(t, func(b *bench) {
			var s site
			pool := b.pool(edges, 2)
			send := func(to *session, list ...packet) {
				for _, p := range list {
					b.session = to
					b.deliver(p)
				}
				time.Sleep(time.Second)
			}
			send(pool[0], s.births(0)...)
			send(pool[0], s.data(1, 0, false), s.data(1, 0, false))
			stalled := s.data(1, 0, true)
			time.Sleep(time.Second)
			send(pool[0], s.births(1)...)
			time.Sleep(2 * time.Minute)
			send(pool[len(pool)-1], stalled)
			send(pool[0], s.births(1)...)
			b.expectOnlyPowers()
			refused := 0
			for _, b.session = range pool {
				refused += b.refusals()
			}
			if refused == 0 {
				t.Errorf("on %d edges, it is not listed as refused", edges)
			}
		})
	}
}

// No request for a birth is relayed.
func TestABirthThatAnotherHasOvertakenReplacesNothing(t *testing.T) {
	for alias := range 2 {
		for _, between := range []int{0, 3} {
			t.Run(fmt.Sprint(alias, between), func(t *testing.T) {
				onBench(t, func(b *bench) {
					var s site
					pool := b.pool(1, 2)
					send := func(to int, list ...packet) {
						for _, p := range list {
							time.Sleep(10 * time.Millisecond)
							b.session = pool[to]
							b.deliver(p)
						}
					}
					stalled := s.births(0)
					time.Sleep(10 * time.Second)
					send(0, s.births(alias)...)
					for range between {
						send(0, s.data(1, alias, false))
					}
					send(1, stalled...)
					for range 3 {
						send(0, s.data(1, alias, true))
					}
					b.expectOnlyPowers()
					checkValues(t, b.farm.Points(1, power, 0), s.powers[1]...)
					if got := b.farm.Marked(stopCommand); got != "0, 0, 1, 2, 3" {
						t.Errorf("the switch is %q", got)
					}
				})
			})
		}
	}
}
