package mqtt

import (
	"fmt"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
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
		for _, c := range []struct{ between, edges int }{{0, 1}, {3, 1}, {0, 2}, {3, 2}} {
			t.Run(fmt.Sprint(alias, c), func(t *testing.T) {
				onBench(t, func(b *bench) {
					var s site
					pool := b.pool(c.edges, 2/c.edges)
					send := func(to int, list ...packet) {
						for _, p := range list {
							time.Sleep(10 * time.Millisecond)
							b.session = pool[to]
							b.deliver(p)
						}
					}
					send(1, s.message("NDATA", ""))
					stalled := s.births(0)
					time.Sleep(10 * time.Second)
					send(0, s.births(alias)...)
					for range c.between {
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

// A change is overtaken by a birth, and the next is lost.
func TestAChangeFromBeforeABirthHoldsOnlyIfNothingIsMissingAfterIt(t *testing.T) {
	for _, birth := range []string{"NBIRTH", "DBIRTH"} {
		for _, isResend := range []bool{false, true} {
			onBench(t, func(b *bench) {
				var s site
				b.pool(1, 1)
				stop := func(value float32) []byte { return appendMetric(nil, "stop command", 11, nowMillis(), value) }
				goOn := func() {
					for range 3 {
						time.Sleep(time.Second)
						b.deliver(s.data(1, 0, false))
					}
				}
				for _, p := range s.births(0) {
					b.deliver(p)
				}
				goOn()
				time.Sleep(time.Second)
				late, want := s.message("DDATA", "/T1", stop(1)), "?"
				if isResend {
					b.deliver(late)
					want = "1"
				} else {
					time.Sleep(time.Second)
					s.message("DDATA", "/T1", stop(2))
				}
				goOn()
				at := sample.Now() - sample.Second
				time.Sleep(time.Second)
				if birth == "NBIRTH" {
					s.seq = 0
					b.deliver(s.message("NBIRTH", "", wholeMetric("bdSeq", nowMillis(), 1)))
				}
				b.deliver(s.message("DBIRTH", "/T1", s.power("power", 1, 0), stop(2)))
				b.deliver(late)
				goOn()
				if got, since := b.farm.Value(stopCommand, at), b.farm.Value(stopCommand, sample.Now()-sample.Second); got != want || since != "2" {
					t.Errorf("before the %s the switch is %q, want %q. After that it is %q", birth, got, want, since)
				}
			})
		}
	}
}

func TestADevicesBirthDoesNotHideTheGapBeforeIt(t *testing.T) {
	onBench(t, func(b *bench) {
		var s site
		pool := b.pool(1, 2)
		send := func(list ...packet) {
			for i, p := range list {
				time.Sleep(300 * time.Millisecond)
				b.session = pool[i%2]
				b.deliver(p)
			}
		}
		send(s.births(0)...)
		send(s.data(1, 0, false))
		s.data(1, 0, true) // It is lost.
		for range 5 {
			send(s.data(2, 0, false))
		}
		at := sample.Now()
		send(s.message("DBIRTH", "/T1", s.power("power", 1, 0), appendMetric(nil, "stop command", 11, nowMillis(), 1)))
		for range 10 {
			send(s.data(1, 0, false))
		}
		if got := b.farm.Value(stopCommand, at); got != "?" {
			t.Errorf("after its change was lost, the switch is %q", got)
		}
	})
}

// The missing message comes after all, but by then the device has other aliases.
func TestAChangeThatWaitedAndIsRefusedLeavesItsSwitchUnknown(t *testing.T) {
	onBench(t, func(b *bench) {
		var s site
		b.pool(1, 1)
		send := func(list ...packet) {
			for _, p := range list {
				time.Sleep(300 * time.Millisecond)
				b.deliver(p)
			}
		}
		send(s.births(0)...)
		late := s.data(2, 0, false)
		send(s.data(1, 0, true))
		for range 3 {
			send(s.data(2, 0, false))
		}
		at := sample.Now()
		send(s.message("DBIRTH", "/T1", s.power("power", 1, 1), appendMetric(nil, "stop command", 10, nowMillis(), 1)), late)
		for range 10 {
			send(s.data(1, 1, false))
		}
		if got, since := b.farm.Value(stopCommand, at), b.farm.Value(stopCommand, sample.Now()-sample.Second); got != "?" || since != "1" {
			t.Errorf("the switch is %q after its change was refused, and %q after the birth", got, since)
		}
	})
}

// Only on one connection, and with no resend, does its number show that a clock has gone back instead.
func TestDataFromBeforeABirthIsNotInTurnByChance(t *testing.T) {
	for _, connections := range []int{1, 2} {
		onBench(t, func(b *bench) {
			var s site
			pool := b.pool(1, connections)
			send := func(list ...packet) {
				for i, p := range list {
					b.session = pool[i%connections]
					b.deliver(p)
					time.Sleep(time.Second)
				}
			}
			send(s.births(0)...)
			late := s.data(1, 0, true)
			late.resent = connections == 1
			time.Sleep(time.Second)
			send(append(s.births(1), late)...)
			b.expectOnlyPowers()
		})
	}
}
