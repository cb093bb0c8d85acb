# K69: alerts are late under several faults at once

**Found by** sweeps of the simulation. Release 0.2.0 fails these seeds too.

| Seed | Late by | Cause | Fix |
|---|---|---|---|
| 4007122 | 0.4 s | After a stall, a task waited for its next push, and the gateway sent every 5 s | A stall's end has the tasks fetch |
| 6000827 | 1.9 s | An edge that was alone needed the gateway's last 15 s, to see that an earlier episode had ended. Its refill waited half a second after each answer for a second disk that it did not have | It waits only if it has one |
| 6001156, 6001562 | 0.2 and 1.1 s | That of [K68](K68.md) | See there |
| 7000201 | 12 s | An edge was retired, and another froze 0.2 s later, before the census had made new copies. The alert's 80 s of look-back were on those two, and it came as soon as the frozen one woke | An edge hands its samples over before it leaves |

**A wrong guess.** That 6000827 came of its slow disks. Its channels were on time.

**A rule's look-back.** An independent test under stress found that failover grew with it: critical alerts with no hold took up to 3 s, beside tests of 30 to 60 minutes. A new owner read all of that before it judged anything.
It now starts with what its brief tests need, and a review of the rest takes its place. Its alerts are provisional meanwhile.
A rule that tests codes or silence, has an active alert, or has a long step such as an hour's mean still reads it all first: with less, it could raise a false alert, or has no value to test.

**Tests.** The first two seeds are in `once_failed.txt`, and failed without their fixes. The others are `TestAnEdgeFreezesJustAfterAnotherIsRetired` and `TestAfterAFailoverAPlainLimitDoesNotWaitForItsRulesLongTest`.
