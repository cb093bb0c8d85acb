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

The gate then makes that worse. Its round crosses Go's queues about eight times, behind that other work, and took 1 to 2 s, with the least helping of 256 kB.
Line protocol has one write under way, so it suffers most: its gateways waited 4 to 5 s, and left for an edge that was no better.

A write is already refused before it is parsed. In the first run, one edge's log told just once of a write that was let in and not finished.

## Tried

| Change | Result |
|---|---|
| Helpings of up to 1 s while backlogs grow ([the patch](../experiments/longer-helpings/gate.patch)) | In a model, 0.41 from 0.16. On real processes, nothing: rounds already took over 1 s. At three times an edge's capacity it let 3 s of work queue. **Taken out again** |
| Three engines side by side: without that, with it, and also with smaller least shares and fewer beats | 0.49, 0.57 and 0.57. They disturbed each other's calm minute, which raised their rations, so this shows little |
