# seed-978437100: near a long backlog's end, a gap changes to `not_arrived`

**Found by** a sweep of the simulation: seeds 978437100 and 978437007. The first was traced, and also fails before that day's fixes.

**How it shows.** Behind a Sparkplug bridge, with syncs of 200 ms, a backlog of 70 s that comes newest first takes over five minutes. A record lists a span that the gateway still has as `source_silent`.
At 390 s the farm holds the turbine's pieces for their dates again, and says `not_arrived`, though nothing of that span has come. That makes a needless revision. The last record is right.

**Cause.** A held piece says `not_arrived` of all that the source had not sent before the doubt. A hold lasts two minutes at most, and two minutes after its end the same doubt could begin another (`hold` in `series/watch.go`).
That was meant for a sensor that has one gap after another. During the second hold, samples that were logged did not cross the link for 90 s.

**Fix.** A doubt that has had all its time gets no more, while it still reaches back to before that hold.
A first try went by the arrivals that were settled. In the second seed, live messages between those of the backlog settle them.

**Test.** `TestOneBacklogHoldsSnapshotsOnlyOnce`. Seed 978437007 passes.

**Two faults of the check,** in the first seed.

- It called a switch's `connection_lost` of 1 ms groundless. That ran from a bridged node's last message to its rebirth, as the manual says it does. The check now knows of those births.
- The story ends 5.5 minutes after the last fault, though the backlog takes most of that. In one order, a revision that was waiting out its doubled pause came 2 s too late, and the seed failed as `lost`. Played on, that record was right. The limit was left alone, so the seed is not among those that CI plays.

**What is left.** An independent reader saw the first seed fail with `-order 2` at 7b5fac08. Revision 3 calls 1.3 s `not_dated`, though no stamps had gone back from there. That was not traced, and is the expected failure.
