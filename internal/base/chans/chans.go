// Package chans has the ways in which windsnap's loops wait and are woken.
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

// UntilNext returns the time until the clock is next at a multiple of d.
func UntilNext(d time.Duration) time.Duration { return d - time.Duration(time.Now().UnixNano())%d }

// Every returns a channel that is signalled whenever the clock is at a multiple of d, until
// ctx ends. Like a ticker, it drops what its reader is too slow for. Waking up costs an edge
// more than most of its loops do, and this way they all wake together.
func Every(ctx context.Context, d time.Duration) <-chan struct{} {
	c := make(chan struct{}, 1)
	var tick func()
	tick = func() {
		if ctx.Err() == nil {
			wait := UntilNext(d)
			if wait < d/10 { // The clock is a little behind the timer, and this is that multiple.
				wait += d
			}
			time.AfterFunc(wait, tick)
			Signal(c)
		}
	}
	time.AfterFunc(UntilNext(d), tick)
	return c
}

// Drain takes back a signal that is waiting on a channel, if any.
func Drain(c <-chan struct{}) {
	select {
	case <-c:
	default:
	}
}

// Meanwhile returns what slow does. Until then it calls other at each interval, on the caller's goroutine.
func Meanwhile(slow func() error, interval time.Duration, other func()) error {
	done := make(chan error, 1)
	go func() { done <- slow() }()
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case err := <-done:
			return err
		case <-ticker.C:
			other()
		}
	}
}
