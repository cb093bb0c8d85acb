package sched

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// reads has each of its reads hold its room for a second.
type reads struct {
	sync.WaitGroup
	mu    sync.Mutex
	began []string
}

func (r *reads) start(ctx context.Context, name string, bytes int, meanwhile ...func(context.Context)) {
	r.Go(func() {
		ctx, leave := Hold(ctx, bytes)
		defer leave()
		r.mu.Lock()
		r.began = append(r.began, name)
		r.mu.Unlock()
		for _, f := range meanwhile {
			f(ctx)
		}
		time.Sleep(time.Second)
	})
	synctest.Wait()
}

func (r *reads) want(t *testing.T, names ...string) {
	t.Helper()
	synctest.Wait()
	r.mu.Lock()
	defer r.mu.Unlock()
	if !slices.Equal(r.began, names) {
		t.Errorf("%v have begun, want %v", r.began, names)
	}
}

func withRoom(t *testing.T, play func(t *testing.T, due func(time.Duration) context.Context, r *reads)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, r := With(t.Context(), New(1, nil)), new(reads)
		play(t, func(in time.Duration) context.Context { return By(ctx, Past, time.Now().Add(in)) }, r)
		r.Wait()
	})
}

func TestReadsWaitForRoomInTheOrderOfTheirNeed(t *testing.T) {
	withRoom(t, func(t *testing.T, due func(time.Duration) context.Context, r *reads) {
		r.start(due(0), "huge", 10*RoomPerCore)
		r.start(due(time.Minute), "last", RoomPerCore)
		r.start(due(time.Second), "second", RoomPerCore)
		ctx, job := NewJob(due(time.Hour))
		r.start(ctx, "raised", RoomPerCore)
		job.Raise(due(0))
		r.start(As(ctx, Live), "live", RoomPerCore)
		r.want(t, "huge", "live")
		r.Wait()
		r.want(t, "huge", "live", "raised", "second", "last")
	})
}

func TestAReadThatProvesLargerKeepsLaterOnesWaiting(t *testing.T) {
	withRoom(t, func(t *testing.T, due func(time.Duration) context.Context, r *reads) {
		r.start(due(0), "first", 1, func(ctx context.Context) { Holds(ctx, RoomPerCore) })
		r.start(due(0), "next", 1)
		r.want(t, "first")
	})
}

func TestAReadWaitsForNoRoomThatIsItsOwnOrIsNotInUse(t *testing.T) {
	withRoom(t, func(t *testing.T, due func(time.Duration) context.Context, r *reads) {
		r.start(due(0), "first", RoomPerCore, func(ctx context.Context) {
			_, leave := Hold(ctx, RoomPerCore)
			leave()
			Unheld(ctx, func() { time.Sleep(time.Minute) })
		})
		r.start(due(0), "next", RoomPerCore)
		r.want(t, "first", "next")
	})
}
