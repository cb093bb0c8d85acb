# K61: a storm of 60,000 alerts is seconds late

**Found by** `windsnap bench flood`.

**It showed** as a storm that took up to 16 s at the farm on 14 cores, with lone alerts beside it taking 7 s. Every alert was right.

**Cause.** Each edge applies every alert, one at a time, and its feed encodes each. That takes over 500 ms, after which tasks also announce their alerts as notices.
Every edge then saved those, and its feed showed each alert three times: raised, assigned and updated. After 2 s every edge could also commit them all again.

**Fix.** Over 100 notices at once wait while the ledger is applying what is committed, for up to 10 s, and those that it then has are dropped. No edge adopts notices meanwhile.
A lost quorum or a slow disk leaves nothing to apply, so their notices don't wait.

| Seed 9325, side by side on 16 cores each, one run | Before | After |
|---|---:|---:|
| The storm at the farm, median and slowest | 2.0 s, 2.9 s | 1.3 s, 1.7 s |
| The storm at HQ, slowest | 4.6 s | 3.8 s |
| The slowest lone alert at the farm | 3.7 s | 1.8 s |

The cores were idle 62% of the whole run.

**Cost.** A lone alert's notice can wait behind a storm's from the same edge.

**Test.** `TestOnlyAStormsNoticesWaitForTheLedgersBacklog` in `internal/edge` checks the wait. Virtual time has no processor, so only the scenario shows the lateness.

**Since then,** a storm is one record for each rule in the ledger's entries and on the link, and lone alerts overtake it there and in the feeds: see [floods](../floods-in-the-ledger.md).

**Left.** Each edge and headquarters still keep a record for each alert, so the storm's own last alerts are late.

On [separate machines](../fleet.md), three farms had storms of 6,030 at once. Of one farm's alerts, 1,395 then took 1.3 to 1.43 s to reach HQ. On 0.6.0 it was 256 alerts, and the cause was [the pace of HQ's store](../where-the-time-goes.md#what-stands-in-the-way-of-twice-the-limit).

## A profile

`flood`, shortened to 24 s, ran once at full size with the whole test bed on 12 cores. No answer was wrong. The storm took up to 2.4 s at the farm and 4.4 s to HQ, and a lone alert 1.4 and 2.5 s.
Detectors had found 99% of the storm within 0.4 s of its start, so the rest is the ledger, the feeds and HQ's store. These are the CPU-seconds of the 5 s around it:

| Ten edges | 24.1 | Headquarters | 14.5 |
|---|--:|---|--:|
| Applying the ledger's entries | 4.9 | The 500 readers' lists | 3.6 |
| The collector | 4.9 | The collector | 2.7 |
| Recording and compressing for snapshots | 4.2 | Making rows | 2.5 |
| Taking samples in | 1.8 | Applying them | 1.2 |
| Tasks | 1.2 | The feed | 0.5 |

That does not show the cores full of needed work: snapshots' share could wait, and 5 s is too coarse to say how much of it came before the last alert. Their pause is a fixed 2 s, which this storm outlasts. Nothing was changed.

The [scheduler's rests](count-3.md) came later, and `flood` has not been run with them.
