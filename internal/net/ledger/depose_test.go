package ledger

import (
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/testbed/memnet"
)

// The leader's messages are late, and later still to the heir, whose log is therefore the worst.
func TestASlowLeaderIsDeposedThoughItsHeirIsBehind(t *testing.T) {
	for name, heirsDelay := range map[string]time.Duration{"level": 200 * time.Millisecond, "behind": 400 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			running(t, 3, func(c *cluster) {
				time.Sleep(2 * slowFor)
				leader, followers := c.roles()
				heir, other := followers[0], followers[1]
				heir.group.SetEager(true)
				time.Sleep(cardEvery)
				c.world.Set(leader.addr, heir.addr, memnet.Conditions{Delay: heirsDelay})
				c.world.Set(leader.addr, other.addr, memnet.Conditions{Delay: 200 * time.Millisecond})
				leader.group.Propose([]byte("x"))
				time.Sleep(300 * time.Millisecond)
				heir.group.Depose(leader.name, []string{other.name, heir.name}, false)
				time.Sleep(2 * tick)
				if got, want := other.group.Leader(), map[string]*node{"level": heir, "behind": other}[name].name; got != want {
					t.Errorf("%q leads, want %s", got, want)
				}
			})
		})
	}
}
