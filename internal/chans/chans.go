// Package chans has the two ways in which windsnap's loops wait and are woken.
package chans

import (
	"context"
	"time"
)

// Signal wakes whoever waits on a channel with room for one, without blocking.
func Signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// Sleep waits for a time or until ctx ends, and reports whether ctx is still live.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
