# Release 0.6.0

## Figures

[docs/performance.md](../docs/performance.md) has the main ones. This has every run, with those that failed. All were on 32-core AMD EPYC virtual machines, at full size unless a row says otherwise.
"Wait" is how long a machine's cores together waited for its host's. A class's five times are its pictures' p99 and slowest, its alerts' p99 and slowest at the farm, and its slowest alert at headquarters, in seconds.

### Recovery, failures at peak, the storm and ingest

0.5.0 (6faf387b) and d5cb3e27 took turns, 0.5.0 first, both under d5cb3e27's test bed. The seeds were 92101 to 92103. The waits were 87, 6 and 6 s in 0.5.0's turns, and 12, 8 and 4 s in the others.

    experiments/side-by-side/run ./windsnap DIR SEED 490 0-13:site-failure 14-25:backlog -- --engine ENGINE --until-lone --overtime 75s
    experiments/side-by-side/run ./windsnap DIR SEED 490 26-31:storm,ingest -- --engine ENGINE

The stock parts' `storm` followed `ingest` in each turn, with the settings in their README.

| Scenario, class | Seed | 0.5.0 | d5cb3e27 |
|---|---|---|---|
| `site-failure`, lone without `held` | 92101 | 182.2 185.6 2.99 3.57 3.89 | 3.29 11.39 1.03 1.30 1.62 |
| | 92102 | 137.3 138.1 2.33 2.93 3.24 | 3.14 3.56 0.88 1.03 1.40 |
| | 92103 | 181.9 186.5 4.21 5.15 5.52 | 2.96 3.94 1.15 1.87 2.43 |
| `held` | 92101 | 170.0 170.0 4.87 4.87 5.19 | 4.69 4.69 2.29 2.29 2.65 |
| | 92102 | 137.6 137.6 2.92 2.92 3.33 | 7.70 7.70 0.73 0.73 1.09 |
| | 92103 | 185.3 185.3 2.81 2.81 3.18 | 8.94 8.94 1.28 1.28 1.60 |
| All lone | 92101 | 182.2 185.6 5.98 6.38 6.80 | 6.18 11.39 4.96 5.32 5.65 |
| | 92102 | 137.3 138.1 5.94 7.49 7.90 | 5.39 12.34 5.02 5.43 5.79 |
| | 92103 | 185.1 186.5 5.21 7.42 7.73 | 8.63 13.80 5.35 5.91 6.22 |
| `backlog`, lone | 92101 | 70.9 73.7 62.7 64.8 65.1 | 62.2 64.1 60.4 78.6 78.9 |
| | 92102 | 66.8 84.7 62.2 78.6 78.9 | 63.5 65.5 59.7 77.4 77.8 |
| | 92103 | 68.9 71.7 61.6 63.7 63.9 | 65.1 68.1 61.1 75.1 75.5 |
| `storm` | 92101 | 0.99 1.01 0.76 0.82 1.36 | 0.53 0.55 0.24 0.24 0.74 |
| | 92102 | 0.90 0.93 0.39 0.41 0.77 | 0.63 0.64 0.51 0.53 0.88 |
| | 92103 | 0.90 0.93 0.30 0.31 0.66 | 0.57 0.59 0.45 0.46 0.77 |

In `backlog` the edges used 3.92, 3.57 and 3.37 cores on 0.5.0, and 3.19, 2.87 and 2.94 now. The largest took 1,293, 1,447 and 1,262 MiB, and now 1,110, 1,049 and 975. Its slowest alert came later than 0.5.0's on two seeds of three.
`ingest` has not gained: the medians are 6.2 M each, in 6% more memory.

