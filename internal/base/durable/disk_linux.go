//go:build !race

package durable

import (
	"runtime"
	"syscall"
	_ "unsafe" // For linkname.
)

// Go has undertaken to keep these two as they are: go.dev/issue/67401.

//go:linkname giveUpProcessor runtime.entersyscallblock
func giveUpProcessor()

//go:linkname awaitProcessor runtime.exitsyscall
func awaitProcessor()

func (f diskFile) SyncData() error {
	defer runtime.KeepAlive(f.File)
	if errno := blockingCall(syscall.SYS_FDATASYNC, f.Fd()); errno != 0 {
		return errno
	}
	return nil
}

// blockingCall may not grow its stack while it has no processor.
//
//go:nosplit
func blockingCall(call, argument uintptr) syscall.Errno {
	giveUpProcessor()
	_, _, errno := syscall.RawSyscall6(call, argument, 0, 0, 0, 0, 0)
	awaitProcessor()
	return errno
}
