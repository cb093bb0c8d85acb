# What a starved farm takes in

## Method

`starved` was cut down to show the cliff: 3 edges, 36 turbines on `site`'s wiring, no example rules, and 35 s with 0.6 of the processor time.
Each figure is one unchecked run of seed 6101, on six quiet cores of an AMD EPYC virtual machine. Gateways that leave a slow edge are part of it.

| Engine | Share taken | Caught up | Edges dropped | MB an edge |
|---|--:|--:|--:|--:|
| Before any work on recovery | 0.31 | 22 s | 0 | 1,702 |
| The scheduler, parked frontiers, and longer helpings | 0.31 | 28 s | 0 | 2,006 |
| Those without longer helpings, with one pass, and the gate shared by seconds | 0.39 | 18 s | 0 | 2,062 |

## The first cause

Thousandths of a core, over all three edges, in the last of those runs:

| Work | Calm | Starved |
|---|--:|--:|
| Parsing line protocol and MQTT, and holding offers | 527 | 128 |
| Resting tasks, moved on once a second | 59 | 63 |
| Pulls | 89 | 85 |
| The collector | 51 | 77 |
| Frontiers going on by the clock | 2 | 47 |
| Reviews | 0 | 48 |
| All, with the rest | 1,272 | 748 |

**Only intake shrinks.** What goes by the clock costs the same however little comes in, and being late adds to it. So the whole cut falls on intake, which got a quarter of its calm time from 0.6 of the whole.

The gate's rounds then take 1 to 2 s, with the least helping of 256 kB. That looked like the cause, and is not: a larger helping took in no more.
Line protocol has one write under way, so it suffers most: its gateways waited 4 to 5 s, and left for an edge that was no better.

A write is already refused before it is parsed. In the first run, one edge's log told just once of a write that was let in and not finished.

## Tried

| Change | Result |
|---|---|
| Helpings of up to 1 s while backlogs grow ([the patch](../experiments/longer-helpings/gate.patch)) | In a model, 0.41 from 0.16. On real processes, nothing: rounds already took over 1 s. At three times an edge's capacity it let 3 s of work queue. **Taken out again** |
| Three engines side by side: without that, with it, and also with smaller least shares and fewer beats | 0.49, 0.57 and 0.57. They disturbed each other's calm minute, which raised their rations, so this shows little |
| A least helping of 1 MB, and one beat a second for channels that are unread | 0.30, and the slowest alert 81 s from 53 |
| Those beats, and a connection is held once an answer is 0.7 s late, in place of 2 s | 0.37, and the slowest alert 28 s. It ran beside the last row, once. Not taken, since it would also hold live gateways whenever an edge fails. Worth another try |

## What is left

The goals of 0.5 and 6 s are missed. Intake needs about 800 of a calm farm's 1,272, so half of the input needs 400 of the 750 that are left. Work that goes by the clock, with the collector and the least shares, takes over 450.
To reach 0.5, that work must cost less, or go more slowly while the farm is behind. No gate or order can do it. Memory peaks in the catch-up, with the replies of reviews' fetches.

**Further down there is still a cliff.** With 15 turbines and 0.4, which is less than the work that goes by the clock, the farm took 0.06 and dropped two edges (seed 6207, four quiet cores).
It caught up 39 s after the cores came back, but 80 s after that return most pictures were still collecting, and 19 alerts were provisional. The engine from before was not run so.
Once slow edges were judged against their fellows, the same run changed no view, and still had only 8 of 49 pictures 66 s after the return.
Its largest cost then was looks at clocks, 0.5 to 0.7 of 2.3 to 3.1 cores, with no clock wrong. On busy cores, `checkWatches` took another 0.25, under the lanes' locks and in no turn.
