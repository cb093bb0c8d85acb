package ledger

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/testbed/memdisk"
	"github.com/windsnap/windsnap/internal/testbed/memnet"
)

const testDir = "/data/ledger"

// cluster is a group in a bubble. It fails the test as soon as two members apply
// different commands in one place, or one command in two.
type cluster struct {
	*testing.T
	world         *memnet.World
	nodes         []*node
	slowSnapshots atomic.Bool

	mu      sync.Mutex
	history []string
	places  map[string]int
}

type node struct {
	c          *cluster
	name, addr string
	peers      map[string]string
	join       bool
	earlier    bool // It speaks as earlier releases do.
	disk       *memdisk.Disk
	host       *memnet.Host

	// Guarded by the cluster's mutex. Nil while the node is down.
	group *Group
	list  *list
}

// list is a Machine that keeps each command's first word.
type list struct {
	c    *cluster
	cmds []string
	dead bool // Its machine has lost power, so nobody sees what it does.
}

func (l *list) Apply(_ uint64, cmd []byte) {
	c := l.c
	c.mu.Lock()
	defer c.mu.Unlock()
	word, _, _ := strings.Cut(string(cmd), " ")
	at := len(l.cmds)
	l.cmds = append(l.cmds, strings.Clone(word))
	switch earlier, known := c.places[word]; {
	case l.dead:
	case known && earlier != at:
		c.Errorf("%s was applied at %d and at %d", word, earlier, at)
	case !known && at != len(c.history):
		c.Errorf("%s was applied at %d, in a history of %d", word, at, len(c.history))
	case !known:
		c.places[word], c.history = at, append(c.history, l.cmds[at])
	}
}

func (l *list) Snapshot() func() []byte {
	data := l.encode()
	return func() []byte {
		if l.c.slowSnapshots.Load() && len(data) > 0 { // A founder's is encoded under the lock.
			time.Sleep(20 * time.Millisecond) // Commands and faults come meanwhile.
		}
		return data
	}
}

func (l *list) encode() []byte {
	l.c.mu.Lock()
	defer l.c.mu.Unlock()
	return []byte(strings.Join(l.cmds, " "))
}

func (l *list) Restore(data []byte) error {
	l.c.mu.Lock()
	defer l.c.mu.Unlock()
	l.cmds = strings.Fields(string(data))
	if n := len(l.cmds); !l.dead && (n > len(l.c.history) || !slices.Equal(l.cmds, l.c.history[:n])) {
		l.c.Errorf("a snapshot of %d commands is not a start of the history", n)
	}
	return nil
}

// inBubble runs a test on founders that have not been started.
func inBubble(t *testing.T, founders int, test func(c *cluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &cluster{T: t, world: memnet.New(1), places: map[string]int{}}
		peers := map[string]string{}
		for range founders {
			n := c.add(peers)
			peers[n.name] = n.addr
		}
		defer func() {
			for _, n := range c.nodes {
				n.crash(nil)
			}
		}()
		test(c)
	})
}

// running runs a test on a settled group.
func running(t *testing.T, founders int, test func(c *cluster)) {
	inBubble(t, founders, func(c *cluster) {
		c.startAll()
		c.settle()
		test(c)
	})
}

func (c *cluster) add(peers map[string]string) *node {
	i := len(c.nodes)
	n := &node{c: c, name: fmt.Sprintf("edge-%02d", i), addr: fmt.Sprintf("10.0.0.%d:7000", i+1), peers: peers, disk: memdisk.New()}
	c.nodes = append(c.nodes, n)
	return n
}

func (c *cluster) startAll() {
	for _, n := range c.nodes {
		if n.group == nil {
			n.start()
		}
	}
}

func (n *node) open() error {
	n.disk.Slow(0) // Open would wait for a stuck disk.
	n.host = n.c.world.Host(n.addr, trust.Identity{Role: trust.Edge, Farm: 1, Name: n.name})
	machine := &list{c: n.c}
	level := slog.LevelInfo
	if *debug {
		level = slog.LevelDebug
	}
	g, err := Open(Config{
		Name: n.name, Peers: n.peers, Join: n.join, Dir: testDir, FS: n.disk, Net: n.host, Machine: machine, LogBytes: 8 << 10, Mixed: n.earlier,
		Log: slog.New(slog.NewTextHandler(n.c.Output(), &slog.HandlerOptions{Level: level})).With("node", n.name),
	})
	n.c.mu.Lock()
	defer n.c.mu.Unlock()
	n.group, n.list = g, machine
	return err
}

