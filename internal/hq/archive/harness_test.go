package archive

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/windsnap/windsnap/internal/net/trust"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/snapshot/records"
	"github.com/windsnap/windsnap/internal/testbed/memdisk"
	"github.com/windsnap/windsnap/internal/testbed/memnet"
)

const testDir = "/data/archive"

var errWrong = errors.New("wrong answer")

var always = sample.Span{From: -1, To: sample.Forever}

type cluster struct {
	*testing.T
	world *memnet.World
	peers map[string]string
	nodes []*node
}

type node struct {
	*Archive   // Nil while it is down. Other goroutines use live.
	c          *cluster
	name, addr string
	disk       *memdisk.Disk
	host       *memnet.Host
	live       atomic.Pointer[Archive]

	toldMu sync.Mutex
	told   []Applied
}

// running runs a test in a bubble, on machines that are ready. Their logs and packs are tiny.
func running(t *testing.T, machines int, test func(c *cluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &cluster{T: t, world: memnet.New(1), peers: map[string]string{}}
		for i := range machines {
			n := &node{c: c, name: fmt.Sprint("hq-", i), addr: fmt.Sprintf("10.0.0.%d:7000", i+1), disk: memdisk.New()}
			c.nodes, c.peers[n.name] = append(c.nodes, n), n.addr
		}
		defer c.blackout(nil)
		c.startAll()
		c.settle()
		test(c)
	})
}

