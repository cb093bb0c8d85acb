package ledger

import (
	"math"
	"math/rand/v2"
	"time"
)

const forever = time.Duration(math.MaxInt64)

// clock times a member's ticks. Under a leader they fall on multiples of tick, when the
// machine wakes anyway. Without one each member has a random phase: members that ticked
// together would split their votes again and again.
type clock struct {
	due    time.Time
	inStep bool
}

// next returns the wait for the tick after the one that was due. It takes how long ago a
// leader was heard.
func (c *clock) next(now time.Time, unled time.Duration) time.Duration {
	wait := tick - now.Sub(c.due)%tick
	led := unled < tick*3/2
	switch {
	case led:
		phase := time.Duration(now.Add(wait).UnixNano()) % tick
		if wait -= phase; phase > tick/2 || wait <= 0 {
			wait += tick
		}
	case c.inStep:
		// The election comes as it would have with a random phase all along.
		wait = tick - unled%tick + rand.N(tick)
	}
	c.due, c.inStep = now.Add(wait), led
	return wait
}
