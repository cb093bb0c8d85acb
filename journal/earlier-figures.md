# The figures of releases 0.1.0 to 0.5.0

**Time to picture** runs from the end of an alert's window until a client of headquarters sees it complete. The **floor** is what the link allows for the bytes that were sent:
their time at the line rate, less the 30 s in which they can already go, plus the one-way delay of 0.3 s.

    go build -o windsnap ./cmd/windsnap
    ./windsnap bench busy --seed 7 --json

A farm is 90 turbines, 1.79 M samples/s, 10 edges of 2 threads and 500 rules, behind 4 Mbps with a 600 ms round trip and 0.5% loss, shaped packet by packet.
[testbed.md](../docs/testbed.md) describes each scenario and figure. The promise checker examines each run, and a run had no violation unless this page says so.
Each figure in a cell is one run, and **bold** marks where the newest release in its table misses a goal. Most goals are missed.

The machines are AMD EPYC virtual machines of 32 cores. Each scenario had all its processes under `taskset`.
The last section has those of 0.4.0 and 0.5.0. For the others, [journal/measurements.md](measurements.md) has each run's seed and cores, and the runs that gave no figures.

## Release 0.3.0

Build 1aba227 took turns with release 0.2.0 (ce343fc), on the same three new seeds, which are in the same order in both columns. Three runs went side by side, on 8 to 12 cores each, with nothing else running.
Release 0.1.0 kept samples in memory, and its figures are from other sittings and seeds.

| Scenario | Figure | Goal | Release 0.3.0 | Release 0.2.0 | Release 0.1.0 |
|---|---|---|---|---|---|
| `single` | Time to picture, p99, s (floor 0.3) | 0.5 | 0.43, 0.45, 0.45 | 0.45, 0.43, 0.43 | 0.43, 0.44, 0.45 |
| | Alert at the farm, median, ms | | 7, 7, 7 | 7, 7, 7 | |
| | Alert at the farm, p99, ms | 50 | **204, 205, 205** | 205, 205, 204 | 11, 15, 25 |
| | M samples a CPU-second | 3.6 | **1.18, 1.17, 1.19** | 1.24, 1.22, 1.24 | |
| | Peak memory of an edge, MiB | | 301, 298, 304 | 293, 289, 299 | |
| | Link bits a saved sample | 9.2 | **10.8, 10.6, 10.8** | 10.7, 10.7, 10.8 | |
| `storm` | Time to picture, max, s (floor 0.3) | 0.5 | **1.08, 1.02, 1.07** | 1.06, 1.01, 0.99 | 0.91 to 1.03 in six runs |
| | Slowest of 6,030 alerts at the farm, s | | 0.27, 0.15, 0.38 | 0.17, 0.20, 0.39 | 0.04 to 0.22 in six runs |
| | Link bits a saved sample | | 6.8, 6.9, 6.9 | 6.8, 6.8, 6.9 | |
| `ingest` | M samples a CPU-second | 23 | **4.9, 4.9, 5.4** | 4.6, 4.6, 5.6 | 6.5, 7.8, 7.8 |
| | Peak memory of an edge, MiB | 1,024 | 689, 684, 682 | 693, 689, 678 | 839 to 850 |
| | Gateways behind, s | | 1.0, 0.8, 0.9 | 0.9, 1.0, 0.8 | 0.5 |

In `single`, 0.3.0 takes 4 to 5% more processor time than 0.2.0, and up to 9 MiB more memory an edge. The percentage is rough, since each release's three runs shared the same minutes on a host with other tenants.
In `ingest`, the first two seeds ran beside each other, and runs of one release differ by more than the releases do.

The slowest lone alerts take about 0.2 s in every run of `single` since 0.2.0. The cause is not known.

## The other scenarios' builds

From here on, figures are of **release 0.2.0** unless they say otherwise.

