package archive

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/windsnap/windsnap/internal/base/chans"
	"github.com/windsnap/windsnap/internal/sample"
	"github.com/windsnap/windsnap/internal/testbed/memdisk"
)

var (
	firstSeed = flag.Uint64("first", 1, "the first seed of TestFaults")
	seeds     = flag.Uint64("seeds", 8, "how many seeds TestFaults runs")
)

// TestFaults writes, deletes and reads on every machine under random faults. A seed
// fixes the faults, but not goroutine order: repeat a failing one with -count.
func TestFaults(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			running(t, []int{1, 3, 3, 3, 3}[seed%5], func(c *cluster) { storm(c, rand.New(rand.NewPCG(seed, 0))) })
		})
	}
}

// writer owns one turbine. Each batch adds a piece and raises a count by compare-and-set,
// and every tenth deletes old pieces. So the count says exactly which pieces must exist.
type writer struct {
	c       *cluster
	turbine int
	acked   int // The count is this or, after an unknown outcome, one more.
}

func oldest(count int) int { return max(0, count/10*10-25) }

func (w *writer) key() []byte { return []byte{byte(w.turbine)} }

func (w *writer) step(ctx context.Context, a *Archive) {
	b := &Batch{
		If:     []Condition{{Key: w.key(), Value: fmt.Append(nil, w.acked), Absent: w.acked == 0}},
		Set:    []Pair{{Key: w.key(), Value: fmt.Append(nil, w.acked+1)}},
		Drop:   []Drop{{Farm: 1, Group: sample.Group{Turbine: w.turbine}, Span: seconds(0, oldest(w.acked+1))}},
		Pieces: []FarmPiece{piece(w.turbine, w.acked)},
	}
	// A conflict must mean that an earlier try went through. If not, check sees it.
	if _, err := a.Write(ctx, b); (err == nil || errors.Is(err, ErrConflict)) && w.alive(a) {
		w.acked++
	}
}

func (w *writer) alive(a *Archive) bool {
	return slices.ContainsFunc(w.c.nodes, func(n *node) bool { return n.live.Load() == a })
}

// check returns an error if the machine doesn't answer, and fails the test if it answers wrongly.
func (w *writer) check(ctx context.Context, a *Archive) error {
	if err := a.Barrier(ctx); err != nil {
		return err
	}
	before, _, err := a.Get(w.key())
	if err != nil {
		return err
	}
	count, _ := strconv.Atoi(string(before))
	if count != w.acked && count != w.acked+1 && w.alive(a) {
		w.c.Errorf("%s has count %d for turbine %d, and %d was acknowledged", a.cfg.Name, count, w.turbine, w.acked)
	}
	wrong := holds(ctx, a, w.turbine, oldest(count), count)
	after, _, err := a.Get(w.key())
	if errors.Is(wrong, errWrong) && err == nil && string(after) == string(before) && w.alive(a) {
		w.c.Error(wrong)
	}
	return wrong
}

func (w *writer) run(ctx context.Context) {
	for chans.Sleep(ctx, time.Duration(rand.IntN(300))*time.Millisecond) {
		if a := w.c.nodes[rand.IntN(len(w.c.nodes))].live.Load(); a != nil {
			ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
			if w.step(ctx, a); rand.IntN(8) == 0 {
				_ = w.check(ctx, a)
			}
			cancel()
		}
	}
}

func storm(c *cluster, rng *rand.Rand) {
	ctx, stop := context.WithCancel(c.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop()
	var writers []*writer
	for turbine := range 3 {
		w := &writer{c: c, turbine: turbine}
		writers = append(writers, w)
		clients.Go(func() { w.run(ctx) })
	}
	old := map[*node]*memdisk.Disk{}
	for range 20 {
		time.Sleep(time.Duration(rng.ExpFloat64() * float64(time.Second)))
		n, other := c.nodes[rng.IntN(len(c.nodes))], c.nodes[rng.IntN(len(c.nodes))]
		fault := rng.IntN(16)
		c.Logf("%v: fault %d on %s", time.Now().Format("04:05.000"), fault, n.name)
		switch fault {
		case 0, 1:
			n.crash(rng)
		case 2:
			c.blackout(rng)
			c.startAll()
		case 3:
			c.world.Partition([]string{n.addr}, []string{other.addr})
		case 4:
			c.world.Cut(n.addr, other.addr)
		case 5:
			n.host.Pause(true)
		case 6:
			n.disk.Slow([]time.Duration{20 * time.Millisecond, 500 * time.Millisecond, time.Hour}[rng.IntN(3)])
		case 7:
			n.disk.SetFree([]int64{0, 100 << 20, 300 << 20}[rng.IntN(3)])
		case 8:
			old[n] = n.disk.Crash(nil)
		case 9, 10, 11, 12:
			c.heal()
		default:
			if len(c.nodes) > 1 {
				c.loseDisk(n, old[n], rng)
				delete(old, n)
			}
		}
	}
	// Straight after the last acknowledgement all lose power, and one never returns.
	c.heal()
	c.settle()
	time.Sleep(time.Duration(rng.IntN(1000)) * time.Millisecond)
	c.blackout(rng)
	stop()
	clients.Wait()
	if len(c.nodes) > 1 {
		c.nodes[rng.IntN(len(c.nodes))].destroy()
	}
	c.startAll()
	c.settle()
	for _, n := range c.nodes {
		for _, w := range writers {
			c.must(w.check(c.Context(), n.Archive))
		}
	}
}

func (c *cluster) heal() {
	c.world.Heal()
	for _, n := range c.nodes {
		n.host.Pause(false)
		n.disk.Slow(time.Millisecond)
		n.disk.SetFree(memdisk.Capacity)
	}
	c.startAll()
}

// loseDisk empties, rewinds or damages one disk of a sound group: the limit of what is promised.
func (c *cluster) loseDisk(n *node, old *memdisk.Disk, rng *rand.Rand) {
	c.heal()
	c.settle()
	n.crash(rng)
	kind := []string{"", packSuffix, ".sst", "/log", "empty"}[rng.IntN(5)]
	paths, choice, where := n.files(kind), rng.Float64(), rng.Float64()
	switch {
	case old != nil:
		n.disk = old
	case len(paths) == 0:
		n.destroy()
	default:
		path := paths[int(choice*float64(len(paths)))]
		c.Logf("flip in %s: %v", path, n.disk.Flip(path, where))
	}
	c.startAll()
	time.Sleep(time.Second) // An old log is caught only by a member that saw the newer one.
	if old == nil && kind == ".sst" || kind == "" {
		// Damage to the index counts as this disk's loss until it has been found.
		c.eventually(time.Minute, "the index can be read", func() bool {
			return n.read(func(db *pebble.DB) error { return scan(db, Range{}, false, func(_, _ []byte) bool { return true }) }) == nil
		})
	}
}
