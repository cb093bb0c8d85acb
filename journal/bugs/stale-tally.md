# stale-tally: health counts a message as parked that has been read

**Found by** `TestWhatWaitsInMemoryIsBoundedForAllNodesTogether`, with a message each millisecond. It failed 28 of 137 runs on a busy computer. In each, all 1,808 samples were read, and one or two still counted as parked a minute later.

**Cause.** A book tallies on its shelf the slips for which it has no room, and read the logs again only after a birth, or when its own clerk had settled something. The tally then lasted until the next birth, or a day, and pinned the log. There were two other ways for a slip to be read.

- Another edge's clerk read it. A trace of the test showed that: its second edge had found the backlog in a sweep. Had that edge died half way, the rest would have waited too.
- It was held behind a gap, and the gap was filled. With no entry in the book, it was never marked as read.

**Fix.** Such a message is now marked. That, or news in the logs of a slip that is done with, makes the shelf stale, and a stale shelf is built again from the logs (`mqtt/book.go`).

| Other option | Why not |
|---|---|
| Read the logs again at once | A node with one dead device, and others that are often out of order, would have a day's marks read every second. So it is every 10 s at most |
| Drop the piles that a mark's `Through` has passed | That comes 75 s later, and not while anything older waits |
| Keep the shelf's ids | That is the memory which the shelf is there to save |

**Tests.** `TestAShelfEndsWhenAnotherEdgeHasReadIt` and `TestAShelfEndsWhenWhatWasHeldIsRead` failed without it. The first test is whole again, and passed 60 runs of 60 on a busy computer.
