//go:build unix

package cputime

import (
	"syscall"
	"time"
)

// Used returns all of it, in the kernel too.
func Used() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // Its arguments are valid.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
