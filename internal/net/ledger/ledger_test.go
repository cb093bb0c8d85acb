package ledger

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/windsnap/windsnap/internal/testbed/memdisk"
	"github.com/windsnap/windsnap/internal/testbed/memnet"
)

// Limits on time here are in virtual time, so they test the protocol and not the machine.
const atOnce = 10 * time.Millisecond

func (n *node) wantProblem(text string) {
	n.c.Helper()
	n.c.eventually(10*time.Second, n.name+" reports "+text, func() bool { return strings.Contains(n.group.Problem(), text) })
}

func TestCommitReachesEveryMemberAtOnce(t *testing.T) {
	for _, size := range []int{1, 2, 3, 16} {
		running(t, size, func(c *cluster) {
			c.nodes[size-1].commit(atOnce, "a "+strings.Repeat("x", 3<<20/size))
			c.eventually(atOnce, "all apply it", func() bool {
				return !slices.ContainsFunc(c.nodes, func(n *node) bool { return len(n.applied()) != 1 })
			})
		})
	}
}

func TestFoundersStartInAnyOrder(t *testing.T) {
	inBubble(t, 3, func(c *cluster) {
		c.nodes[2].start()
		c.nodes[0].start()
		c.nodes[0].wantProblem("waiting for edge-01")
		if c.nodes[0].group.Incarnation() != 0 {
			c.Error("a group was founded without one founder")
		}
		c.nodes[2].crash(nil)
		c.startAll()
		c.settle()
	})
}

func TestLeaderIsReplaced(t *testing.T) {
	for name, fault := range map[string]func(*node){
		"dead":   func(n *node) { n.crash(nil) },
		"paused": func(n *node) { n.host.Pause(true) },
	} {
		t.Run(name, func(t *testing.T) {
			running(t, 10, func(c *cluster) {
				leader, followers := c.roles()
				fault(leader)
				followers[0].commit(3*time.Second, "a") // Split votes can take more than one round.
				time.Sleep(time.Second)
				if leader.group != nil && leader.group.Leader() != "" {
					c.Error("a paused leader still claims to lead")
				}
				c.heal()
				c.settle()
			})
		})
	}
}

func TestSlowDiskDelaysNobody(t *testing.T) {
	running(t, 3, func(c *cluster) {
		leader, followers := c.roles()
		followers[0].disk.Slow(time.Hour)
		for i := range 60 {
			c.nodes[i%3].commit(atOnce, fmt.Sprint(i))
			time.Sleep(tick)
		}
		if now, _ := c.roles(); now != leader {
			c.Error("a follower's disk deposed the leader")
		}
	})
}

func TestLeaderWithStuckDiskGivesWay(t *testing.T) {
	running(t, 3, func(c *cluster) {
		time.Sleep(6 * time.Second)
		leader, followers := c.roles()
		leader.disk.Slow(time.Hour)
		followers[0].commit(atOnce, "a")
		c.eventually(3*time.Second, "another leads", func() bool { now, _ := c.roles(); return now != nil && now != leader })
	})
}

func TestElectionEndsWhenEveryDiskIsSlow(t *testing.T) {
	running(t, 3, func(c *cluster) {
		leader, followers := c.roles()
		leader.crash(nil)
		for _, n := range followers {
			n.disk.Slow(time.Second)
		}
		followers[0].commit(30*time.Second, "a")
	})
}

func TestElectionEndsWhenItNeedsTheOneSlowDisk(t *testing.T) {
	for i, sync := range []time.Duration{time.Second, 1500 * time.Millisecond, 3 * time.Second, 3 * time.Second} {
		running(t, 3, func(c *cluster) {
			leader, followers := c.roles()
			followers[i%2].disk.Slow(sync)
			leader.commit(atOnce, "a") // So the slow one is busy, and the other stands first.
			leader.crash(nil)
			followers[0].commit(time.Minute, "b")
		})
	}
}

