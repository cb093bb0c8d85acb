package mqtt

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

func TestANodesBirthsCountWhateverItsKeyWas(t *testing.T) {
	for _, story := range []string{
		"fixed, birth, twin, move, change",
		"birth, twin, move, change, birth",
		"birth, twin, age, move, change, birth",
		"twin, birth, another client, change, birth",
		"twin, birth, age, another client, change, birth",
		"twin, birth, no twin, move, change, birth",
		"birth, move, change, twin, move, birth",
		"twin, birth, move, change, another client, birth",
		"twin, birth, move, change, no twin, move, birth",
	} {
		t.Run(story, func(t *testing.T) {
			onBench(t, func(b *bench) {
				u := newUnasked(b)
				u.connect()
				edges := []*session{u.session}
				for step := range strings.SplitSeq(story, ", ") {
					switch step {
					case "age":
						u.ageLogs()
					case "no twin":
						u.record.IsTwin = false
						u.farm.Record.Store(new(u.record))
					case "another client":
						u.die(u.session)
						u.connect()
						u.hello.clientID, u.sparkplug.client = "other", "other"
					default:
						u.play(step)
					}
					edges = append(edges, u.session)
				}
				time.Sleep(time.Minute)
				for turbine := 1; turbine <= 2; turbine++ {
					checkValues(t, b.farm.Points(turbine, power, 0), u.powers[turbine]...)
				}
				for _, b.session = range slices.Compact(edges) {
					if b.refusals()+b.parked() > 0 {
						t.Errorf("%d refused, and %d parked", b.refusals(), b.parked())
					}
				}
			})
		})
	}
}

// The second bridge is new, and its queue begins before a birth with other aliases, which the first has brought.
func TestANewLegsQueueIsNotReadByALaterBirth(t *testing.T) {
	for _, isAged := range []bool{false, true} {
		t.Run(fmt.Sprint("aged ", isAged), func(t *testing.T) {
			onBench(t, func(b *bench) {
				u := newUnasked(b)
				u.connect()
				u.play("twin")
				if u.play("birth"); isAged {
					u.ageLogs()
				}
				queue := []packet{u.data(1, 0, true)}
				time.Sleep(time.Second)
				queue = append(queue, u.births(1)...)
				u.publish(queue...)
				time.Sleep(2 * time.Minute)
				u.connect()
				u.hello.clientID, u.sparkplug.client = "other", "other"
				u.publish(queue...)
				time.Sleep(time.Minute)
				checkValues(t, b.farm.Points(1, power, 0), u.powers[1]...)
			})
		})
	}
}

// Two bridges bring everything, and the gateway is not declared a twin until later. Neither edge hears of the other's births before it has read its own.
func TestASwitchIsKnownHoweverTwoBridgesBirthsInterleave(t *testing.T) {
	for _, order := range []string{"A0 B0 A1 B1", "A0 B0 B1 A1", "A0 A1 B0 B1"} {
		for _, apart := range []time.Duration{200 * time.Microsecond, 10 * time.Millisecond} {
			onBench(t, func(b *bench) {
				u, bridges := newUnasked(b), map[byte]*session{}
				connect := func(id byte) {
					u.connect()
					u.hello.clientID, u.sparkplug.client, bridges[id] = string(id), string(id), u.session
				}
				expectKnown := func(when string) {
					for range 8 {
						p := u.data(2, 0, false)
						for _, id := range []byte("AB") {
							u.session = bridges[id]
							u.publish(p)
						}
						time.Sleep(time.Second)
					}
					if got := b.farm.Value(stopCommand, sample.Now()-sample.Second); got != "0" {
						t.Errorf("%s, %v apart: %s, the switch is %q", order, apart, when, got)
					}
				}
				u.play("fixed")
				connect('A')
				connect('B')
				births := u.births(0)
				b.farm.Away.Store(new((*log.Entry).IsParked))
				for _, step := range strings.Fields(order + " A2 B2") {
					u.session = bridges[step[0]]
					u.deliver(births[step[1]-'0'])
					time.Sleep(apart)
				}
				b.farm.Away.Store(nil)
				expectKnown("after the births")
				u.playAlone("twin")
				bridges['B'].sparkplug.all.stop()
				u.loseEdge()
				connect('B')
				expectKnown("after a move")
			})
		}
	}
}
