# K69: alerts are late under several faults at once

**Found by** sweeps of the simulation. Release 0.2.0 fails these seeds too.

| Seed | Late by | Cause | Fix |
|---|---|---|---|
| 4007122 | 0.4 s | After a stall, a task waited for its next push, and the gateway sent every 5 s | A stall's end has the tasks fetch |
| 6000827 | 1.9 s | An edge that was alone needed the gateway's last 15 s, to see that an earlier episode had ended. Its refill waited half a second after each answer for a second disk that it did not have | It waits only if it has one |
| 6001156, 6001562 | 0.2 and 1.1 s | That of [K68](K68.md) | See there |
| 7000201 | 12 s | An edge was retired, and another froze 0.2 s later, before the census had made new copies. The alert's 80 s of look-back were on those two, and it came as soon as the frozen one woke | None |

**A wrong guess.** That 6000827 came of its slow disks. Its channels were on time.

**Left.** Seed 7000201. No edge in reach had the samples. Only a `fleet retire` that copied them before it took the edge out would help, and that was not built. Seed 31001359 is 9 s late after a lost disk, a full one and a minute of freezes at once. It was not diagnosed.

**Tests.** The first two seeds are in `once_failed.txt`, and failed without their fixes. `TestKnownAnEdgeFreezesJustAfterAnotherIsRetired` tells the story of the last, as an expected failure.

**Since tasks rest and work returns by shares,** `bench dips --small --seed 9101` had 12 and 81 late alerts in two runs, up to 6.8 s. It was clean once before both changes, and once with each off. The machine was busy, so this may be chance or a regression.
A later run of that seed, on five shared cores, had no late alert and no violation. Its slowest alert took 1.4 s at the farm, and its slowest storm picture 11.9 s.
