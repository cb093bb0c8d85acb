package notify

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

// A broker with 20 messages in flight, at a round trip of 600 ms, takes 33 a second.
func TestNoStateExpiresAtAFarBroker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := showing{Board: Board{life: usualLife}, retained: map[string]retained{}}
		send := func(topic string) {
			time.Sleep(time.Second / 33)
			s.retained[topic] = retained{sent: time.Now()}
		}
		for turbine := range 1260 {
			send(fmt.Sprint(turbine))
		}
		for range 30 {
			for topic, isDue := range s.dueForRenewal() {
				if isDue {
					send(topic)
				}
			}
			time.Sleep(leastGap)
			for topic, r := range s.retained {
				if time.Since(r.sent) > usualLife {
					t.Fatalf("the state of turbine %s has expired", topic)
				}
			}
		}
	})
}
