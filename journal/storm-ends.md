# The ends of many windows

## The problem

A storm's slowest picture took 0.85 to 0.97 s, where a batch and a crossing take 0.4. One want has all 6,030 windows, so the first picture waited 0.3 s for the last. The last pieces then queued, and half of their bytes were envelopes.
In `peak-failure`, most slow pictures were those whose machine at headquarters (HQ) failed. No answer can tell of that in less than a round trip.

## Each change

`pictures_test.go` in `edge/uplink` times pictures over the real transport, in virtual time, with pieces of the test bed's sizes. It has no processor and no HQ, and counts until the last piece arrives.
Figures are the slowest picture in milliseconds, as the median of nine seeds: `go test ./internal/edge/uplink -run 'Pictures|LossOf' -v -picture-seeds 9`.

| A storm | Alone | Beside an upload |
|---|--:|--:|
| None of these, with a last piece of 1.1 s | 964 | 1,004 |
| Rounds alone | 924 | 977 |
| Pieces that end with their batches, alone | 536 | 542 |
| Both | 439 | 467 |
| Both, and bulk is held | 437 | 443 |

The first two rows are about 0.1 s worse than the old code, whose last piece had 0.7 s. The finer pieces add 2.4% to the messages' bytes, and rounds take back 1%.

| Twenty lone ends in 0.5 s, beside an upload | No fault | HQ's machine dies |
|---|--:|--:|
| Before | 472 | 811 |
| Bulk is held | 423 | 763 |
| Ends go both ways, alone | 702 | 676 |
| And bulk leaves room for each copy | 645 | 642 |
| Ends go both ways, and bulk is held | 460 | 460 |

So copies alone are worse than none, as an earlier trial had found: each connection paces itself to the whole link. They are limited to a 32nd of the bytes, so very small pictures gain little.

In the simulation, a machine that answers its farm and has lost its fellows cost pictures 5.4 s. Copies now go when it saves nothing, and they take 0.9 s.
A standby is asked at a window's end if its primary is late, where it waited 0.15 s. Those pictures take 0.30 to 0.41 s, from 0.45.
A deputy is now told of pieces that still wait for the link. That has a test, and its gain was not measured.

## On real processes

One run each, on six cores of a busy Xeon virtual machine. The later builds have all other changes of their time too. Only the rows that say so were checked.

| Run | Build | Median, p99, slowest picture, s | |
|---|---|---|---|
| `storm`, seed 9101 | Before, on a disk | 0.80, 0.95, 0.97 | 6.80 bits a sample. No violation |
| | After, with its folders in memory | 0.46, 0.48, 0.48 | 6.73 bits |
| Three storms 13 s apart | After, before bulk was held, on a disk | 0.58, 1.01, 1.03 | The slowest are of one storm, in which the edges and HQ each stalled for about 0.1 s, and records then took 0.25 s to write |
| `storm --as-site --turbines 36` | After, on cores that were shared | 0.80, 0.93, 0.94 | No violation. Pieces end with their batches there too. A sensor with its own times is known only at its next sample, which adds up to 0.1 s. The rest was not told from the load |
| `peak-failure --turbines 36`, seed 9103, shortened to two edges' and two HQ machines' faults | Before | 0.41, 0.87, 0.90 | 34 of 160 took over 0.6 s, 31 of those at HQ's faults |
| | After | 0.37, 0.71, 1.33 | 2 did, and none at HQ's faults |
| | After, with the estimate of the rate mended | 0.37, 0.70, 0.71 | |

The 1.33 s was a killed edge's own turbine. Its standby gave no copy, as it did for three others, and why is not known. The pull then waited 0.55 s for the edge to be dropped, 0.1 s for its retry, and 0.3 s for a cold feed.
A full-size `peak-failure` starved on eight cores, before and after, so it has not been measured.

No seed's farm is large enough for pieces that end with their batches. With `cut.Heavy` set to 1,500, 24 seeds passed. So did a story of 25 turbines at 100 Hz whose leader dies as the windows end, which needs 13 GB and was not kept.

## Floods and wide alerts

Nothing was changed for these.

- A `flood` of 30,000 on eight cores took 2.8 s to the farm's feed and 4.5 s to HQ's. In `hq`'s `BenchmarkFlood`, a change of an alert costs 11 µs that later batches wait for, so 60,000 take 0.65 s at best. Nearly half of that is inserting into the index. One entry for a run of alerts would need a new format.
- In virtual time, a picture of 16.8 MB arrives 6.6 s after its window. By arithmetic, that is about its bytes and their headers at the line rate, and the 0.6 s before it can begin. `wide` itself was not run.

## Options

| For | Option | Verdict |
|---|---|---|
| Where a piece ends | Learn each gateway's phase and period | The first trial. It needs a steady period, and fails when a gateway moves |
| | **Ask for a least span, and take what else has come** | Chosen. The least end is when the link will be free, so a slower link gets fewer pieces |
| Envelopes | Several pieces in today's message, compressed | Not built. A round has about ten pieces, and digests don't compress |
| | **Differences as varints, and one acknowledgement** | Chosen. A machine of 0.5.0 gets single pieces. If one piece of a round fails its digest, all are sent again |

## What failed

- The copies made the first connection take the link for up to a half slower, and an upload lost 5% of it. Times in which bulk is held no longer lower that estimate.
- Repairs after an eighth of a round trip, in place of a third, changed a storm's slowest picture by under 10 ms.
- Holding bulk for as long as HQ's machine is late gained 15 ms without the other changes, and nothing with them.
- A deputy that looks just when a briefing is late gained 40 ms in the simulation. On a starved farm it stood in 33 times, against 11, and the link's rate was then taken for a third of what it is. That run's p99 was 6.5 s, against 1.1. It had other changes too.
- Two of ten crowded runs of the small `blackout` had about 400 violations, all for 1 or 4 ms of one sensor that were listed as `farm_down`. Each piece notes its own part of a farm's stop, and HQ cut a sensor's silence at every note.
  A piece had ended just before that sensor's first sample, so the last part lacked nothing, and lay after the edges' start. HQ now joins the parts. That was taken for the whole cause, and two of the next six runs failed: [the check was wrong too](changed-checks.md#farm_down-just-after-the-edges-start).
