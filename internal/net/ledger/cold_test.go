package ledger

import (
	"slices"
	"strconv"
	"testing"
	"time"
)

func TestAfterABlackoutTheMembersWaitForNoLeader(t *testing.T) {
	for _, members := range []int{3, 10} {
		running(t, members, func(c *cluster) {
			var took []time.Duration
			for round := range 11 {
				c.blackout(nil)
				began := time.Now()
				c.startAll()
				c.nodes[1].commit(5*time.Second, strconv.Itoa(round))
				took = append(took, time.Since(began))
				c.settle()
			}
			slices.Sort(took)
			if t.Log(took); took[5] >= (electionTicks-1)*tick {
				t.Errorf("%d members usually took %v", members, took[5])
			}
		})
	}
}
