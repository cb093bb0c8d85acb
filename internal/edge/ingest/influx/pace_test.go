package influx

import (
	"bytes"
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/edge/ingest/ingesttest"
)

// In each case a second of stamps comes each second, 25 minutes late. Only the time that the gateway spends waiting differs.
func TestABacklogThatTheFarmsAnswersPaceIsNoSlowClock(t *testing.T) {
	for name, c := range map[string]struct {
		answer          time.Duration
		edges, turbines int
		keepsAlive      bool
		isSlowClock     bool
	}{
		"a connection for each write": {answer: time.Second, edges: 1, turbines: 1},
		"each to the next edge":       {answer: time.Second, edges: 6, turbines: 1},
		"each of the next turbine":    {answer: 490 * time.Millisecond, edges: 1, turbines: 2},
		"one connection":              {answer: time.Second, edges: 1, turbines: 1, keepsAlive: true},
		"a gateway that rests":        {answer: 200 * time.Millisecond, edges: 1, turbines: 1, isSlowClock: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				farm, start := newFarm(t), time.Now()
				var ports []*ingesttest.Port
				var clients []*http.Client
				for range c.edges {
					port := farm.ServeField(ingesttest.Slowly(c.answer, Serve))
					client := clientOf(t, port, port.Client)
					client.Transport.(*http.Transport).DisableKeepAlives = !c.keepsAlive
					ports, clients = append(ports, port), append(clients, client)
				}
				for n := range 20 * c.turbines {
					due := start.Add(time.Duration(n/c.turbines) * time.Second)
					time.Sleep(time.Until(due))
					line := fmt.Appendf(nil, "scada,turbine=%d power=%d %d\n", 1+n%c.turbines, n, due.Add(-25*time.Minute).UnixNano())
					response, err := clients[n%c.edges].Post("https://"+ports[n%c.edges].Addr+"/write?p="+ingesttest.Token, "text/plain", bytes.NewReader(line))
					if err != nil || response.Body.Close() != nil || response.StatusCode != http.StatusNoContent {
						t.Fatal(response, err)
					}
				}
				if moved := farm.Redate(1, 0); moved > 0 != c.isSlowClock {
					t.Errorf("it logged %d entries to move samples, by %+v", moved, farm.Clocks(1))
				}
			})
		})
	}
}
