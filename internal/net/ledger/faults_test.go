package ledger

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/testbed/memdisk"
	"github.com/windsnap/windsnap/internal/testbed/memnet"
)

var (
	firstSeed = flag.Uint64("first", 1, "the first seed of TestFaults")
	seeds     = flag.Uint64("seeds", 24, "how many seeds TestFaults runs")
	debug     = flag.Bool("debug", false, "log Raft's commentary")
)

// TestFaults commits and reads on every member under random faults. A seed fixes the
// faults, but not goroutine order or Raft's timeouts: repeat a failing one with -count.
func TestFaults(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			inBubble(t, []int{3, 3, 5, 2, 3, 4, 1, 3}[seed%8], func(c *cluster) { storm(c, rand.New(rand.NewPCG(seed, 0))) })
		})
	}
}

func storm(c *cluster, rng *rand.Rand) {
	ctx, stop := context.WithCancel(c.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop()
	for _, n := range c.nodes {
		for client := range 2 {
			clients.Go(func() { n.use(ctx, client) })
		}
	}
	c.startAll()
	old := map[*node]*memdisk.Disk{}
	for range 30 {
		time.Sleep(time.Duration(rng.ExpFloat64() * rng.Float64() * float64(time.Second)))
		n, other := c.nodes[rng.IntN(len(c.nodes))], c.nodes[rng.IntN(len(c.nodes))]
		if leader, _ := c.roles(); rng.IntN(3) == 0 && leader != nil {
			n = leader
		}
		fault := rng.IntN(17)
		c.Logf("%v: fault %d on %s", time.Now().Format("04:05.000"), fault, n.name)
		switch fault {
		case 0:
			n.crash(rng)
		case 1:
			n.crash(rng)
			n.start()
		case 2:
			c.blackout(rng)
			c.startAll()
		case 3:
			var sides [2][]string
			for _, n := range c.nodes {
				side := rng.IntN(2)
				sides[side] = append(sides[side], n.addr)
			}
			c.world.Partition(sides[:]...)
		case 4:
			c.world.Cut(n.addr, other.addr)
		case 5:
			n.host.Pause(true)
		case 6:
			n.disk.Slow([]time.Duration{2 * time.Millisecond, 40 * time.Millisecond, 500 * time.Millisecond, time.Hour}[rng.IntN(4)])
		case 7:
			n.disk.SetFree(0)
		case 8:
			n.disk.Break(true)
		case 9:
			c.world.Set(n.addr, other.addr, memnet.Conditions{Delay: 5 * time.Millisecond, Jitter: 400 * time.Millisecond, Loss: 0.05})
		case 10:
			old[n] = n.disk.Crash(nil)
		case 11, 12:
			c.heal()
		case 13:
			if other.group != nil {
				ctx, cancel := context.WithTimeout(ctx, time.Duration(rng.IntN(1000))*time.Millisecond)
				c.Logf("remove: %v", other.group.Remove(ctx, n.name))
				cancel()
			}
		default:
			if len(c.nodes) > 1 {
				c.loseDisk(n, old[n], rng)
				delete(old, n)
			}
		}
	}
	c.heal()
	c.regroup()
	stop()
	clients.Wait()
	c.settle()
	for _, n := range c.nodes {
		n.commit(5*time.Second, "last-"+n.name)
	}
	c.blackout(rng)
	c.startAll()
	c.settle()
}

func (c *cluster) heal() {
	c.world.Heal()
	c.world.Share(addrs(c.nodes...), addrs(c.nodes...), memnet.Conditions{Delay: time.Millisecond})
	for _, n := range c.nodes {
		n.host.Pause(false)
		n.disk.Slow(time.Millisecond)
		n.disk.SetFree(memdisk.Capacity)
		n.disk.Break(false)
	}
	c.startAll()
}

// regroup waits until the group is whole, and adds retired machines again as their problem says to.
func (c *cluster) regroup() {
	time.Sleep(time.Second) // For a removal that is still on its way.
	c.eventually(time.Minute, "the group is whole", func() bool {
		for _, n := range c.nodes {
			if strings.Contains(n.group.Problem(), "set join = true") {
				n.crash(nil)
				n.disk, n.join = memdisk.New(), true
				n.start()
			}
		}
		return c.whole()
	})
}

// loseDisk empties, rewinds or damages one disk of a whole group: the limit of what is promised.
func (c *cluster) loseDisk(n *node, old *memdisk.Disk, rng *rand.Rand) {
	c.heal()
	c.regroup()
	n.crash(rng)
	switch {
	case old != nil:
		n.disk = old
	case rng.IntN(2) == 0:
		if err := n.disk.Flip(testDir+"/log", rng.Float64()); err != nil {
			c.Fatal(err)
		}
	default:
		n.disk = memdisk.New()
		if rng.IntN(2) == 0 {
			c.blackout(rng)
		}
		c.startAll()
		return
	}
	n.start()
	time.Sleep(2 * introduceWithin) // An old log is caught only by a member that saw the newer one.
}

// use commits, proposes and reads. After a barrier, a member must have all that any had before.
func (n *node) use(ctx context.Context, client int) {
	c := n.c
	for i := 0; chans.Sleep(ctx, time.Duration(rand.IntN(150))*time.Millisecond); i++ {
		c.mu.Lock()
		g, machine, before := n.group, n.list, len(c.history)
		c.mu.Unlock()
		if g == nil {
			continue
		}
		ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
		cmd := fmt.Sprintf("%s/%d/%d", n.name, client, i)
		switch i % 4 {
		case 0:
			g.Propose([]byte(cmd))
		case 1:
			if g.Barrier(ctx) == nil {
				c.mu.Lock()
				if has := len(machine.cmds); has < before && !machine.dead {
					c.Errorf("after a barrier %s has %d of %d commands", n.name, has, before)
				}
				c.mu.Unlock()
			}
		default:
			if g.Commit(ctx, []byte(cmd)) == nil {
				c.mu.Lock()
				if _, found := c.places[cmd]; !found && !machine.dead {
					c.Errorf("%s was acknowledged and not applied", cmd)
				}
				c.mu.Unlock()
			}
		}
		cancel()
	}
}

func TestFaultsWhileSnapshotsAreEncoded(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds/4; seed++ {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			inBubble(t, 3, func(c *cluster) {
				c.slowSnapshots.Store(true)
				storm(c, rand.New(rand.NewPCG(seed, 1)))
			})
		})
	}
}