func TestAPairGoesOnAfterItsSlowLeaderGivesWay(t *testing.T) {
	running(t, 2, func(c *cluster) {
		time.Sleep(2 * slowFor)
		leader, followers := c.roles()
		leader.disk.Slow(3 * time.Second)
		for i := range 5 {
			followers[0].commit(time.Minute, fmt.Sprint(i))
		}
	})
}

func TestFailingDiskAcknowledgesNothing(t *testing.T) {
	running(t, 1, func(c *cluster) {
		n := c.nodes[0]
		n.disk.Break(true)
		if err := n.try(5*time.Second, "a"); !errors.Is(err, context.DeadlineExceeded) || len(n.applied()) > 0 {
			c.Errorf("got %v and %v", err, n.applied())
		}
		n.wantProblem("cannot be written")
		n.disk.Break(false)
		n.commit(2*time.Second, "b")
	})
}

func TestOpenReplaysAndLogStaysFlat(t *testing.T) {
	running(t, 1, func(c *cluster) {
		n := c.nodes[0]
		for i := range 1000 {
			n.commit(atOnce, fmt.Sprint(i, " ", strings.Repeat("x", 1000)))
		}
		time.Sleep(atOnce)
		if _, size := n.disk.Files(testDir); size > 32<<10 {
			c.Errorf("1 MB of commands left %d bytes on disk", size)
		}
		n.group.mu.Lock()
		if kept := must(n.group.store.LastIndex()) - must(n.group.store.FirstIndex()); kept > 40 {
			c.Errorf("%d entries are in memory", kept)
		}
		n.group.mu.Unlock()
		n.group.Close()
		if n.start(); len(n.applied()) != 1000 {
			c.Errorf("Open replayed %d commands", len(n.applied()))
		}
	})
}

// The command is on the leader and on one follower, which then forgets it. With the
// leader out of reach, that follower must not help the third to erase it.
func TestForgetfulMemberHasNoVote(t *testing.T) {
	for _, disk := range []string{"empty", "old", "damaged"} {
		t.Run(disk, func(t *testing.T) {
			running(t, 3, func(c *cluster) {
				leader, followers := c.roles()
				forgetful, lagging := followers[0], followers[1]
				old, id := forgetful.disk.Crash(nil), forgetful.id()
				c.world.Partition(addrs(leader), addrs(lagging))
				leader.commit(atOnce, "kept")
				time.Sleep(2 * cardEvery)
				leader.crash(nil)
				forgetful.crash(nil)
				switch disk {
				case "empty":
					forgetful.disk = memdisk.New()
				case "old":
					forgetful.disk = old
				default:
					check(forgetful.disk.Flip(testDir+"/log", 0.1))
				}
				forgetful.start()
				if lagging.try(10*time.Second, "lost") == nil || forgetful.group.Ready() {
					c.Fatal("went on without the only good copy")
				}
				c.heal()
				c.settle()
				if forgetful.id() == id || forgetful.applied()[0] != "kept" {
					c.Errorf("same identity: %v; applied %v", forgetful.id() == id, forgetful.applied())
				}
			})
		})
	}
}

func TestOldLogFromBeforeTheGroupGrew(t *testing.T) {
	running(t, 1, func(c *cluster) {
		first := c.nodes[0]
		old := first.disk.Crash(nil)
		for range 2 {
			n := c.add(maps.Clone(first.peers))
			n.peers[n.name], n.join = n.addr, true
			n.start()
		}
		c.settle()
		first.commit(time.Second, "a")
		first.crash(nil)
		first.disk = old
		first.start()
		first.commit(5*time.Second, "b")
		c.settle()
	})
}

func TestOneOfTwoIsReplaced(t *testing.T) {
	running(t, 2, func(c *cluster) {
		for _, n := range c.nodes {
			n.commit(time.Second, n.name)
			n.crash(nil)
			n.disk = memdisk.New()
			n.start()
			c.settle()
		}
	})
}