func (c *cluster) must(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (n *node) open() (err error) {
	n.disk.Slow(0) // Open would wait for a stuck disk.
	n.host = n.c.world.Host(n.addr, trust.Identity{Role: trust.HQ, Name: n.name})
	n.Archive, err = Open(Config{
		Name: n.name, Peers: n.c.peers, Dir: testDir, FS: n.disk, Net: n.host, logBytes: 16 << 10, packBytes: 8 << 10,
		Log: slog.New(slog.NewTextHandler(n.c.Output(), nil)).With("node", n.name),
		OnApply: func(a Applied) {
			n.toldMu.Lock()
			defer n.toldMu.Unlock()
			n.told = append(n.told, a)
		},
	})
	n.live.Store(n.Archive)
	return err
}

func (c *cluster) startAll() {
	c.Helper()
	for _, n := range c.nodes {
		if n.Archive == nil {
			c.must(n.open())
		}
	}
}

// cut takes the node's power. The function that it returns clears the remains away.
func (n *node) cut(rng *rand.Rand) func() {
	a, old := n.Archive, n.disk
	if a == nil {
		return func() {}
	}
	n.live.Store(nil)
	n.host.PowerOff()
	n.Archive, n.disk = nil, old.Crash(rng)
	return func() {
		old.Slow(0)
		a.Close()
	}
}

func (n *node) crash(rng *rand.Rand) { n.cut(rng)() }

func (n *node) destroy() {
	n.crash(nil)
	n.disk = memdisk.New()
}

func (c *cluster) blackout(rng *rand.Rand) {
	for _, n := range c.nodes {
		defer n.cut(rng)()
	}
}

func (c *cluster) eventually(within time.Duration, what string, holds func() bool) {
	c.Helper()
	for start := time.Now(); !holds(); time.Sleep(50*time.Millisecond + time.Since(start)/10) {
		if time.Since(start) > within {
			for _, n := range c.nodes {
				if n.Archive != nil {
					c.Logf("%s: ready %v, leader %q, %v, %+v", n.name, n.Ready(), n.Leader(), n.Members(), n.Status())
				}
			}
			c.Fatalf("not within %v: %s", within, what)
		}
	}
}

// sound reports whether the machine votes, and its own disk has every byte of every pack.
func (n *node) sound() bool {
	ctx, cancel := context.WithTimeout(n.c.Context(), time.Second)
	defer cancel()
	if n.Barrier(ctx) != nil || len(n.Members()) != len(n.c.nodes) {
		return false
	}
	for _, m := range n.Members() {
		if !m.Voter {
			return false
		}
	}
	rows, err := (&caretaker{Archive: n.Archive}).rows()
	for id, row := range rows {
		whole := place{Pack: id, Size: row.Size}
		if _, bad := sift(n.packs.read(whole), whole); len(bad) > 0 {
			return false
		}
	}
	return err == nil
}

func (c *cluster) settle() {
	c.Helper()
	c.eventually(2*time.Hour, "every machine has everything", func() bool {
		return !slices.ContainsFunc(c.nodes, func(n *node) bool { return !n.sound() })
	})
	time.Sleep(200 * time.Millisecond) // For the last change of members to reach the disks.
}

func (n *node) files(suffix string) []string {
	paths, _ := n.disk.Files(testDir)
	return slices.DeleteFunc(paths, func(p string) bool { return !strings.HasSuffix(p, suffix) })
}

// piece makes the i-th second of a turbine's data.
func piece(turbine, i int) FarmPiece {
	rng := rand.New(rand.NewPCG(uint64(turbine), uint64(i)))
	data := make([]byte, 1+rng.IntN(1000))
	for i := range data {
		data[i] = byte(rng.Uint32())
	}
	return FarmPiece{Farm: 1, Piece: records.Piece{Group: sample.Group{Turbine: turbine}, Span: seconds(i, i+1), Data: data}}
}

func seconds(from, to int) sample.Span {
	return sample.Span{From: sample.Time(from) * sample.Second, To: sample.Time(to) * sample.Second}
}

func (n *node) try(b *Batch) error {
	ctx, cancel := context.WithTimeout(n.c.Context(), 10*time.Second)
	defer cancel()
	_, err := n.Write(ctx, b)
	return err
}

// fill writes seconds of turbine 1, each with the count so far.
func (n *node) fill(from, to int) {
	n.c.Helper()
	for i := from; i < to; i++ {
		n.c.must(n.try(&Batch{Pieces: []FarmPiece{piece(1, i)}, Set: []Pair{{Key: []byte("count"), Value: fmt.Append(nil, i+1)}}}))
	}
}

// has checks that the machine returns exactly those seconds of turbine 1.
func (n *node) has(from, to int) {
	n.c.Helper()
	ctx, cancel := context.WithTimeout(n.c.Context(), time.Minute)
	defer cancel()
	n.c.must(n.Barrier(ctx))
	count, _, err := n.Get([]byte("count"))
	n.c.must(err)
	if string(count) != fmt.Sprint(to) {
		n.c.Fatalf("%s has count %s, want %d", n.name, count, to)
	}
	n.c.must(holds(ctx, n.Archive, 1, from, to))
}

func holds(ctx context.Context, a *Archive, turbine, from, to int) error {
	got, err := a.Pieces(ctx, 1, sample.Group{Turbine: turbine}, always)
	if err != nil {
		return err
	}
	if len(got) != to-from {
		return fmt.Errorf("%w: %s has %d pieces of turbine %d, want %d to %d", errWrong, a.cfg.Name, len(got), turbine, from, to)
	}
	for i, p := range got {
		if !reflect.DeepEqual(p, piece(turbine, from+i).Piece) {
			return fmt.Errorf("%w: %s has changed piece %d of turbine %d", errWrong, a.cfg.Name, from+i, turbine)
		}
	}
	return nil
}

func (n *node) wantProblem(text string) {
	n.c.Helper()
	n.c.eventually(2*time.Hour, n.name+" reports "+text, func() bool {
		return strings.Contains(strings.Join(n.Status().Problems, "\n"), text)
	})
}

// Pieces returns a group's pieces that overlap a span, the oldest write first.
func (a *Archive) Pieces(ctx context.Context, farm int, g sample.Group, span sample.Span) ([]records.Piece, error) {
	heads, err := a.Heads(farm, g, span)
	if err != nil {
		return nil, err
	}
	pieces := make([]records.Piece, 0, len(heads))
	for _, h := range heads {
		if p, err := a.Load(ctx, h); err == nil {
			pieces = append(pieces, p)
		} else if !errors.Is(err, ErrDropped) {
			return nil, err
		}
	}
	return pieces, nil
}
