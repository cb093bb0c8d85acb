# Recovery before its redesign: `starved`, `slow-edge` and `long-backlog`

## Method

Edges and headquarters are 6faf387b's. The generators, link and checker are 11c9cb17's, through `--engine`.
The machine was an AMD EPYC virtual machine of 32 cores and 128 GiB that ran nothing else. Runs went side by side, each on its own cores and network:

    experiments/side-by-side/run ./windsnap out 5801 480 0-15:starved -- --engine OLD --overtime 60s
    experiments/side-by-side/run ./windsnap out 5801 880 0-9:long-backlog -- --engine OLD --overtime 35s

`starved` and `slow-edge` had 16 cores, for ten edges of two and the generator. `long-backlog` had 10. There are two or three runs of each, and only `starved`'s were checked.

## `starved`

| Seed | `edges_dropped` | `taken_share` | Caught up | Lone alerts p99, max | Lone pictures p99, max | Edge cores | MiB an edge | Violations |
|---|--:|--:|--:|---|---|--:|--:|---|
| 5801 | 0 | 0.96 | 17.7 s | 1.6, 9.6 s | 6.7, 17.7 s | 10.4 | 1,694 | 14, all late alerts |
| 5802 | 0 | 0.97 | 6.3 s | 1.3, 2.0 s | 5.4, 7.3 s | 10.1 | 1,047 | 0 |

The edges used 0.99 and 1.00 of their rations. **The expected cliff did not come.** This farm uses 10 cores, against 3.9 in `site`, which lacks the example rules and the close limits.
So 0.6 of that is probably still more than taking samples in needs. No profile was taken. A cheaper engine gets a smaller ration, and will find this scenario harder.
In seed 5801, a gateway was 13 s behind at worst, though 0.96 of the starved minute was taken: most of the harm came after the starving.

## `slow-edge`

| Seed | Gateways | Slowest lone alert | Slowest storm alert | Complete 60 s after the story | `edges_dropped` | Edge cores | MiB an edge |
|---|---|--:|--:|---|--:|--:|--:|
| 5802 | One connection | 34 s | 20 s | 430 of 6,546 alerts. Some lone pictures were not | 3 | 10.4 | 1,728 |
| 5801 | `--twin` | 112 s, of the 101 in 200 that were shown | 252 s | None of 5,997 | 2 | 14.0 | 3,071 |

Only two edges are slowed, so the first run dropped a healthy one. Both checks were stopped at the run's time limit, or failed there on a download.

**Sending to two edges overloads this engine by itself.** With `--twin` the 16 cores were full, and gateways fell 265 s behind.
On the small farm with no fault (`storm --as-site --twin --small`), the edges used 3.0 cores, where other small runs on that wiring use 0.6 to 0.9.
In a profile of that on a later commit, half of the time was in `series.Read`, mostly for reviews: the second copy seems to count as late input. That must end before `--twin` can help anything.

## `long-backlog`

These stopped 35 s after the story, which is about 120 s after the return.

| Seed | Caught up | Lone alerts shown, of 200 | `live` ones: count, median alert, median picture | Others shown | Edge MiB |
|---|---|--:|---|--:|--:|
| 5801 | Not in 122 s | 91 | 88, 0.11 s, 0.52 s | 3 | 2,734 |
| 5802 | Not in 120 s | 72 | 62, 0.11 s, 0.49 s | 10 | 2,315 |
| 5803 | Not in 125 s | 93 | 86, 0.11 s, 0.49 s | 7 | 2,203 |

"Not caught up" is read from `gateway_lag_max_s`, which was the whole time since the return. Over a hundred alerts of each run were a minute past their limit, and still not shown.
The slowest `live` alert and the checks' verdicts were lost, since the runs were ended at 15 minutes. Run it for longer to learn when this engine catches up.

## Choices in the scenarios

- **Rations.** Control groups need privileges. Busy loops on an edge's cores take a share that the kernel decides, and hit other edges on those cores. So the launcher reads each edge's processor clock, and freezes it for part of every 50 ms. That held within 6%.
- **Thirds.** The batch protocol can't send live data first. So ten turbines are never cut off, the field gateways of fifteen send live data first, and the remaining thirty gateways their oldest.
- **`long-backlog`'s 200 lone alerts** are spread over its twelve minutes. In `single`'s four, none would come during the catch-up.
- **`held` and `live`** have lone alerts only. A storm's picture may take minutes on the link, and would hide their times.
