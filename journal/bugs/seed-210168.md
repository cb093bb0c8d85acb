# seed-210168: an alert waits for a rest whose cause has passed

**Found by** the seeds that once failed. After a minute of starved paths, an alert came 3.5 s after their return, and was due in 3.

**Cause.** A task rests for four times what its reviews took, up to 15 s while late spans keep coming. These had only waited for the network.
Such a review did not count if an edge had come or gone meanwhile. Since slow peers get [more patience](../slow-machines.md), they stay in reach, and it counted.

| Option | Verdict |
|---|---|
| Less patience | It dropped healthy edges |
| Count no fetch while peers are slow | Not built. Overload makes them slow too, and that is when [rests save most](../one-pass.md) |
| **End the rest when the peers are prompt again** | Chosen. Nothing changes while a holdup lasts. In the failing order, the alert came 1.1 s sooner |

A holdup begins with a trip of 250 ms to any peer, and ends after three beats with none of 100 ms (`edge/presence/holdup.go`).

**Test.** `TestARestEndsWithTheHoldupThatMadeItLong`.
