package sched

import (
	"container/heap"
	"context"
)

// Turns bound how much computes at once, but not how much has begun: a read that waits for a disk or another edge has no turn,
// and keeps what it has read. So a read also needs room. Those that wait for it go in the order of turns.

// RoomPerCore is how many bytes one class's reads may hold at once, for each processor. No class waits for another's.
const RoomPerCore = 64 << 20

// rooms decides whose read may begin.
type rooms struct {
	size    int
	taken   [Classes]int
	waiting [Classes]line
}

// next returns one that has its room from now on, or nil. One that is larger than all of that goes alone.
func (r *rooms) next() *Turn {
	for class := range Classes {
		if line := &r.waiting[class]; len(*line) > 0 && (r.taken[class] == 0 || r.taken[class]+(*line)[0].bytes <= r.size) {
			t := heap.Pop(line).(*Turn)
			r.taken[class] += t.bytes
			return t
		}
	}
	return nil
}

type roomKey struct{}

// Hold waits for room for some bytes, also if ctx has ended by then, and has it until leave is called.
// The context that it returns is for that goroutine, until then. It waits for no more room, since it might be waiting for itself.
func Hold(ctx context.Context, bytes int) (_ context.Context, leave func()) {
	t := newTurn(ctx)
	s := t.work.scheduler
	if s == nil || ctx.Value(roomKey{}) != nil {
		return ctx, func() {}
	}
	t.bytes = bytes
	t.awaitRoom()
	return context.WithValue(ctx, roomKey{}, t), t.leaveRoom
}

func (t *Turn) awaitRoom() {
	t.work.scheduler.step(func(q *queue) { q.joinLine(&q.rooms.waiting, t) })
	<-t.given
}

func (t *Turn) leaveRoom() {
	t.work.scheduler.step(func(q *queue) { q.rooms.taken[t.need.Class] -= t.bytes })
}

// Holds says how many bytes the work that has some room turns out to need. It never waits, but later work may.
func Holds(ctx context.Context, bytes int) {
	if t, hasRoom := ctx.Value(roomKey{}).(*Turn); hasRoom && bytes > t.bytes {
		t.work.scheduler.step(func(q *queue) {
			q.rooms.taken[t.need.Class] += bytes - t.bytes
			t.bytes = bytes
		})
	}
}

// Unheld gives up that room for a wait in which the work holds nothing, and then takes it again.
func Unheld(ctx context.Context, wait func()) {
	if t, hasRoom := ctx.Value(roomKey{}).(*Turn); hasRoom {
		t.leaveRoom()
		defer t.awaitRoom()
	}
	wait()
}
