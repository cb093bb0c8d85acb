package mqtt

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

// site is a node with the devices T1 and T2, whose messages are made in order and may be sent in any.
type site struct {
	seq    int64
	powers [][]float64 // By turbine.
	stop   float32
}

func (s *site) message(typ, device string, metrics ...[]byte) packet {
	s.seq++
	payload := appendNumber(appendNumber(slices.Concat(metrics...), payloadTimestamp, nowMillis()), payloadSeq, (s.seq-1)%256)
	return packet{topic: "spBv1.0/farm/" + typ + "/scada" + device, payload: payload, qos: 1}
}

// births gives the power an alias, and the switch the next.
func (s *site) births(alias int) []packet {
	s.seq = 0
	all := []packet{s.message("NBIRTH", "", wholeMetric("bdSeq", nowMillis(), 1))}
	for turbine := 1; turbine <= 2; turbine++ {
		all = append(all, s.message("DBIRTH", fmt.Sprint("/T", turbine), s.power("power", turbine, alias), appendMetric(nil, "stop command", 10*turbine+1-alias, nowMillis(), s.stop)))
	}
	return all
}

func (s *site) power(name string, turbine, alias int) []byte {
	for len(s.powers) <= turbine {
		s.powers = append(s.powers, nil)
	}
	value := float64(1000 + len(s.powers[turbine]))
	s.powers[turbine] = append(s.powers[turbine], value)
	return appendMetric(nil, name, 10*turbine+alias, nowMillis(), float32(value))
}

func (s *site) data(turbine, alias int, changes bool) packet {
	metrics := s.power("", turbine, alias)
	if changes && turbine == 1 {
		s.stop++
		metrics = appendMetric(metrics, "", 11-alias, nowMillis(), s.stop)
	}
	return s.message("DDATA", fmt.Sprint("/T", turbine), metrics)
}

// pool makes some connections to each of some edges.
func (b *bench) pool(edges, each int) (pool []*session) {
	for range edges {
		b.reconnect()
		b.Cleanup(b.inputs.Stalls.Watch(b.Context()))
		for range each {
			pool = append(pool, b.connectTo(b.sparkplug.all))
		}
	}
	time.Sleep(time.Second)
	return pool
}

// expectAll wants every power, nothing refused or parked, and the switch known since a time.
func (b *bench) expectAll(s *site, pool []*session, since sample.Time) {
	b.Helper()
	time.Sleep(30 * time.Second)
	for turbine := 1; turbine <= 2; turbine++ {
		points := b.farm.Points(turbine, power, 0)
		checkValues(b.T, points, s.powers[turbine]...)
		if got := b.farm.Read(turbine, stopCommand, sample.Span{From: since, To: points[len(points)-1].Time - sample.Second}); len(got.Holes) > 0 {
			b.Errorf("turbine %d's switch is unknown in %+v, since %d", turbine, got.Holes, since)
		}
	}
	var changes []string
	for value := range int(s.stop) + 1 {
		changes = append(changes, fmt.Sprint(value))
	}
	if got := slices.Compact(strings.Split(b.farm.Marked(stopCommand), ", ")); !slices.Equal(got, changes) {
		b.Errorf("the switch's changes are %v, want %v", got, changes)
	}
	for _, b.session = range pool {
		if b.refusals()+b.parked() > 0 {
			b.Errorf("%d refused, and %d parked", b.refusals(), b.parked())
		}
	}
}

// Each message goes to any connection, after any delay up to some limit. None is lost, and no request for a birth is relayed.
func TestANodeIsFollowedThroughAPoolInAnyOrder(t *testing.T) {
	for seed := range uint64(24) {
		edges, each, delay := 1+int(seed%3), []int{1, 4}[seed/3%2], []int{0, 3, 40, 300}[seed/6%4]
		t.Run(fmt.Sprintf("seed %d, %d edges with %d each, %d steps late", seed, edges, each, delay), func(t *testing.T) {
			onBench(t, func(b *bench) {
				const step, steps = 20 * time.Millisecond, 400
				var s site
				rng, pool, due := rand.New(rand.NewPCG(seed, 0)), b.pool(edges, each), map[int][]packet{}
				send := func(at, late int, list ...packet) {
					for _, p := range list {
						when := at + rng.IntN(late+1)
						due[when] = append(due[when], p)
					}
				}
				var settled sample.Time
				for at := 0; at <= steps+delay; at++ {
					switch {
					case at == 0:
						send(at, min(delay, 40), s.births(0)...)
					case at == 50:
						settled = sample.Now()
					case at <= steps && delay > 40 && at%100 != 60:
						send(at, 0, s.data(1+rng.IntN(2), 0, rng.IntN(20) == 0))
					case at <= steps:
						send(at, delay, s.data(1+rng.IntN(2), 0, rng.IntN(20) == 0))
					}
					for _, p := range due[at] {
						b.session = pool[rng.IntN(len(pool))]
						b.deliver(p)
					}
					time.Sleep(step)
				}
				b.expectAll(&s, pool, settled)
			})
		})
	}
}

