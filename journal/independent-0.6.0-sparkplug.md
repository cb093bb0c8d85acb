# An independent test of how Sparkplug nodes are followed

By somebody who wrote none of [that design](sparkplug-nodes.md). Most finds came from reading, or from about 1,000 drawn stories on the bench of `mqtt`.
Those had pools on up to three edges, delays of up to a minute, losses, resends, moves, rebirths with other aliases, and each setting of `--aliases`. Every value told whose it was, and the switch was held against its true history.

## Found, and fixed

Each test was seen to fail first. They are in `late_test.go` and `shelf_test.go`.

| What was seen | Cause | Fix |
|---|---|---|
| **Parked data beyond 262,144 messages was never read,** and health said that none waited. That is 7 hours at 10 a second | Each reload filled the book with what had been read. After a restart the oldest was not pinned | A book tallies what it has no room for, and reloads while it makes progress |
| A node that waited cost a book entry for each message, and a full book was reloaded every second | Nothing left the book | Beyond 4,096 entries, all but the last 75 s is only tallied |
| An NBIRTH that a later one had overtaken blinded the node, or gave its values to other sensors | Any NBIRTH replaced the last | It is set aside, on any edge, unless its `bdSeq` is later |
| Data that came over a minute late was read by a restart's new aliases | It was placed by its arrival, as after a clock's step | Its alias must also agree with the births around its timestamp |
| The same for data of the old session that had the next number | That number outweighed its timestamp | Not in a pool, or for a resend |
| A change that came after the next birth held until that birth, though a later one was lost | No doubt followed a message that was set aside | It holds for no time, unless nothing was missing |
| A switch kept its value across a lost change, if its device was born within 2 s | The device had ended before the gap was doubted | A DBIRTH doubts the gaps first |
| A switch kept its value across a change that waited and was refused | The gap had been filled, and its doubt taken back | The refusal has a doubt of its own |
| A record said that the farm had found nothing, of data that was parked | Its edge didn't know | A note has those times, and the words say so. The reason is still `source_silent` |

[wire-12](bugs/wire-12.md) has the new declaration, and [changed-checks.md](changed-checks.md) the verdict on the tests. Two seeds were traced: in [78000001](bugs/seed-78000001.md) the check is wrong, and 78000073 is [seed-74000408](bugs/seed-74000408.md).

## Nothing found

Of the seeds 78,000,200 to 78,000,349, 149 passed, and [78000289](bugs/seed-78000289.md) was only late.

On real processes, with 20 messages a second, so that the numbers wrap every 13 s:

| Story | Result |
|---|---|
| A pool of six on three or five edges, with five kills, freezes or lost quorums, and rebirths in the backlog | Two runs: none of 7,692 lost or doubled, and each alert once |
| The same through a Mosquitto bridge | Two runs: none of 6,731 |
| A node that can't be asked, with a gap, a move and a restart of everything. Then two of five edges retired, and a birth | None of 910 lost, and all four alerts |
| The same with no birth, and `--aliases fixed` | None of 910, and all four |
| The same on 0.5.0, upgraded at the restart | Alerts went on after the upgrade. None of 1,060 lost, with those that 0.5.0 had parked |

## Decoding

`BenchmarkDecodeSparkplug/by-sensor/1000` took 136 to 139 ns a sample in 0.5.0, and 168 to 182 before the one change made here, on a busy machine. About 5% was the catalogue's values that mean none.
Two calls for each metric were plain waste, and are gone. Their gain was within that machine's noise.

## Not tried, or left

The bound and the three wrong answers have [since been dealt with](sparkplug-births.md).

- The disks' budgets with parked data, a whole day's wait, and memory on real processes with a large backlog. The limit of 262,144 was tested by lowering it to 128.
- When a birth comes, a node's backlog is still loaded whole, and no bound holds for all nodes together.
- Two births with other aliases within 20 ms can fill each other's gaps. One story had that, and two values went to the wrong sensor.
- Messages that are lost just before an NBIRTH leave no gap in the numbers, so a switch keeps its value until that birth. One story had that.
- On one connection with no resend, the first message ever to be overtaken passes for the new session's if it has just the next number.
- With `--aliases fixed`, a switch's last change in a backlog that had waited after a move holds for no time.
