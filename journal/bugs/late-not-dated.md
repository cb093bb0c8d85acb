# late-not-dated: after starvation, a record is `not_dated` long after its slow clock is live

**Found by** seed 86400016 with `-order 1`, and later `-order 6`, and seed 74600319 with `-order 8`. They failed the same check, for different causes. Both were traced by printing each wait that the ledger was told of.

## The farm's: a wait was held against a slow clock's stamps

In 86400016 a gateway's clock is 60 s slow, and the farm is starved until 61 s. A revision that is saved at 138 s is `not_dated`.

A wait that no watch has any longer [ends](seed-74600319.md) once its source is 15 s beyond the wait's last arrival. That compared an arrival with stamps, so it lasted longer by as much as the clock was slow: 77 s here, and up to 10 minutes. Its test had a clock of only 8 s slow.

**Fix.** A source has also got as far as its last arrival, if its watch has no doubt and that came with its usual delay (`LiveThrough` in `dating/watch.go`). That ends a left-over wait with no backlog too.

**Not chosen:** to go by any arrival. A watch that begins in the middle of a backlog may have no doubt of it, and the wait would end before the backlog did.

**Test.** `TestALeftOverBacklogKeepsRecordsPartialOnlyUntilItsSourceIsLive` failed with clocks of 60 s and 500 s slow.

## The check's: a starved farm makes a backlog by itself

In 74600319 the gateway sent on time, but starved edges took its messages in about 13 s after their stamps. The farm can't tell that from a backlog, and its wait ended 10 s after they were on time again. So `not_dated` was true.

The check knew a periodic sample's sending, but not its arrival. It now asks the logs for that, where the acknowledgement came over 10 s after the stamp: see [changed-checks.md](../changed-checks.md#samples-that-lay-unread).

## Not shown

The 45 first records of [run 6](../fleet.md) were faulted by the scenarios' own checker, and were not traced. Nothing shows that they had either cause.
