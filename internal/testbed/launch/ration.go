package launch

import (
	"context"
	"time"

	"github.com/windsnap/windsnap/internal/base/chans"
)

const (
	// sliceEvery is how often a rationed process may run.
	sliceEvery = 50 * time.Millisecond
	// slicesOwed is the most slices that it misses for having run over one, so that it never looks dead.
	slicesOwed = 2
)

// Ration lets a node use only so many cores, until EndRation. It is frozen for the rest of each short slice of time.
func (c *Cluster) Ration(name string, cores float64) error {
	return c.withRunning(name, func(p *process) error {
		used, err := processorTime(p.cmd.Process.Pid)
		if err != nil {
			return err
		}
		if p.endRation != nil {
			p.endRation()
		}
		ctx, stop := context.WithCancel(c.ctx)
		done := make(chan struct{})
		p.endRation = func() { stop(); <-done }
		go func() {
			defer close(done)
			p.keepTo(ctx, &allowance{cores: cores, threads: c.Fleet.EdgeThreads(), used: used, at: time.Now()})
		}()
		return nil
	})
}

// EndRation lets a node run freely again.
func (c *Cluster) EndRation(name string) error {
	return c.withRunning(name, func(p *process) error {
		if p.endRation != nil {
			p.endRation()
		}
		return nil
	})
}

// keepTo returns when ctx or the process ends. Only a process that has ended can't be signalled.
func (p *process) keepTo(ctx context.Context, a *allowance) {
	defer func() { _ = freeze(p.cmd.Process, false) }()
	for ctx.Err() == nil {
		used, err := processorTime(p.cmd.Process.Pid)
		if err != nil {
			return
		}
		began := time.Now()
		run := a.nextSlice(began, used)
		if run > 0 {
			_ = freeze(p.cmd.Process, false)
			time.Sleep(run)
		}
		if run < sliceEvery {
			_ = freeze(p.cmd.Process, true)
			chans.Sleep(ctx, sliceEvery-time.Since(began))
		}
	}
}

// allowance is the processor time that a process has earned, and not yet used.
type allowance struct {
	cores   float64
	threads int
	credit  time.Duration
	// used is all that it had taken by some time.
	used time.Duration
	at   time.Time
}

// nextSlice returns for how long it may run now, if all its threads are busy.
func (a *allowance) nextSlice(now time.Time, used time.Duration) time.Duration {
	earned := func(in time.Duration) time.Duration { return time.Duration(a.cores * float64(in)) }
	a.credit += earned(now.Sub(a.at)) - (used - a.used)
	a.credit = min(max(a.credit, -slicesOwed*earned(sliceEvery)+1), time.Duration(a.threads)*sliceEvery)
	a.at, a.used = now, used
	return max(0, a.credit/time.Duration(a.threads))
}
