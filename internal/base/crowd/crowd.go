// Package crowd lets a goroutine stand behind all others in Go's queues, and tells it how many are there.
//
// runtime.Gosched can't do that: a processor looks at the network only when it has nothing else to run. So work that
// only yields keeps every message unread until the runtime's monitor looks, which is every 10 ms.
package crowd

import (
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
)

// behind counts the calls of Wait that are under way.
var behind atomic.Int64

// Wait returns when a processor has run out of work and looked at the network, or the monitor has.
// It gives how many goroutines are then running or ready to, apart from its callers.
func Wait() int {
	if others := count() - 1; others < runtime.GOMAXPROCS(0)-1 {
		return others // An idle processor is watching the network.
	}
	behind.Add(1)
	defer behind.Add(-1)
	awaitPoll()
	return count() - int(behind.Load())
}

// gauges saves an allocation for each turn that any work takes.
var gauges = sync.Pool{New: func() any {
	return &[2]metrics.Sample{{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"}}
}}

func count() int {
	both := gauges.Get().(*[2]metrics.Sample)
	defer gauges.Put(both)
	metrics.Read(both[:])
	return int(both[0].Value.Uint64() + both[1].Value.Uint64())
}