func TestMessagesThatCrossARebirthGoByTheirOwnAliases(t *testing.T) {
	// 0 is the last data of the old aliases, 1 to 3 the births, and 4 data of the new.
	for _, order := range [][]int{{0, 1, 2, 3, 4}, {0, 2, 1, 3, 4}, {0, 4, 1, 2, 3}, {0, 4, 3, 2, 1}, {0, 1, 4, 3, 2}} {
		for edges := 1; edges <= 2; edges++ {
			t.Run(fmt.Sprint(order, edges), func(t *testing.T) {
				onBench(t, func(b *bench) {
					var s site
					pool, turn := b.pool(edges, 2), 0
					send := func(p packet) {
						time.Sleep(10 * time.Millisecond)
						turn++
						b.session = pool[turn%len(pool)]
						b.deliver(p)
					}
					for _, p := range s.births(0) {
						send(p)
					}
					for range 30 {
						send(s.data(1, 0, false))
					}
					list := []packet{s.data(1, 0, false)}
					time.Sleep(time.Millisecond)
					list = append(list, s.births(1)...)
					time.Sleep(time.Millisecond)
					list = append(list, s.data(1, 1, true))
					for _, i := range order {
						send(list[i])
					}
					since := sample.Now()
					for range 5 {
						send(s.data(1, 1, false))
					}
					b.expectAll(&s, pool, since)
				})
			})
		}
	}
}

func TestAMissingMessageLeavesASwitchUnknownUntilItComesHoweverLate(t *testing.T) {
	for _, late := range []time.Duration{0, 3 * time.Minute} {
		onBench(t, func(b *bench) {
			var s site
			pool := b.pool(1, 1)
			for _, p := range s.births(0) {
				b.deliver(p)
			}
			time.Sleep(time.Second)
			since, missing := sample.Now(), s.data(1, 0, true)
			for range 3 + late/time.Second {
				time.Sleep(time.Second)
				b.deliver(s.data(1, 0, false))
				b.deliver(s.data(2, 0, false))
			}
			if got := b.farm.Value(stopCommand, since+sample.Second); got != "?" {
				t.Errorf("meanwhile, the switch is %q", got)
			}
			b.deliver(missing)
			b.expectAll(&s, pool, since)
		})
	}
}

func TestAPoolsNodeEndsWithItsLastConnection(t *testing.T) {
	onBench(t, func(b *bench) {
		var s site
		pool := b.pool(1, 3)
		for i, p := range []packet{s.message("NBIRTH", ""), s.message("DBIRTH", "/T1", appendMetric(nil, "stop command", 1, nowMillis(), 0)), s.message("NDATA", "")} {
			b.session = pool[i]
			b.deliver(p)
		}
		for i, want := range []string{"0", "0", "?"} {
			b.die(pool[i])
			if got := b.farm.Value(stopCommand, sample.Now()+sample.Second); got != want {
				t.Errorf("after %d have ended, the switch is %q", i+1, got)
			}
		}
	})
}

// It may have lost just 256 messages, or a birth and as many as before.
func TestABridgeThatHasMovedIsNotFollowedByItsNumbersAlone(t *testing.T) {
	for _, isSameEdge := range []bool{true, false} {
		onBench(t, func(b *bench) {
			var s site
			b.pool(1, 1)
			for _, p := range s.births(0) {
				b.deliver(p)
			}
			if time.Sleep(5 * time.Second); isSameEdge {
				b.connectTo(b.sparkplug.all)
			} else {
				b.reconnect()
			}
			b.deliver(s.data(1, 0, false))
			time.Sleep(time.Minute)
			if checkValues(t, b.farm.Points(1, power, 0), 1000); b.parked() != 1 {
				t.Errorf("%d are parked", b.parked())
			}
		})
	}
}

func TestAPoolAcrossEdgesStopsAskingForBirths(t *testing.T) {
	for seed := range uint64(8) {
		expectFewBirths(t, seed)
	}
}

func expectFewBirths(t *testing.T, seed uint64) {
	onBench(t, func(b *bench) {
		var s site
		rng, pool, births, isAsked := rand.New(rand.NewPCG(seed, 0)), b.pool(3, 2), 0, true
		for _, member := range pool {
			member.filters = []string{"spBv1.0/+/NCMD/+"}
		}
		for step := range 60 {
			list := []packet{}
			if isAsked && step%10 == 0 {
				list, births, isAsked = s.births(0), births+1, false
			}
			for _, p := range append(list, s.data(1, 0, false), s.data(2, 0, false)) {
				time.Sleep(time.Millisecond)
				b.session = pool[rng.IntN(len(pool))]
				b.deliver(p)
				isAsked = isAsked || strings.Contains(string(b.out), "Rebirth")
			}
			time.Sleep(500 * time.Millisecond)
			for _, member := range pool {
				isAsked = isAsked || strings.Contains(string(member.handleQuiet()), "Rebirth")
			}
		}
		if births > 3 {
			t.Errorf("seed %d: the node is born %d times in 30 s", seed, births)
		}
	})
}
