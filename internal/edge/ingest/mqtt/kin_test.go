package mqtt

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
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