| Mark | Build | Conditions |
|---|---|---|
| None | 267db2b | New seeds. Two or three scenarios side by side, on 8 to 24 cores each, with nothing else running |
| † | a8a3a2a, an earlier one | New seeds. Two side by side, on 14 and 18 cores |
| ‡ | Other earlier ones | A machine that was busy with other work, so times may be worse than on a quiet one |

Release 0.1.0's figures are from sittings of their own.

## Time to picture

| Scenario | Goal, s | Release 0.2.0, s | Release 0.1.0, s | Floor, s |
|---|---|---|---|---|
| `busy`, lone alerts' p99 | 0.5 | 0.47 | 0.46, 0.47, 0.48 | 0.3 |
| `site`, lone alerts' p99 | 0.6 | **0.67**† | | 0.3 |
| `peak-failure`, lone alerts' p99 | 1 | **3.5**‡ | | 0.3 |
| `flood`, lone alerts' p99 | 2 | 1.4, and the slowest 7.2 | | 0.3 |
| `alert-rate`, p99 | 1 | **15.4**† | | |
| `rules`, p99 | | 0.46‡ | | 0.3 |
| `wide` | 7 | **7.9**† | 7.4, 7.4, 7.8 | 5.4 |
| `whole-farm`, max | 137 | **137.2**† | 136, 136, 137 | 134 |
| `busy`, the whole farm | | 169 | 164, 165, 169 | 149 |
| `site`, the whole farm | | 442† | | |
| `whole-farm-lossy` (2%) | | not measured | 139, 139, 139 | 137 |
| `mid-upload`, max | | 10.8‡ | 1.5, 1.7, 1.7 | 0.3 |
| `slow-marker`, after a 45 s stall | | 16.3‡, with the stall before the detector | 18.7, 18.7, 18.8, the slowest of its four stalls | |

The floors are for the bytes that 0.1.0 sent.

## Alerts

| Figure | Goal | Release 0.2.0 | Release 0.1.0 |
|---|---|---|---|
| `busy`: lone alerts at the farm, p99 | 50 ms | **175 ms** | 21, 22, 26 ms |
| `site`: the same | | 140 ms† | |
| `whole-farm`: slowest of 6,030, at the farm | | 0.25 s†. In `busy` 0.44 s, and in `site` 0.78 s† | at most 0.09 s |
| `rules`: at the farm, p99 | 50 ms | Not recorded. The slowest took 1.7 s‡ | |
| `peak-failure`: slowest at headquarters | 1.3 s | **2.3 s**‡ | |
| `flood`: slowest lone alert at headquarters | 1.3 s | **4.5 s** | |
| `blackout`: alerts due as the power returns | 3 s | **3.2 s (median), 4.9 s (max)** | |
| `blackout`: acknowledged samples lost | 0 | 0 | |

### Runs with violations

A late alert breaks [promise 7](../docs/promises.md).

| Scenario | Violations | What they were |
|---|---:|---|
| `flood` | 56,308 | 56,256 late alerts. Its storm of 60,030 took 3.9 s (median) and 17.3 s (max) at the farm, and 92 s to its last picture. The other 52 were not identified |
| `blackout`†, on 14 cores of a host that was short of processors | 159 | 156 late alerts. Those due as the power returned took 9.1 s (median) and 16.8 s (max). The other 3 said that 594,072 samples had not arrived, probably because that build's test bed ended the run before the record's last revision. The run above had 24 cores |
| `chaos`‡ | 136 | Late alerts. 134 were in a gateway's backlog, which was judged 13.6 s after its return, against a limit of 11 s. Lone pictures' p99 was 25 s |
| `rules`‡ | 4 | Late alerts, in the story's first 12 s |
| `mid-upload`‡ | 3 | Late alerts, of up to 3.3 s at the farm |
| `peak-failure`‡ | 2 | Late alerts, of up to 1.9 s at the farm |

Release 0.3.0's builds have run these again, once each, mostly on 16 cores beside another scenario. No check that finished found anything but lateness.

