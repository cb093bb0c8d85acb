# The horizon

## The problem

Memory keeps 40 s and a window reaches 30 s back. A detector that is 45 s behind raises an alert for data that has gone. No faster marker helps, because
until the detector fires nobody knows that the data is wanted.

## Options

| Option | Cost | Verdict |
|---|---|---|
| Keep 15 minutes in memory | 1.3 GB an edge at the usual load, 6.5 GB at 100 Hz | Doesn't fit |
| Write everything to disk, always | 1.4 MB/s an edge for ever (45 TB a year), on the disk that the ledger syncs to | Wears out small disks for a rare event |
| Stop the sources when a stage is slow | Gateways can't be slowed, and one rule would delay all | Breaks promise 7 |
| **Waivers, and a hold on disk for what lagging detectors could ask for** | One ledger entry an edge a second | Chosen |

These are arithmetic. Only the last was built.

## What was chosen

Each edge commits, once a second, how far each of its tasks has come. The entry has the task's events first, so a waiver can't overtake an alert. Every edge
works out from those waivers and the rules' scopes which groups could still be asked for, and from when. A stall, a pause, a cut cable, a lost quorum and another
farm's dead link all just stop some waivers.

The same number does three jobs: it is where a task replays from after a failover, what its input must be kept from, and what its alerts could ask for.

The unit is the group (one kind on one turbine) and not the shard. The default scope wants `turbine state`, and its shard has 160 status bits beside it.

Data leaves the ring as raw runs, not compressed. A whole-farm cut writes about 86 MB on each edge and costs no encoding until the link has room.

## Decisions at the edges of it

**A dead turbine.** Its tasks' waivers stop for good, and with a rule that saves the whole farm, that would hold the whole farm for 15 minutes at a time, for ever.
Ignoring silent turbines would lose the pictures of alerts found in a gateway's two-minute replay. So a silent turbine holds other turbines' streams for 150 s, once,
and after that only its own, which are empty.

**A hold of zero.** At first sight that just makes snapshots partial. But a stalled task's own unread input ages out too, and then the alert itself is missed.
Unread input is not speculative, so it overflows into the outbox. The first version let it overflow inside the hold's accounts, and a farm with a budget of zero
reported 55 MB of hold.

**A full hold keeps the oldest data** and refuses the newest, since the lagging detector will ask for the oldest first.

## Measured

`slow-marker` at full size, with four stalls of 45 s: every snapshot complete, and at most 89 MB in all ten holds together. With the budget at zero: two true
partials. In `single`, `storm` and `ingest` the hold stayed at 0 bytes.
