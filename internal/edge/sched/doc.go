// Package sched shares an edge's processors among its work, by class and then by when each piece is due.
//
// The scheduler, the class and the time travel in a context, and the mesh's calls take the last two to other edges.
// So whatever some work waits for has that work's class. Where that was begun by another, a Job raises it.
//
//	ctx = sched.By(ctx, sched.Past, due)
//	stretch := fetch(ctx)                    // Waiting takes no turn.
//	sched.Do(ctx, func() { judge(stretch) }) // Computing does.
//
// Go has no priorities, so this is by consent. Take a turn before any lock that others need, and have long work Yield.
//
//   - A class has as many turns at once as there are processors, less those of higher classes. It never waits for a lower one's.
//   - Most of Control, Live and Intake takes no turns, and waits in Go's own queues. Past, Snapshots and Upkeep look at those
//     between slices, and go on only while a processor is left over.
//   - A backlog that is gaining on the clock has a processor reserved, also while it waits for a disk or another edge.
//     So has one that the farm is far behind with, however slowly it comes.
//   - Each of the lower three has a least share, which it gets whatever else waits.
//   - A turn that outlasts a few slices is probably waiting for a disk. It lapses, and another begins if a processor is free.
//
// A read also needs room, in bytes, until it has let go of what it has read (room.go).
//
// queue.go decides all that, and reads no clock. No order of work can change an answer.
package sched
