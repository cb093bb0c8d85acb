package mqtt

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

// historical flags a payload's only metric, which is short.
func historical(metric []byte) []byte {
	metric[1] += 2
	return appendNumber(metric, metricHistorical, 1)
}

func TestDataThatOvertakesItsBirthsIsTakenBackThoughItsEdgeHasStopped(t *testing.T) {
	for name, data := range map[string]func(s *site, alias int) packet{
		"live": func(s *site, alias int) packet { return s.data(1, alias, true) },
		"sampled before the birth": func(s *site, alias int) packet {
			return s.message("DDATA", "/T1", appendMetric(nil, "", 10+alias, nowMillis()-900, 2000), appendMetric(nil, "", 11-alias, nowMillis()-900, 1))
		},
		"history": func(s *site, alias int) packet {
			return s.message("DDATA", "/T1", historical(appendMetric(nil, "", 11-alias, nowMillis()-5000, 1)))
		},
	} {
		for _, late := range []time.Duration{time.Millisecond, 5 * time.Minute} {
			for alias := range 2 {
				t.Run(fmt.Sprint(name, late, alias), func(t *testing.T) {
					onBench(t, func(b *bench) {
						var s site
						pool := b.pool(2, 1)
						b.session = pool[0]
						b.deliverEvery(10*time.Second, s.births(0)...)
						births := s.births(alias)
						for range 40 {
							time.Sleep(10 * time.Millisecond)
							b.deliver(data(&s, alias))
						}
						b.sparkplug.all.stop()
						time.Sleep(late)
						b.session = pool[1]
						b.deliverEvery(time.Millisecond, births...)
						b.expectOwnValues()
						if got := b.farm.Marked(power); !strings.HasPrefix(got, "1000, ") || strings.Contains(got, "not good") != (alias == 1) {
							t.Errorf("the powers are %s", got)
						}
						if got := b.farm.Value(stopCommand, sample.Now()); got == "0" && alias == 1 && name == "live" {
							t.Error("the switch has its birth's value, though it has changed since")
						}
					})
				})
			}
		}
	}
}

func TestOtherAliasesAtAnotherEdgeSpoilNoBacklogThatCameInOrder(t *testing.T) {
	onBench(t, func(b *bench) {
		var s site
		pool, list := b.pool(2, 1), s.births(0)
		for range 20 {
			time.Sleep(time.Second)
			list = append(list, s.data(1, 0, false))
		}
		time.Sleep(time.Second)
		births := s.births(1)
		time.Sleep(time.Minute)
		b.session = pool[0]
		b.deliverEvery(time.Millisecond, list...)
		b.sparkplug.all.stop()
		b.session = pool[1]
		b.deliverEvery(time.Millisecond, births...)
		time.Sleep(time.Minute)
		if got := b.farm.Marked(power); strings.Contains(got, "not good") || strings.Count(got, ",") != 21 {
			t.Errorf("the powers are %s", got)
		}
	})
}

// A relay has connections to two edges. One reads data just after its births have come to the other, and stops before it hears of them.
func TestDataIsTakenBackThoughItsEdgeNeverHearsOfItsBirths(t *testing.T) {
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

// A third edge has the logs, and sees the farm change.
func TestDataIsTakenBackThoughBothEdgesStop(t *testing.T) {
	for _, order := range []string{"data first", "births first", "old births last"} {
		for _, late := range []time.Duration{time.Millisecond, 20 * time.Minute} {
			t.Run(fmt.Sprint(order, late), func(t *testing.T) {
				onBench(t, func(b *bench) {
					var s site
					pool := b.pool(3, 1)
					time.Sleep(10 * time.Second)
					send := func(edge int, list ...packet) {
						b.session = pool[edge]
						b.sparkplug.all.stop()
						b.deliverEvery(time.Millisecond, list...)
					}
					old := s.births(0)
					time.Sleep(time.Second)
					births := s.births(1)
					time.Sleep(10 * time.Millisecond)
					data := s.data(1, 1, true)
					switch order {
					case "data first":
						send(0, append(old, data)...)
						time.Sleep(late)
						send(1, births...)
					case "births first":
						send(0, old...)
						send(1, births...)
						time.Sleep(late)
						send(0, data)
					default:
						send(1, births...)
						send(0, append(old, data)...)
					}
					b.farm.Rejoins.Add(1)
					b.expectOwnValues()
					if got := b.farm.Marked(power); strings.Count(got, "not good") != 1 {
						t.Errorf("the powers are %s", got)
					}
					entries := len(b.farm.Entries(1))
					b.farm.Rejoins.Add(1)
					if time.Sleep(time.Hour); len(b.farm.Entries(1)) != entries {
						t.Errorf("later sweeps have logged %d entries", len(b.farm.Entries(1))-entries)
					}
				})
			})
		}
	}
}

func TestAStoppedEdgesClaimSpoilsNothingThatAnotherReads(t *testing.T) {
	onBench(t, func(b *bench) {
		var s site
		pool := b.pool(2, 1)
		b.session = pool[0]
		b.deliverEvery(time.Second, s.births(0)...)
		b.sparkplug.all.stop()
		b.session = pool[1]
		b.deliverEvery(time.Millisecond, s.births(1)...)
		for range 100 {
			b.deliverEvery(10*time.Second, s.data(1, 1, false))
		}
		if got := b.farm.Marked(power); strings.Contains(got, "not good") || strings.Count(got, ",") != 101 {
			t.Errorf("the powers are %s", got)
		}
	})
}
