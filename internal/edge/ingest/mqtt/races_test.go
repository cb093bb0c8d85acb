package mqtt

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/sample"
)

// expectOwnValues wants no good value that is the other sensor's.
func (b *bench) expectOwnValues() {
	b.Helper()
	time.Sleep(time.Minute)
	for _, p := range b.farm.Points(1, power, 0) {
		if p.Value < 1000 && p.Quality&sample.Bad == 0 {
			b.Errorf("the switch's value %v is a good power", p.Value)
		}
	}
	for _, p := range b.farm.Points(1, stopCommand, 0) {
		if p.Value >= 1000 && p.Quality&sample.Bad == 0 {
			b.Errorf("the power %v is a good value of the switch", p.Value)
		}
	}
}

func (b *bench) deliverEvery(pause time.Duration, list ...packet) {
	for _, p := range list {
		b.deliver(p)
		time.Sleep(pause)
	}
}

func TestLateDataWithTheNextNumberIsNotReadByOtherAliases(t *testing.T) {
	for _, before := range []time.Duration{0, time.Millisecond, time.Second, 5 * time.Minute} {
		t.Run(before.String(), func(t *testing.T) {
			onBench(t, func(b *bench) {
				var s site
				b.pool(1, 1)
				b.deliverEvery(time.Second, s.births(0)...)
				late := s.data(1, 0, true)
				time.Sleep(before)
				b.deliverEvery(time.Second, append(s.births(1), late)...)
				b.deliverEvery(time.Second, s.births(1)...)
				for i := range 3 {
					b.deliverEvery(time.Second, s.data(1, 1, i == 0))
				}
				if got := b.farm.Value(stopCommand, sample.Now()-2*sample.Second); got != "2" {
					t.Errorf("in the end the switch is %q", got)
				}
				b.expectOwnValues()
			})
		})
	}
}

// When it comes, nothing tells it from the last session's.
func TestDataThatOvertakesItsBirthsWithTheNextNumberIsTakenBack(t *testing.T) {
	for _, late := range []time.Duration{time.Millisecond, 5 * time.Minute} {
		for edges := 1; edges <= 2; edges++ {
			for alias := range 2 {
				t.Run(fmt.Sprint(late, edges, alias), func(t *testing.T) {
					onBench(t, func(b *bench) {
						var s site
						pool := b.pool(edges, 2)
						b.session = pool[0]
						b.deliverEvery(time.Second, s.births(0)...)
						births := s.births(alias)
						for range 40 {
							time.Sleep(10 * time.Millisecond)
							b.deliver(s.data(1, alias, true))
						}
						time.Sleep(late)
						b.session = pool[len(pool)-1]
						b.deliverEvery(time.Millisecond, births...)
						b.expectOwnValues()
						if got := b.farm.Marked(power); !strings.HasPrefix(got, "1000, 1001, ") || strings.Contains(got, "not good") != (alias == 1) {
							t.Errorf("the powers are %s", got)
						}
						if got := b.farm.Value(stopCommand, sample.Now()); got == "0" && alias == 1 {
							t.Error("the switch has its birth's value, though it has changed since")
						}
					})
				})
			}
		}
	}
}

// Sessions with other aliases follow each other within moments, and their messages come in any order.
func TestBirthsThatRaceGiveNoValueToAnotherSensor(t *testing.T) {
	for seed := range uint64(240) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			onBench(t, func(b *bench) {
				var s site
				var list []packet
				rng := rand.New(rand.NewPCG(seed, 1))
				pool, step := b.pool(1+int(seed%2), 1+int(seed/2%2)), time.Duration(seed/4%3)*time.Millisecond
				for alias := range 2 {
					list = append(list, s.births(alias)...)
					for range rng.IntN(4) {
						time.Sleep(step)
						list = append(list, s.data(1, alias, true))
					}
					time.Sleep(step)
				}
				for range 1 + rng.IntN(4) {
					i, j := rng.IntN(len(list)), rng.IntN(len(list))
					list[i], list[j] = list[j], list[i]
				}
				send := func(list ...packet) {
					for _, p := range list {
						b.session = pool[rng.IntN(len(pool))]
						b.deliverEvery(time.Millisecond, p)
					}
				}
				send(list...)
				send(s.data(1, 1, true))
				time.Sleep(time.Second)
				send(s.births(1)...)
				b.expectOwnValues()
			})
		})
	}
}

// Its will shows that the connection is the node's own, on which nothing overtakes.
func TestANodesOwnConnectionIsReadInOrderWhateverItsTimestamps(t *testing.T) {
	onBench(t, func(b *bench) {
		var s site
		b.pool(1, 1)
		b.will = &packet{topic: "spBv1.0/farm/NDEATH/scada"}
		b.deliverEvery(time.Second, s.births(0)...)
		b.deliverEvery(0, s.births(1)...)
		for i := range 3 {
			b.deliverEvery(time.Second, s.data(1, 1, i == 0))
		}
		if got := b.farm.Value(stopCommand, sample.Now()-2*sample.Second); got != "1" || b.parked() > 0 {
			t.Errorf("the switch is %q, and %d are parked", got, b.parked())
		}
	})
}

func TestASwitchIsNotSureFromItsNodesLastMessageUntilAnNBIRTH(t *testing.T) {
	for name, c := range map[string]struct {
		lost           []float32
		isOwn, isMoved bool
		edges          int
		want           string
	}{
		"a change is lost":               {lost: []float32{1}, want: "?"},
		"a node drops its own change":    {lost: []float32{1}, isOwn: true, want: "?"},
		"a pulse is lost":                {lost: []float32{1, 0}, want: "0 connection_lost"},
		"its own connection loses none":  {isOwn: true, want: "0"},
		"the birth goes to another edge": {lost: []float32{1}, edges: 1, want: "0 connection_lost"},
		"its bridge has moved":           {lost: []float32{1}, isMoved: true, want: "0 connection_lost"},
	} {
		t.Run(name, func(t *testing.T) {
			onBench(t, func(b *bench) {
				var s site
				pool := b.pool(1+c.edges, 1)
				if b.session = pool[0]; c.isOwn {
					b.will = &packet{topic: "spBv1.0/farm/NDEATH/scada"}
				}
				b.codec.isBridge = c.isMoved
				beBorn := func() {
					s.seq = 0
					b.deliverEvery(0, s.message("NBIRTH", "", wholeMetric("bdSeq", nowMillis(), 1)), s.message("DBIRTH", "/T1", appendMetric(nil, "stop command", 1, nowMillis(), s.stop)))
				}
				beBorn()
				time.Sleep(time.Second)
				b.deliverEvery(3*time.Second, s.message("NDATA", ""))
				if c.isMoved {
					b.die(b.session)
					b.bridgeMoves()
				}
				before := sample.Now() - 2*sample.Second
				b.deliverEvery(5*time.Second, s.message("NDATA", ""))
				for _, s.stop = range c.lost {
					s.message("DDATA", "/T1")
				}
				during := sample.Now()
				if time.Sleep(5 * time.Second); !c.isMoved {
					b.session = pool[c.edges]
				}
				beBorn()
				time.Sleep(5 * time.Second)
				got := [...]string{b.farm.Value(stopCommand, before), b.farm.Value(stopCommand, during), b.farm.Value(stopCommand, sample.Now())}
				if want := [...]string{"0", c.want, fmt.Sprint(s.stop)}; got != want {
					t.Errorf("before, during and after the loss the switch is %q, want %q", got, want)
				}
			})
		})
	}
}