func TestTwoEmptyDisksFoundNothing(t *testing.T) {
	running(t, 3, func(c *cluster) {
		c.blackout(nil)
		for _, n := range c.nodes[:2] {
			n.disk = memdisk.New()
			n.start()
		}
		if c.nodes[0].try(time.Minute, "a") == nil {
			c.Error("two empty machines founded a new group")
		}
	})
}

func TestLoneDamagedLogIsRefused(t *testing.T) {
	running(t, 1, func(c *cluster) {
		n := c.nodes[0]
		n.crash(nil)
		check(n.disk.Flip(testDir+"/log", 0.1))
		if err := n.open(); !errors.Is(err, errDamaged) {
			c.Errorf("got %v", err)
		}
	})
}

func TestJoinAndRemove(t *testing.T) {
	running(t, 3, func(c *cluster) {
		c.nodes[0].commit(atOnce, "a")
		_, followers := c.roles()
		added := c.add(map[string]string{followers[0].name: followers[0].addr})
		added.peers[added.name] = added.addr
		added.start()
		added.wantProblem("set join = true")
		added.crash(nil)
		added.join = true
		added.start()
		c.settle()

		leader, followers := c.roles()
		followers[0].crash(nil)
		time.Sleep(silence)
		if err := leader.group.Remove(c.Context(), "nobody"); err == nil {
			c.Error("removed a name that isn't there")
		}
		check(leader.group.Remove(c.Context(), leader.name))
		followers[1].commit(5*time.Second, "b")
		leader.wantProblem("retired")
		if err := followers[1].group.Remove(c.Context(), followers[2].name); err == nil {
			c.Error("removed a machine that the majority needed")
		}
		check(followers[1].group.Remove(c.Context(), followers[0].name))
		followers[0].start()
		followers[0].wantProblem("retired")
		if members := followers[1].group.Members(); len(members) != 2 {
			c.Errorf("members: %v", members)
		}
	})
}

func TestAddressChanges(t *testing.T) {
	running(t, 3, func(c *cluster) {
		n := c.nodes[1]
		n.crash(nil)
		n.addr, n.peers = "10.9.9.9:7000", maps.Clone(n.peers)
		n.peers[n.name] = n.addr
		n.start()
		n.commit(5*time.Second, "a")
		c.eventually(5*time.Second, "the address is recorded", func() bool { return c.nodes[0].group.Members()[1].Addr == n.addr })
	})
}

func TestSeparateGroupsNeverMix(t *testing.T) {
	inBubble(t, 3, func(c *cluster) {
		c.startAll()
		c.settle()
		first := c.nodes[2].group.Incarnation()
		c.blackout(nil)
		foreign := c.nodes[2].disk
		for _, n := range c.nodes {
			n.disk = memdisk.New()
		}
		c.startAll()
		c.settle()
		c.nodes[2].crash(nil)
		c.nodes[2].disk = foreign
		c.nodes[2].start()
		c.nodes[0].commit(5*time.Second, "a")
		c.nodes[2].wantProblem("founded separately")
		if g := c.nodes[2].group; g.Incarnation() != first || g.Ready() || c.nodes[0].group.Incarnation() == first {
			c.Error("the groups mixed")
		}
	})
}

func TestSilentConnectionIsRedialled(t *testing.T) {
	running(t, 2, func(c *cluster) {
		// Whatever is sent now takes an hour, and holds up all behind it.
		c.world.Set(c.nodes[0].addr, c.nodes[1].addr, memnet.Conditions{Delay: time.Hour})
		time.Sleep(2 * cardEvery)
		c.heal()
		c.nodes[0].commit(3*silence, "a")
	})
}

func TestQueueIsBounded(t *testing.T) {
	inBubble(t, 2, func(c *cluster) {
		n := c.nodes[0]
		n.start()
		big := make([]byte, MaxCommand+1)
		if n.group.Commit(c.Context(), big) == nil {
			c.Error("took a command over the limit")
		}
		n.group.Propose(big[:MaxCommand])
		if err := n.group.Commit(c.Context(), big[:MaxCommand]); !errors.Is(err, ErrBusy) {
			c.Errorf("got %v", err)
		}
	})
}
