package sched

import (
	"context"
	"time"
)

// Class is a sort of work. A smaller one is higher, and goes first.
type Class uint8

// The classes.
const (
	Control   Class = iota // Beats, and the ledger.
	Live                   // Live samples, their alerts, and windows' ends.
	Intake                 // Backlogs.
	Past                   // Reviews, catch-ups and dating that alerts wait for. So is work that names no class.
	Snapshots              // Recording, sealing and encoding.
	Upkeep                 // Trends, the census, scrubbing, and what is only done in advance.
	// Classes counts them.
	Classes
)

func (c Class) String() string {
	return [Classes]string{"control", "live", "intake", "past", "snapshots", "upkeep"}[c]
}

// Need is how urgent some work is.
type Need struct {
	Class Class
	// Due orders a class's work, and may be in the past. If it is zero, each turn is due when it is asked for.
	Due time.Time
}

func (n Need) at(now time.Time) Need {
	if n.Due.IsZero() {
		n.Due = now
	}
	return n
}

func (n Need) isBefore(other Need) bool {
	return n.Class < other.Class || n.Class == other.Class && n.Due.Before(other.Due)
}

// work is what a context carries.
type work struct {
	scheduler *Scheduler
	own       Need
	job       *Job
}

type workKey struct{}

func workOf(ctx context.Context) work {
	if w, ok := ctx.Value(workKey{}).(*work); ok {
		return *w
	}
	return work{own: Need{Class: Past}}
}

func (w work) in(ctx context.Context) context.Context { return context.WithValue(ctx, workKey{}, &w) }

// need is its own, or that of the most urgent work that waits for it.
func (w work) need(now time.Time) Need {
	need := w.own.at(now)
	for job := w.job; job != nil; job = job.within.job {
		if raised := job.raised.Load(); raised != nil && raised.isBefore(need) {
			need = *raised
		}
	}
	return need
}

// With has the work that is done under a context take its turns from a scheduler. Without one, nothing waits.
func With(ctx context.Context, s *Scheduler) context.Context {
	w := workOf(ctx)
	w.scheduler = s
	return w.in(ctx)
}

// As gives that work a class.
func As(ctx context.Context, class Class) context.Context { return By(ctx, class, time.Time{}) }

// By gives it a class, and a time. Work of many turns needs one, or else all such work is half done at once.
func By(ctx context.Context, class Class, due time.Time) context.Context {
	w := workOf(ctx)
	w.own = Need{class, due}
	return w.in(ctx)
}

// Like gives it the class and the time that other work has now.
func Like(ctx, other context.Context) context.Context {
	need := NeedOf(other)
	return By(ctx, need.Class, need.Due)
}

// NeedOf returns how urgent it is now. That always has a time.
func NeedOf(ctx context.Context) Need { return workOf(ctx).need(time.Now()) }
