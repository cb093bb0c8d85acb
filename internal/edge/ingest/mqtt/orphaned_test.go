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