| Scenario | Late alerts | What they were |
|---|---:|---|
| `storm`, `slow-marker`, `mid-upload`, `wide-faults`, `rules` | 0 | |
| `peak-failure` | 8 | Just after an edge's return, by up to 0.6 s |
| `chaos` | 355 | 286 just after an edge's return, by up to 1.2 s. 68 in a gateway's backlog, which was judged 23 s after its return |
| `flood` | 65,273 | Counted at the farm and at headquarters. Its storm took 1.3 s (median) and 1.7 s (max) at the farm |
| `blackout` | Not checked | Alerts due as the power returned took 5.9 s (median) and 9.1 s (max) |

## The link

Bits are for each saved sample, with headers and repairs.

| Scenario | Goal | Bits a sample | Payload over line rate |
|---|---|---|---|
| `alert-rate` | | 11.3† | |
| `whole-farm` | | 6.1† | 94%† |
| `site` | 90% | 16.2† | 93%† |

## Against stock parts

The stock parts send the same samples over the same link: slices of Parquet with zstd, as they happen, earliest deadline first, over several TCP BBR connections, with each window's end sent twice.
[experiments/baseline](../experiments/baseline/README.md) has the program and its commands. Both sides ran seeds 1, 2 and 3 in one sitting, on a machine that other work kept very busy.
Release 0.1.0 had a share of eight cores, and so is slower here than above.

| Scenario | windsnap 0.1.0, s | Stock parts, s | Stock parts' median over 0.1.0's |
|---|---|---|---:|
| `single`, p99 | 0.54, 0.60, 0.64 | 0.48, 0.67, 0.49 | 0.8 |
| `busy`, lone alerts' p99 | 0.56, 0.93, 0.69 | 0.53, 0.50, 0.49 | 0.7 |
| `storm`, max | 1.93, 1.31, 1.23 | 0.53, 0.39, 0.40 | 0.3 |
| `whole-farm`, max | 142, 141, 137 | 172, 166, 168 | 1.2 |
| `busy`, the whole farm | 170, 189, 183 | 247, 236, 251 | 1.3 |
| `wide` | not in this sitting | 15.4, 16.3, 15.2 | |

Releases 0.2.0 and 0.3.0 have not run beside the stock parts, but are about as fast as 0.1.0 in the tables above.
So well-tuned stock parts are level with windsnap on lone alerts, and faster on a storm. windsnap is faster where the link is the limit, because it sends fewer bits.

The stock parts only move files. They have no gateways, whose batches cost windsnap up to 0.1 s, and no rules, gathering, second copy, failover or checks. They are told the line rate and each converter's step.
Simpler senders do worse: on one connection with nothing sent twice, `single` has a p99 of 0.9 to 1.4 s, and if nothing leaves until the window ends, `storm` takes 15 s.

## The edges

| Scenario | Goal | M samples a CPU-second | Peak memory of an edge, MiB | Gateways behind, s |
|---|---|---|---|---|
| `ingest-one-rule` | 24 M, 1 GiB | **8.4** | 576 | 0.8 |
| The same on 0.1.0 | | 16.4, 17.9, 18.5 | 521 to 529 | 0.7 |
| `rules` | 1 M | **0.20**‡ | 2,225‡ | |
| `busy` | | 0.90 | 446 | 0.7 |
| `whole-farm` | | 0.77† | 430† | |
| `flood` | | 0.81 | 728 | 2.4 |
| `site` | | 0.22† | 995† | |
| `blackout` | | 0.15 | 1,316 | 1.0 |
| `bench field` on 0.1.0, in 100 ms messages: line protocol | 2 M | 0.98, 0.98, 0.98 | 558 to 605 | |
| JSON over MQTT, on 0.1.0 | 2 M | 1.01, 1.04, 1.13 | 565 to 589 | |
| Sparkplug B, on 0.1.0 | 2 M | 0.97, 1.00, 1.07 | 468 to 474 | |

