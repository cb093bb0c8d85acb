// Package allocs lets tests count work by the memory that it takes, which no machine's speed changes.
package allocs

import "runtime"

// Bytes returns how much the process allocates while f runs. Its test must not run in parallel.
func Bytes(f func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}
