package series

import (
	"math/rand/v2"
	"testing"

	"github.com/windsnap/windsnap/internal/edge/log"
	"github.com/windsnap/windsnap/internal/sample"
)

// connection plays one gateway's connection to an edge, and what the farm makes of it.
type connection struct {
	story
	now, born sample.Time
	did       []string
}

const (
	connected     = 7
	taker, others = 1, 2
)

func (c *connection) log(by uint64, readings ...Reading) {
	c.send(c.now, readings...).ID.Taker = by
}

func (c *connection) notice(mode Mode, value float64) Reading {
	return Reading{Time: t0 + c.now + 1, Gateway: connected, Mode: mode, Value: value}
}

func (c *connection) change() Reading {
	return Reading{Time: t0 + c.now, Gateway: connected, Value: float64(c.now)}
}

// giveUp does what a primary does once it takes the edge for gone.
func (c *connection) giveUp() {
	for _, b := range LooseEndsIn(found(c.entries, Around(c.shape, between(c.now, c.now))), c.shape, t0+c.now).Births {
		c.log(others, b.Doubt(t0+c.now))
	}
}

func (c *connection) step(what string) {
	c.now, c.did = c.now+10*second, append(c.did, what)
	switch what {
	case "birth":
		c.born = c.now
		c.log(taker, c.change(), c.notice(Affirm, 0))
	case "change":
		c.log(taker, c.change())
	case "give up":
		c.giveUp()
	case "resume":
		c.born = c.now
		c.log(taker, c.notice(Affirm, Resumed))
	case "lapse":
		c.log(others, Reading{Time: t0 + c.now, Mode: Doubt})
	case "goodbye":
		c.log(taker, c.notice(Unbind, float64((c.now-c.born)/ms)))
	case "carry":
		at := between(c.now-1, c.now)
		c.entries = append(c.entries, log.Entry{
			ID: log.ID{Taker: others, Number: uint64(c.now)}, Form: log.Field, Flags: log.Carry, Arrived: at.To, Span: at,
			Kinds: sample.KindsOf(kind), Data: Carry(found(c.entries, Around(c.shape, at)), c.shape, at.To),
		})
	}
}

// Whatever came before, a value outlasts its edge only after a goodbye, and only if it has been reported since the last lapse.
func TestAValueOutlastsItsEdgeOnlyAfterAGoodbye(t *testing.T) {
	for seed := range 20 * *stories {
		chance, c := rand.New(rand.NewPCG(seed, 0)), &connection{story: story{shape: switches}}
		c.step("birth")
		lapsed := false
		for range chance.IntN(10) {
			what := []string{"birth", "change", "give up", "resume", "lapse", "carry"}[chance.IntN(6)]
			lapsed = what == "lapse" || lapsed && what != "birth" && what != "change"
			c.step(what)
		}
		saysGoodbye := chance.IntN(2) == 0
		if saysGoodbye {
			c.step("goodbye")
		}
		for range 1 + chance.IntN(2) {
			c.step("give up")
			c.step("carry")
		}
		later := between(c.now+sample.Minute, c.now+sample.Minute+second)
		if known := len(c.read(later).Holes) == 0; known != (saysGoodbye && !lapsed) {
			t.Fatalf("seed %d: known is %t after %q", seed, known, c.did)
		}
	}
}
