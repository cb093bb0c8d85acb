// Package dating works out when a field gateway's samples were taken, from their stamps and their arrivals.
//
// MQTT and line protocol have no round trip by which to measure a clock. There is only a sample's lag, its arrival
// minus its stamp, which is the gateway's delay minus the clock's error. Two facts tell those apart: a clock's
// error changes by a step, which breaks its stamps, and only a source that is live keeps one lag for long. So:
//
//  1. Pieces whose stamps follow on are joined into chains (chain.go).
//  2. A live piece keeps its stamps, unless they lie after its arrival, before the end of what was live
//     earlier, or far back. Then it is placed by its arrival. Its chain goes with it (live.go, takeover.go, inorder.go, final.go).
//  3. Any other run borrows the offset of a live neighbour, if that leaves it room (borrow.go, unstack.go).
//  4. A change goes by the periodic samples whose clock it has shared (changes.go).
//  5. What another offset would fit as well is marked (unverified.go).
//
// Here a clock steps back 60 s in an outage. The backlog's second part leads up to live samples, and goes with them:
//
//	stamps    0..100    100..110   50..70     70..90
//	arrivals  0..100    130        130        130..150
//	offset    0         0          60         60
//
// The package does no I/O and reads no clock. Of the offsets that samples were given before, it reads only those that are
// settled, so the answer is the same whichever edge took a message, and whatever that one guessed.
//
// # How soon samples move
//
//   - After a step back, it takes under a second if one flush has the end of the first run, and
//     three times and 0.5 s of the second. The same goes for any periodic sample of a gateway that
//     is declared oldest-first or, for times that the farm has already, never-corrects. A change
//     goes at once if its heartbeats are declared oldest-first and are no retry.
//   - A source that is far behind takes 100 s to prove live if its gateway spends over a quarter of
//     its time waiting for the farm. If it has just stepped back, its samples move sooner.
//   - A clock that is put right in a pause as long as its error keeps an offset of 1 ms.
//   - Heartbeats that are steadily late count at their own times, as samples do. They count at
//     their arrival if they are over 10 minutes late, or their gateway's samples are on time or
//     have that offset.
//   - Samples stay where they are if nothing has shown their times within 10 minutes of their
//     arrival. A backlog that stalls has that time again when it goes on, up to three times.
//   - A fast clock's backlog that is too long for one look moves in steps, from its end back, once its offset has settled.
//   - An admin's offset moves nothing if the stamps prove a step back that it would undo.
package dating
