package mqtt

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/edge/ingest/ingesttest"
)

// In each case a second of stamps comes each second, 25 minutes late. Only the time that the gateway spends waiting differs.
func TestABacklogThatTheFarmsAnswersPaceIsNoSlowClock(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		answer, every        time.Duration
		edges                int
		staysOn, isSlowClock bool
	}{
		"a connection for each publish": {answer: time.Second, every: time.Second, edges: 1},
		"five of those a second":        {answer: 200 * ms, every: 200 * ms, edges: 1},
		"each to the next edge":         {answer: time.Second, every: time.Second, edges: 6},
		"one connection":                {answer: time.Second, every: time.Second, edges: 1, staysOn: true},
		"a gateway that rests":          {answer: 200 * ms, every: time.Second, edges: 1, isSlowClock: true},
		"a busy gateway on slow disks":  {answer: 80 * ms, every: 100 * ms, edges: 1, staysOn: true, isSlowClock: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				time.Sleep(time.Until(begins))
				farm := newFarm(t)
				var ports []*ingesttest.Port
				for range c.edges {
					ports = append(ports, farm.ServeField(ingesttest.Slowly(c.answer, Serve)))
				}
				var client *wire
				for n := range int(20 * time.Second / c.every) {
					due := begins.Add(time.Duration(n) * c.every)
					time.Sleep(time.Until(due))
					if n == 0 || !c.staysOn {
						client = dial(t, ports[n%c.edges], hello{version: 4})
					}
					client.publish(1, "\x00\x01", "windsnap/1/gearbox_oil_temp", fmt.Sprintf(`{"time":%d,"value":%d}`, due.Add(-25*time.Minute).UnixMilli(), n))
					if client.expect("\x40\x00\x01"); !c.staysOn {
						client.send(0xE0, "")
					}
				}
				if moved := farm.Redate(1, 0); moved > 0 != c.isSlowClock {
					t.Errorf("it logged %d entries to move samples, by %+v", moved, farm.Clocks(1))
				}
			})
		})
	}
}
