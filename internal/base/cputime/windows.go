//go:build windows

package cputime

import (
	"syscall"
	"time"
)

// Used returns all of it, in the kernel too.
func Used() time.Duration {
	const thisProcess = ^syscall.Handle(0)
	var began, ended, kernel, user syscall.Filetime
	_ = syscall.GetProcessTimes(thisProcess, &began, &ended, &kernel, &user) // Its arguments are valid.
	return length(kernel) + length(user)
}

func length(t syscall.Filetime) time.Duration {
	return 100 * (time.Duration(t.HighDateTime)<<32 | time.Duration(t.LowDateTime))
}