func (n *node) start() {
	n.c.Helper()
	if err := n.open(); err != nil {
		n.c.Fatalf("start %s: %v", n.name, err)
	}
}

// cut takes the node's power. The function that it returns clears the remains away.
func (n *node) cut(rng *rand.Rand) func() {
	g, old := n.group, n.disk
	if g == nil {
		return func() {}
	}
	n.c.mu.Lock()
	n.group, n.list.dead = nil, true
	n.c.mu.Unlock()
	n.host.PowerOff()
	n.disk = old.Crash(rng)
	return func() {
		old.Slow(0)
		g.Close()
	}
}

func (n *node) crash(rng *rand.Rand) { n.cut(rng)() }

func (c *cluster) blackout(rng *rand.Rand) {
	for _, n := range c.nodes {
		defer n.cut(rng)()
	}
}

func (n *node) id() uint64 {
	n.group.mu.Lock()
	defer n.group.mu.Unlock()
	return n.group.self.ID
}

func (n *node) applied() []string {
	n.c.mu.Lock()
	defer n.c.mu.Unlock()
	return slices.Clone(n.list.cmds)
}

func (n *node) try(within time.Duration, cmd string) error {
	ctx, cancel := context.WithTimeout(n.c.Context(), within)
	defer cancel()
	return n.group.Commit(ctx, []byte(cmd))
}

// commit fails the test unless the command is applied in time. Time is virtual.
func (n *node) commit(within time.Duration, cmd string) {
	n.c.Helper()
	if err := n.try(within, cmd); err != nil {
		n.c.Fatalf("%s did not commit %.20s within %v: %v (%s)", n.name, cmd, within, err, n.group.Problem())
	}
}

func (c *cluster) eventually(within time.Duration, what string, holds func() bool) {
	c.Helper()
	for start := time.Now(); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Since(start) > within {
			for _, n := range c.nodes {
				if g := n.group; g != nil {
					c.Logf("%s: ready %v, leader %q, %d applied, %v, %s", n.name, g.Ready(), g.Leader(), len(n.applied()), g.Members(), g.Problem())
				}
			}
			c.Fatalf("not within %v: %s", within, what)
		}
	}
}

// whole reports whether every node runs and is ready, and all see each other as voters.
func (c *cluster) whole() bool {
	for _, n := range c.nodes {
		if n.group == nil || !n.group.Ready() || n.group.Leader() == "" {
			return false
		}
	}
	for _, n := range c.nodes {
		n.group.mu.Lock()
		r, unsynced := n.group.roster.clone(), n.group.disk.sync || !n.group.disk.since.IsZero()
		n.group.mu.Unlock()
		if unsynced {
			return false
		}
		for _, other := range c.nodes {
			if s := r.byID(other.id()); s == nil || !s.Voter || len(r.Seats) != len(c.nodes) {
				return false
			}
		}
	}
	return true
}

// settle waits until the group is whole, and checks that each member has the whole history.
func (c *cluster) settle() {
	c.Helper()
	c.eventually(30*time.Second, "every member votes and has every command", func() bool {
		c.mu.Lock()
		behind := slices.ContainsFunc(c.nodes, func(n *node) bool { return n.group == nil || len(n.list.cmds) != len(c.history) })
		c.mu.Unlock()
		return !behind && c.whole()
	})
}

// roles returns the leader and the others.
func (c *cluster) roles() (leader *node, followers []*node) {
	for _, n := range c.nodes {
		if n.group != nil && n.group.Leader() == n.name {
			leader = n
		} else {
			followers = append(followers, n)
		}
	}
	return leader, followers
}

func addrs(nodes ...*node) (list []string) {
	for _, n := range nodes {
		list = append(list, n.addr)
	}
	return list
}
