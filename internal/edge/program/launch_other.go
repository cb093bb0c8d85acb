//go:build !linux

package program

import "syscall"

// Packages are only for Linux.

func endWithParent() *syscall.SysProcAttr { return nil }

func isAnothers(string) bool { return false }
