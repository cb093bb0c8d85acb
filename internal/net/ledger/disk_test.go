package ledger

import (
	"slices"
	"testing"
	"time"
)

func TestAMemberRecallsTheLastCommitWithNoQuorum(t *testing.T) {
	running(t, 3, func(c *cluster) {
		time.Sleep(2 * slowFor)
		leader, followers := c.roles()
		leader.commit(time.Second, "last")
		time.Sleep(tick + tick/2)
		c.blackout(nil)
		followers[0].start()
		time.Sleep(time.Second)
		if applied := followers[0].applied(); !slices.Contains(applied, "last") {
			t.Errorf("it has only %q", applied)
		}
	})
}
