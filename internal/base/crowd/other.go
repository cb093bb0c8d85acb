//go:build !linux

package crowd

import (
	"runtime"
	"time"
)

func awaitPoll() { runtime.Gosched() }

// Used is zero here, since only Linux is asked.
func Used() time.Duration { return 0 }
