//go:build !linux

package crowd

import "runtime"

func awaitPoll() { runtime.Gosched() }
