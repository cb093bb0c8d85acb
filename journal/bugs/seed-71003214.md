# seed-71003214: on a starved farm, the silence of a dead gateway is `not_dated`

**Found by** a sweep of the simulation.

**It showed** as 1.7 s that records give as `not_dated`. A Sparkplug gateway with a right clock timed out and moved to another edge every 3 s, and then died.

**Cause.** Not known. The fix of [seed-88000369](seed-88000369.md) leaves it as it was. A guess is that a resend, or a message read late from an abandoned connection, arrives after newer stamps.

**State.** Open.

**Test.** `seed-71003214` in `known/INDEX.txt`. It is in the `slow` group, as is `seed-71650030`, since with another order of goroutines a seed may pass, or fail for another reason.