**No check of `site-failure` ended** within the 490 s. Those of d5cb3e27 had run for two minutes. [failure-tail](failure-tail.md#the-whole-story) has two checked runs of nearly that engine.

### Slow edges, dips and a site

0.5.0 and 0c5a7ce5 took turns likewise, on seeds 92201 to 92203. The waits were **1,334**, 5 and 7 s in 0.5.0's turns, and 13, 3 and 5 s in the others.

    experiments/side-by-side/run ./windsnap DIR SEED 408 0-9:slow-edge 10-17:dips 18-25:site/times 26-31:peak-failure -- --engine ENGINE --until-lone --overtime 45s

**None of these was checked:** `site` was stopped before its check, and no other check ended in time. In 0.5.0's first turn, the generators of `dips` and `site` never caught up, and `peak-failure` was stopped before it gave times.
"Never" is a picture that was not complete when its run ended.

| Scenario, class | Seed | 0.5.0 | 0c5a7ce5 |
|---|---|---|---|
| `slow-edge`, lone | 92201 | never never 140 146 146 | 9.02 never 0.88 1.97 2.32 |
| | 92202 | never never 38 78 78 | 1.03 1.43 0.46 0.95 1.25 |
| | 92203 | never never 102 116 116 | 4.91 6.58 2.09 2.78 3.10 |
| Its storm | 92201 | never never 102 159 159 | 16.8 16.8 3.01 22.2 22.5 |
| | 92202 | never never 78 100 100 | 2.56 2.61 0.94 1.32 1.72 |
| | 92203 | never never 137 140 141 | 17.5 17.5 4.59 5.02 5.36 |
| Its example rules | 92201 | never never 202 202 202 | never never 3.75 18.6 18.9 |
| | 92202 | never never 63 95 95 | 59.6 61.1 0.85 1.14 1.44 |
| | 92203 | never never 112 124 124 | 87.6 89.4 3.39 54.1 54.4 |
| `dips`, lone without `held` | 92201 | | 1.68 1.90 0.74 0.98 1.69 |
| | 92202 | 19.1 19.1 1.99 1.99 2.33 | 2.16 2.16 1.55 1.55 2.35 |
| | 92203 | 40.5 40.5 8.80 8.80 9.19 | 2.10 2.10 1.20 1.20 1.66 |
| Its storms | 92201 | | 3.66 3.74 5.84 14.2 14.6 |
| | 92202 | 32.9 33.0 1.35 4.30 4.67 | 9.79 9.86 2.15 3.33 3.63 |
| | 92203 | 48.5 48.7 2.50 10.1 10.5 | 3.65 3.74 0.96 7.25 7.58 |
| `site`, lone | 92201 | | 0.70 0.89 0.30 0.39 0.73 |
| | 92202 | 0.70 1.29 1.32 2.04 2.45 | 0.70 0.72 0.16 0.23 0.60 |
| | 92203 | 0.72 2.07 0.35 0.73 1.09 | 0.72 0.88 0.24 0.46 0.78 |
| `peak-failure`, lone | 92201 | | 1.19 1.60 1.02 1.33 1.77 |
| | 92202 | 1.48 1.69 0.97 1.34 1.64 | 1.03 1.89 1.02 1.25 1.59 |
| | 92203 | 3.20 3.83 1.00 1.56 1.91 | 1.16 1.66 1.08 1.58 1.95 |
| Its storm | 92201 | | never never 1.21 1.21 2.42 |
| | 92202 | never never 0.65 0.66 1.21 | never never 0.97 1.00 2.60 |
| | 92203 | never never 0.66 0.66 1.11 | never never 0.77 0.84 2.05 |

Three things are worse than on 0.5.0, and none was traced. `peak-failure`'s last storm alert reaches headquarters after 2.0 to 2.6 s, against 1.1 to 1.2. `site`'s largest edge takes 6 to 18% more memory. `slow-edge` dropped more edges on two seeds.

### Run once

On fd7459ef, before the third pass at [the tail](failure-tail.md), with a wait of 1,654 s in 879:

| Scenario | Seed | Cores | Result |
|---|---|--:|---|
| `site-failure`, to its end | 92001 | 13 | Lone 130.2 133.1 2.53 4.20 11.68. The whole farm's picture took 645 s, with 83% of the link's rate as payload. 6.65 cores, 1,300 MiB. Its check was stopped after 95 s |
| `site-failure --twin --until-lone` | 92002 | 13 | No times: it was stopped 150 s after the story. 7.70 cores, 2,624 MiB |
| `starved` | 92003 | 13 | Lone 50.5 62.6 53.5 58.6 58.9. Last alert after 23.6 s, caught up after 18.3. 1,994 MiB. 65 late alerts |
| `low-orbit` | 92004 | 6 | Lone 0.30 0.46 0.40 0.75 0.76. Storm 55.0 55.0 1.10 1.11 2.52. 3,050 late alerts |
| `two-links` | 92004 | 6 | Lone 0.41 0.42 0.56 1.14 1.33. Storm 15.4 15.5 1.82 1.84 2.43. Payload 64%. 3,134 late alerts |

A second batch, on bd4ba3d5, overran its time limit and gave no output at all. It was played again on 06eeca9f, with the same seeds, on a machine that it filled, with a wait of 492 s in 17 minutes. Where no verdict is given, the check was stopped at the time limit:

| Scenario | Seed | Cores | Result |
|---|---|--:|---|
| `single`, three at once | 92021 to 92023 | 7 | Pictures' p99 0.49, 0.47, 0.55, and slowest 0.59, 0.63, 0.66. Alerts' p99 73, 74, 103 ms. 1.80, 1.83, 1.81 M samples a CPU-second. No violation |
| The same on [the baseline](baseline.md), c988d85, with its own test bed | The same | 7 | 0.56, 0.53, 0.52, and 0.70, 0.99, 1.48. 349, 181, 120 ms. 1.16, 1.17, 1.19 M. No violation |
| The same with the stock parts | The same | 1 | 0.44, 0.50, 0.55, and 0.47, 0.73, 0.91 |
| `slow-edge --twin --until-lone --overtime 40s` | 92012 | 11 | Lone never never 73.8 91.1 91.6. Storm 19.8 19.8 1.27 1.45 2.16. Seven edges dropped, 7.8 cores, 2,843 MiB. It fell behind when the leader crawled, and the cause was not traced |
| `dips --twin --until-lone` | 92016 | 11 | Lone 7.77 12.1 0.88 1.11 2.09. Storms 20.2 20.3 2.06 3.79 5.14. 5.8 cores |
| `long-backlog --until-lone --overtime 120s` | 92011 | 6 | `live` never never 0.71 0.71 1.02. The gateways had not caught up at the end, when 132 of 398 alerts were complete. 1.54 cores, 3,088 MiB |
| `blackout --until-lone` | 92015 | 9 | Slowest alerts: `failover` 18.6, the storm's 35.5. Caught up after 18.2 |
| `last-two --turbines 90 --until-lone` | 92014 | 15 | Lone 1.78 1.78 0.08 0.08 0.44. Storm 3.93 3.96 0.09 0.10 0.43. 2,676 MiB |
| `flood` | 92013 | 11 | No figures: it was stopped 20 s before its story's end |
| `storm` | 92024 | 6 | Slowest picture 0.53, and 4.04 on the baseline. No violation in either |

No other scenario was run at full size on one machine. Nor were `site-failure` to its end on the final engine, or the stock parts' `peak-failure`.

The codec's figures are of 73bc0014, and equal 0.4.0's.

### A quicker check

One farm's check had run out of 16 GiB, and most published runs were unchecked. `whole-farm --as-site --turbines 12` was profiled, on a very busy machine: 79 CPU-seconds in the checker, and 122 at headquarters.

| Cost | Change |
|---|---|
| One goroutine compared a whole download | Its groups are shared among up to 16 |
| Each sample's decimal was printed and parsed again, its gaps looked up, and its run allocated twice | A cache, a look only where numbers and times disagree, and buffers that are used again |
| Every record stayed in memory with its 256 channels, which on `site`'s wiring list each sensor | Markers are checked as a record comes, and little is kept once it is judged |
| A `silent` rule regenerated and sorted every value of a turbine | Only times are made, and only each tick's last is kept |

Together they took the checker to 48 CPU-seconds. They were not timed apart. Fourteen farms have since been checked.
Headquarters' share is unchanged, and is now most of it: decoding the downloads, and the summaries behind each window's channels. A full-size `storm` takes 20 s to check on 6 cores, `backlog` 95 s on 12, and `site-failure` still over two minutes on 14.
