package sched

import (
	"context"
	"sync/atomic"
	"time"
)

// Job is work that other work may come to wait for. It is safe for concurrent use.
type Job struct {
	within work
	raised atomic.Pointer[Need]
}

// NewJob makes one of all that is done under the context which it returns.
func NewJob(ctx context.Context) (context.Context, *Job) {
	w := workOf(ctx)
	w.job = &Job{within: w}
	return w.in(ctx), w.job
}

// Raise makes the rest of a job as urgent as some work that waits for it. Calls to other edges that are under way stay as they were.
func (j *Job) Raise(waiting context.Context) {
	now := time.Now()
	need := workOf(waiting).need(now)
	for isSet := false; !isSet; {
		old := j.raised.Load()
		if !need.isBefore(j.within.need(now)) || old != nil && !need.isBefore(*old) {
			return
		}
		isSet = j.raised.CompareAndSwap(old, &need)
	}
	if s := j.within.scheduler; s != nil {
		s.step((*queue).reorder)
	}
}
