// Package chancy prints everything that Go leaves to chance.
package chancy

import (
	"context"
	cryptorand "crypto/rand"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"
	"weak"
)

// many is enough keys for a map to order them by their hashes.
const many = 40

// noise differs in each process. It moves addresses and real time, which must change nothing.
var noise = rand.New(rand.NewPCG(uint64(os.Getpid()), 0))

func TestChance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fmt.Println("random", rand.Uint64(), cryptorand.Text())
		fmt.Println("strings", walk(func(i int) string { return fmt.Sprint(i) }))
		fmt.Println("pointers", walk(func(i int) *int { return &i }))
		fmt.Println("channels", walk(func(int) chan int { return make(chan int) }))
		fmt.Println("interfaces", walk(func(i int) error { return fmt.Errorf("%d", i) }))
		fmt.Println("structs", walk(func(i int) struct{ in [1]any } { return struct{ in [1]any }{[1]any{&i}} }))
		fmt.Println("select", selects())
		fmt.Println("timers", finish(func() { time.Sleep(time.Second) }))
		fmt.Println("ties", ties())
		fmt.Println("collections", collections(t))
		fmt.Println("busy", finish(func() { compute(40 * time.Millisecond) }))

		var contended sync.Mutex
		fmt.Println("mutex", finish(func() {
			for range 5 {
				contended.Lock()
				runtime.Gosched()
				compute(100 * time.Microsecond)
				contended.Unlock()
			}
		}))

		parent, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		fmt.Println("contexts", finish(func() {
			child, cancel := context.WithCancel(parent)
			defer cancel()
			<-child.Done()
		}))
	})
}

func TestFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { t.Error("a violation", rand.Uint64()) })
}

// Each goroutine reads under a lock, and writes under it again. Only an interruption loses a count.
func TestGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		count := 0
		finish(func() {
			for range many {
				mu.Lock()
				seen := count
				mu.Unlock()
				mu.Lock()
				count = seen + 1
				mu.Unlock()
			}
		})
		if count != many*many {
			t.Error("a count was lost", count)
		}
	})
}

func TestSpin(*testing.T) {
	for {
		compute(time.Second)
	}
}

// walk returns the order in which a map gives its entries back.
func walk[K comparable](key func(int) K) (order []int) {
	entries := map[K]int{}
	for i := range many {
		entries[key(i)] = i
	}
	for k := range entries {
		order = append(order, entries[k])
	}
	return order
}

func selects() (picks []int) {
	ready := make(chan int)
	close(ready)
	for range many {
		select {
		case <-ready:
			picks = append(picks, 0)
		case <-ready:
			picks = append(picks, 1)
		}
	}
	return picks
}

// ties returns which of two timers wins each select, when both are due together.
func ties() (picks []int) {
	for range many {
		var timers [2]*time.Timer
		for _, i := range noise.Perm(2) {
			timers[i] = time.NewTimer(time.Second)
		}
		select {
		case <-timers[0].C:
			picks = append(picks, 0)
		case <-timers[1].C:
			picks = append(picks, 1)
		}
	}
	return picks
}

var garbage []byte

// collections makes uneven garbage, so that the collector runs at other steps in each process.
// At each it returns all that could show the collector's work.
func collections(t *testing.T) (seen []any) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	pool, weakly, finalized := sync.Pool{}, weak.Make(new([4]int)), false
	pool.Put(new(int))
	runtime.SetFinalizer(new([4]int), func(*[4]int) { finalized = true })
	runtime.AddCleanup(new([4]int), func(done *bool) { *done = true }, &finalized)
	for range many {
		garbage = make([]byte, 30<<20+noise.IntN(100<<20))
		pointers := walk(func(i int) *[4]int { return &[4]int{i} })
		timers := finish(func() { time.Sleep(time.Second) })
		seen = append(seen, pointers[0], timers[0], weakly.Value() != nil, finalized)
	}
	runtime.ReadMemStats(&after)
	if after.NumGC < before.NumGC+2 || pool.Get() == nil {
		t.Error("the collector hardly ran, or it emptied a pool")
	}
	return seen
}

// finish returns the order in which goroutines get through some work.
func finish(work func()) (order []int) {
	var mu sync.Mutex
	var all sync.WaitGroup
	for i := range many {
		all.Go(func() {
			work()
			mu.Lock()
			defer mu.Unlock()
			order = append(order, i)
		})
	}
	all.Wait()
	return order
}

// compute takes real time, up to roughly most.
func compute(most time.Duration) {
	const eachSum = 100 * time.Nanosecond
	var sum [32]byte
	for range noise.Int64N(int64(most / eachSum)) {
		sum = sha256.Sum256(sum[:])
	}
}