Since 0.2.0, every sample is written to two disks. A farm's ten edges take about 1.5 cores together in `single`, and about 8 in `site`.
`bench field` missed its goal on 0.1.0, and has no figures for a later release.

## The codec

    ./windsnap bench codec RECORDING.csv... --json

Bits a sample in 60 s windows, on five public recordings. The goal is a geometric mean of 9.0.

| | Offshore tower | Bridge acceleration | Bridge strain | Kite power | Sonic anemometer | Geometric mean |
|---|---:|---:|---:|---:|---:|---:|
| windsnap | 22.61 | 10.58 | 2.57 | 8.42 | 10.72 | **8.89** |
| zstd on the same blocks | 35.65 | 18.23 | 7.23 | 25.08 | 28.32 | 20.17 |

The recordings are by OWI-Lab (tower and bridge), TU Delft and Kitepower, and the USDA Agricultural Research Service.

## The fleet

Every figure in this section is of **release 0.1.0**. None has been measured again on a later one.

`windsnap bench fleet` on separate machines, one run each: an edge on each 2-core machine, three headquarters machines of 4 cores, and a generator process for each turbine.
The machines' clocks were within 2 ms in the 6-farm run. In the other two they differed by up to 0.17 s, and the times are no more exact than that.

| | 1 farm | 6 farms | 14 farms |
|---|---:|---:|---:|
| Edges; samples a second | 10; 1.8 M | 60; 10.8 M | 140; 25.1 M |
| Alerts, all complete | 6,231 | 6,231 | 6,231 |
| Lone alerts: picture p99, s | 0.45 | 0.46 | 0.44 |
| Storm: picture max, s | 0.91 | 1.26 | 0.85 |
| Wide alert: picture, s | 5.1 (one farm's share) | 7.2 | 7.1 |
| Lone alerts at the farm, p99, ms | 25 | 57 | 26 |
| Link use while data waits | 58% | 67% | 71% |
| Busiest edge: share of its two cores; MiB | 13%; 340 | 17%; 328 | 16%; 366 |
| Headquarters: cores in all; MiB a machine | 0.27; 266 | 0.60; 245 | 0.59; 487 |

The 1-farm and 14-farm runs predate that release's placement of tasks and pacing of replays. The goal is the one-farm goals within 20%, which the storms miss.
The 14-farm run's checker reported 200 records as shown up to 66 ms before they were saved. Two of the headquarters machines' clocks were 65 and 68 ms ahead of the checker's.

| With faults, or on one machine | Result |
|---|---|
| `fleet-faults`, 6 farms on separate machines | 30,652 alerts, all complete, with no violation. Lone alerts' p99 was 43 ms. A storm during a power cut was complete 16 s after its window |
| `fleet --turbines 20`: 140 edges and 5.0 M samples/s on 16 cores | No violation. Lone pictures' p99 was 0.56 s |
| `wide-faults`, 6 farms on one machine | No violation. The snapshot was complete 93 s after its window, with one farm's link down for 90 s |
| `chaos`: alerts that fall in an edge's failure | The slowest of 250 took 0.60 to 0.91 s in 20 runs |

`fleet-faults` has no result on 14 farms. [journal/scale.md](scale.md) has every run.

`soak --length 105m`, on 8 cores, had 42,560 alerts and no violation. An edge stops growing once its farm remembers 20,000 alerts, after about 50 minutes. Headquarters' disk grows because it keeps every snapshot.

| Largest process, by quarter | Edge | Headquarters |
|---|---|---|
| Memory, MiB | 365, 400, 413, 414 | 263, 317, 332, 323 |
| Ledger, MiB | 5.9, 9.0, 9.5, 9.5 | 27, 28, 27, 29 |
| Disk, MiB | 15, 19, 20, 20 | 44, 83, 106, 148 |
| Goroutines | 145, 149, 153, 135 | 54, 45, 48, 51 |

## Headquarters, pages and files

These are of release 0.1.0, on a 32-core machine that was busy with other work.
[journal/crowds.md](crowds.md) and [journal/hundred-farms.md](hundred-farms.md) have 0.2.0's headquarters under 500 readers and 100 farms.

| Figure | Goal | Measured | Command |
|---|---|---|---|
| Alert search p99, 5 M alerts, 50 people | 100 ms | 40 ms | `go test ./internal/hq/index -run xx -bench Search -benchtime 40x -alerts 5000000` |
| 100 farms return with 90,000 alerts | | all acknowledged in 6.8 s; 12 to 16 s on six loaded cores | `go test ./internal/hq -run xx -bench Backlog` |
| First plot: a lone alert; 90,000 streams | 1 s | 0.50 s; 0.47 s | `npm run bench` in `pages/` |
| Slowest zoom, at headquarters | 200 ms | 163 ms | the same |
| Zoom on vibration, at a farm | 200 ms | In: 89, 95, 97 ms. Out: 111, 111, 127 ms. The slowest single zoom of any kind took **207 ms** | the same, on the storm alone |
| Export to Parquet | 10 M samples/s | 13.5 M on six cores, 3.9 M on one | `go test ./internal/export -run xx -bench .` |
| `replay` from CSV | 5 M samples/s | 5.5 to 12 M | `windsnap replay` |

## Before the speed work of 0.4.0

| Scenario | Figure | Goal | Measured |
|---|---|---|---|
| `single` | Time to picture, p99, s | 0.45 | 0.42, 0.43, 0.43 |
| | Alert at the farm, p99, ms | 25 | **203, 204, 205** |
| | M samples a CPU-second | 3 | **1.16, 1.18, 1.09** |
| | Peak memory of an edge, MiB | | 293, 316, 306 |
| `alert-rate` | Time to picture, p99, s | 0.55 | **24.4, 17.5, 17.5** |
| `storm` | Time to picture, max, s | 0.6 | **0.97, 0.95, 0.96** |
| | Slowest of 6,030 alerts at the farm, s | | 0.21, 0.16, 0.31 |
| | Link bits a saved sample | | 6.8, 6.8, 6.8 |
| `ingest` | M samples a CPU-second | 12 | **5.7, 5.9, 5.7** |
| | Peak memory of an edge, MiB | 1,024 | 695, 689, 707 |
| `field influx` | M samples a CPU-second | 2 | **0.66, 0.66, 0.67** |
| | Peak memory of an edge, MiB | | 299, 319, 313 |

## Releases 0.4.0 and 0.5.0

The goals are those of the time. The seeds and commands are in [costs-of-0.5.0](costs-of-0.5.0.md) and [release-0.4.0](release-0.4.0.md#figures), whose commit was dde7fac1.

Release 0.5.0 ran these side by side at commit 00b7688f, on 7 to 15 cores each.
Its host was short of processors in the second round: in about 7 minutes each, its cores together waited 7, 2,723 and 26 s for the host's. No checked run had a violation.

| Scenario | Figure | Goal | Measured |
|---|---|---|---|
| `single` | Time to picture, p99, s | 0.45 | 0.44, **0.64**, 0.42 |
| | Alert at the farm, p99, ms | 25 | 20, **170**, 18 |
| | Edges' cores | 0.6 | **1.25, 1.64, 1.23** |
| | Bytes written for each copy of a sample | 4 | 3.9, 3.9, 3.9 |
| `peak-failure`, unchecked | Lone pictures, p99, s | 1 | **1.38, 14.07, 1.14** |
| | Lone pictures, max, s | 2 | **2.004, 14.57**, 1.99 |
| | Alert at HQ, max, s | 1.3 | 1.21, **1.52**, 1.24 |
| | The whole farm's picture, s | | 295, 336, 293 |
| `site`, stopped unchecked at its story's end | Edges' cores | 2 | **3.95, 4.63, 3.86** |
| | Peak memory of an edge, MiB | 500 | **716, 759, 696** |

### Many alerts, rules or farms

These are of release 0.4.0. `alert-rate` and `rules` ran beside other scenarios on such a machine, with no violation. `wide` ran once, alone on 32 cores.

| Scenario | Figure | Goal | Measured |
|---|---|---|---|
| `alert-rate`, on 11 cores | Time to picture, p99, s | 0.55 | 0.49, 0.51, 0.49 |
| | Time to picture, max, s | | 1.00, 0.72, 0.83 |
| `rules`, on 10 cores | Edges' cores | 1.2 | **2.1, 2.1, 2.1** |
| | Peak memory of an edge, MiB | 600 | **845, 880, 813** |
| | Adding the rules, s | 15 | **46, 39, 41** |
| | Time to picture, p99, s | | 0.44, 0.47, 0.43 |
| `wide`, unchecked | Time to picture, s | 6.5 | **7.8** |

When three copies of 0.4.0's `peak-failure` ran at once on a second such machine, on 7 cores each, they had **2,943, 1,227 and 823** violations, all of lateness. Alerts took up to **2.64** s to HQ.
Those looked at were of its storm, which all three copies had in the same second. The cause is not diagnosed.

### On a busy machine

Release 0.4.0 ran these once each, on 8 or 9 cores of a machine whose 32 were all in use (load average 47 to 117). So they show what a farm does when it is short of processor time.

| Scenario | Figures, with goals in brackets | Violations |
|---|---|---|
| `low-orbit` | Lone pictures' p99 0.28 s (0.3). Payload **64%** of the line rate (85%) | 0 |
| `two-links` | Lone pictures' p99 0.46 s (0.6) | 0 |
| `three-edges` | Lone pictures' p99 **3.4** s (1.2). The survivors used 66% of their cores (70%) | **5** of lateness |
| `flood` | Lone pictures' p99 **82** s (1). Slowest at HQ: a lone alert **9.2** s, the storm's **7.5** s (1.3) | **63,623** of lateness |
| `dips` | Slowest picture **19.1** s (2 over its floor) | Unchecked |

`blackout` and `slow-marker` were stopped there before they gave any times, and `wide`'s six farms never caught up.

It ran these once each, side by side on 6 to 19 cores, on a machine whose host was short of processors: its cores together waited 2,835 s in 8 minutes. Only `wide` has also run on a quiet one.

| Scenario | Figures, with goals in brackets | Violations |
|---|---|---|
| `busy` | Lone pictures' p99 **48** s (0.45). The whole farm 280 s. Alerts took up to 74 s at the farm | **1,023** of lateness |
| `whole-farm` | Slowest picture **239** s (137). Alerts took up to 28 s at the farm | **5,012** of lateness |
| `wide-faults` | Picture 95 s, with a link down for 90 s | 0 |
| `wide` | **Not complete** 90 s after its window (6.5). The run then ended with no figures, for a reason that was not recorded | Unchecked |

### Against stock parts

The [stock parts](../experiments/baseline/README.md) send the same samples over the same link, as slices of Parquet with zstd over TCP, tuned for each scenario.
They have no rules, second copy or checks, and their failures are only modelled. In each row, both ran on one machine with the same seeds: the second machine for `peak-failure`.

| Time to picture | windsnap 0.4.0, s | Stock parts, s | Their median over ours |
|---|---|---|---:|
| `single`, p99 | 0.45, 0.44, 0.44 | 0.46, 0.55, 0.62 | 1.2 |
| `storm`, max | 0.92, 0.98, 0.90 | 0.53, 0.49, 0.77 | 0.6 |
| `peak-failure`, lone pictures' p99 | 1.87, 1.78, 1.16 | 1.81, 1.59, 1.97 | 1.0 |
| `peak-failure`, the whole farm | 312, 315, 309 | 383, 389, 377 | 1.2 |
