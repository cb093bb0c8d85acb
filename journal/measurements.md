# The runs behind the figures of 0.2.0 and 0.3.0

These are the runs from which [docs/performance.md](../docs/performance.md) is written, with those that failed or gave nothing.
Earlier builds of this engine are in [late-input](late-input.md#the-two-engines-measured), and the runs that guided its repairs are in [falling-behind](falling-behind.md).

Each is `taskset -c CORES windsnap bench NAME --seed N --json`, on an AMD EPYC virtual machine of 32 cores. Release 0.1.0 is c4ef02f. Times are in seconds.
An empty cell was not kept, and "never" is a picture that stays partial, as it must in `blackout` and `slow-marker-no-hold`.

## What the fixes of 0.3.0 cost

Build 1aba227 took turns with release 0.2.0 (ce343fc), which went first, for three rounds with no warm-up. The first seed was drawn at random, and the others follow it.
Six runs of `single` in a row would have taken 34 minutes, so a round was three runs side by side, on one disk, with separate cores and network namespaces. Nothing else ran on the machine.
These are all the runs. None had a violation or lost an acknowledged sample, and every alert ended complete. `ingest` has one alert.

| Build | Round | Scenario | Seed | Cores | Picture: p50, p99, max | Alert at the farm: p50, p99, max | Slowest at HQ | M samples a CPU-second | Edge, MiB | Gateways behind | Link bytes | Link bits a sample |
|---|---:|---|---|---:|---|---|---:|---:|---:|---:|---:|---:|
| 0.2.0 | 1 | `ingest` | 156542953 | 12 | 0.387 | 0.011 | 0.316 | 4.60 | 693 | 0.91 | 371,986 | 8.52 |
| 0.2.0 | 1 | `ingest` | 156542954 | 12 | 0.415 | 0.011 | 0.316 | 4.56 | 689 | 0.97 | 371,421 | 8.51 |
| 0.2.0 | 3 | `ingest` | 156542955 | 12 | 0.396 | 0.006 | 0.310 | 5.59 | 678 | 0.80 | 361,176 | 8.27 |
| 1aba227 | 1 | `ingest` | 156542953 | 12 | 0.377 | 0.009 | 0.312 | 4.90 | 689 | 1.00 | 375,370 | 8.60 |
| 1aba227 | 1 | `ingest` | 156542954 | 12 | 0.385 | 0.006 | 0.311 | 4.93 | 684 | 0.78 | 363,670 | 8.33 |
| 1aba227 | 3 | `ingest` | 156542955 | 12 | 0.396 | 0.010 | 0.313 | 5.44 | 682 | 0.87 | 375,374 | 8.60 |
| 0.2.0 | 2 | `single` | 156542953 | 10 | 0.330, 0.445, 0.451 | 0.007, 0.205, 0.217 | 0.521 | 1.236 | 293 | 0.75 | 24,194,380 | 10.68 |
| 0.2.0 | 2 | `single` | 156542954 | 10 | 0.337, 0.430, 0.436 | 0.007, 0.205, 0.217 | 0.558 | 1.223 | 289 | 0.69 | 27,031,421 | 10.66 |
| 0.2.0 | 2 | `single` | 156542955 | 10 | 0.331, 0.433, 0.459 | 0.007, 0.204, 0.205 | 0.509 | 1.240 | 299 | 0.66 | 24,694,054 | 10.78 |
| 1aba227 | 2 | `single` | 156542953 | 10 | 0.332, 0.432, 0.442 | 0.007, 0.204, 0.205 | 0.509 | 1.180 | 301 | 0.68 | 24,424,574 | 10.78 |
| 1aba227 | 2 | `single` | 156542954 | 10 | 0.336, 0.449, 0.454 | 0.007, 0.205, 0.209 | 0.515 | 1.171 | 298 | 0.75 | 26,992,872 | 10.64 |
| 1aba227 | 2 | `single` | 156542955 | 10 | 0.332, 0.446, 0.483 | 0.007, 0.205, 0.208 | 0.525 | 1.188 | 304 | 0.68 | 24,668,152 | 10.77 |
| 0.2.0 | 1 | `storm` | 156542953 | 8 | 0.898, 1.035, 1.063 | 0.074, 0.139, 0.165 | 0.510 | 0.885 | 303 | 0.70 | 7,243,143 | 6.78 |
| 0.2.0 | 3 | `storm` | 156542954 | 8 | 0.849, 0.985, 1.014 | 0.088, 0.193, 0.204 | 0.583 | 0.926 | 306 | 0.76 | 7,284,390 | 6.81 |
| 0.2.0 | 3 | `storm` | 156542955 | 8 | 0.820, 0.958, 0.993 | 0.238, 0.368, 0.387 | 0.756 | 0.934 | 304 | 0.73 | 7,325,828 | 6.85 |
| 1aba227 | 1 | `storm` | 156542953 | 8 | 0.904, 1.040, 1.076 | 0.143, 0.237, 0.271 | 0.837 | 0.909 | 307 | 0.78 | 7,259,118 | 6.79 |
| 1aba227 | 3 | `storm` | 156542954 | 8 | 0.859, 0.993, 1.023 | 0.073, 0.138, 0.149 | 0.527 | 0.892 | 309 | 0.68 | 7,325,518 | 6.85 |
| 1aba227 | 3 | `storm` | 156542955 | 8 | 0.901, 1.044, 1.074 | 0.188, 0.356, 0.380 | 0.710 | 0.897 | 309 | 0.74 | 7,342,368 | 6.87 |

- **Processor time.** `single` took 4 to 5% more on each seed, but those three runs are one round, and so not independent. `storm` took 3% less once and 4% more twice, and `ingest` 6 and 7% less and 3% more.
- **The host may explain that.** In rounds 1, 2 and 3 the cores waited 34, 22 and 3 s in all for the host's under 0.2.0, and 5, 35 and 28 s under 1aba227. In each round, the build that waited longer took more processor time.
- **The storm's last picture** was later on every seed, by 13, 9 and 81 ms. The runs of 0.2.0 span 70 ms, so three are too few to tell.
- **Not measured:** any scenario with a fault, an import or field protocols, where most of the fixes act, and the changes after 1aba227, such as 17dafe8 and 1d5b6d1. The edges' copying after an upgrade is in none of these runs.

## Build 267db2b, on a quiet machine

This and the builds below led to 0.2.0. It took turns with 0.1.0 for three rounds, on random seeds. A round's scenarios ran side by side, on one disk and separate cores, except that two on the same 12 cores ran one after the other.
Every run gave figures. In this engine's rounds the cores waited 23, 13 and 35 s in all for the host's, and in those of 0.1.0, which were shorter and lighter, under 1 s.

| Build | Round | Scenario | Seed | Cores | Violations | M samples a CPU-second | Edge, MiB | Gateways behind | Link bits a sample |
|---|---:|---|---|---:|---:|---:|---:|---:|---:|
| 267db2b | 1 | `blackout` | 874018997 | 24 | 0 | 0.15 | 1,316 | 0.97 | 11.45 |
| 267db2b | 1 | `single` | 731302402 | 8 | 0 | 1.16 | 296 | 0.76 | 10.29 |
| 267db2b | 2 | `flood` | 671385737 | 12 | 56,308 | 0.81 | 728 | 2.38 | 8.15 |
| 267db2b | 2 | `ingest` | 866922091 | 12 | 0 | 5.57 | 684 | 0.80 | 8.35 |
| 267db2b | 2 | `ingest-one-rule` | 1040498215 | 12 | 0 | 8.41 | 576 | 0.77 | 8.45 |
| 267db2b | 2 | `single` | 568083422 | 8 | 0 | 1.23 | 309 | 0.61 | 10.65 |
| 267db2b | 3 | `busy` | 918213888 | 12 | 0 | 0.90 | 446 | 0.68 | 6.68 |
| 267db2b | 3 | `ingest` | 137636192 | 12 | 0 | 5.65 | 678 | 0.79 | 8.53 |
| 267db2b | 3 | `storm` | 563292592 | 12 | 0 | 0.96 | 313 | 0.79 | 6.78 |
| 267db2b | 3 | `single` | 930448457 | 8 | 0 | 1.26 | 315 | 0.60 | 10.41 |
| 0.1.0 | 1 | `ingest` | 437803925 | 12 | 0 | 6.48 | 839 | 0.48 | 8.40 |
| 0.1.0 | 2 | `ingest` | 1042283651 | 12 | 0 | 7.80 | 848 | 0.47 | 8.10 |
| 0.1.0 | 3 | `ingest` | 841176478 | 12 | 0 | 7.78 | 850 | 0.48 | 8.18 |
| 0.1.0 | 1 | `storm` | 809579965 | 8 | 0 | 0.77 | 298 | 0.50 | 6.68 |
| 0.1.0 | 2 | `storm` | 8934496 | 8 | 0 | 0.85 | 295 | 0.38 | 6.66 |
| 0.1.0 | 3 | `storm` | 487710122 | 8 | 0 | 0.80 | 291 | 0.55 | 6.67 |

No run of 267db2b lost an acknowledged sample. Of `flood`'s violations, 56,256 were late alerts. Only the run's counts and its first violation were kept, so **what the other 52 were is not known**.

| Run | Class | Picture: p99, max | Alert at the farm: p50, p99, max | Slowest at HQ |
|---|---|---|---|---:|
| `single` 731302402 | lone | 0.431, 0.433 | 0.008, 0.205, 0.205 | 0.521 |
| `single` 568083422 | lone | 0.459, 0.478 | 0.006, 0.204, 0.206 | 0.524 |
| `single` 930448457 | lone | 0.450, 0.477 | 0.007, 0.206, 0.226 | 0.536 |
| `busy` 918213888 | lone | 0.474, 0.490 | 0.008, 0.175, 0.203 | 0.560 |
| | whole farm | 168.52, 168.55 | 0.284, 0.439, 0.444 | 0.797 |
| `storm` 563292592 | storm | 0.900, 0.929 | 0.088, 0.190, 0.193 | 0.532 |
| `flood` 671385737 | lone | 1.411, 7.161 | 0.008, 2.209, 4.522 | 4.454 |
| | flapper | 11.525, 11.527 | 0.118, 0.235, 2.218 | 2.564 |
| | storm | 91.38, 92.05 | 3.868, 17.290, 17.296 | 4.672 |
| `blackout` 874018997 | due as the power returns | never | 3.231, 4.850, 4.850 | 5.166 |
| | lone, before the cut | never | 0.018, 0.171, 0.171 | 22.31 |
| | storm, across the 20 s without power | never | 22.19, 25.28, 25.38 | 25.70 |
| | whole farm | never | 0.207 | 0.526 |
| `ingest` 866922091 | one alert | 0.370 | 0.206 | 0.514 |
| `ingest` 137636192 | one alert | 0.410 | 0.250 | 0.555 |
| `ingest-one-rule` 1040498215 | one alert | 0.436 | 0.006 | 0.315 |
| 0.1.0 `ingest` 437803925 | one alert | 0.374 | 0.030 | 0.334 |
| 0.1.0 `ingest` 1042283651 | one alert | 0.424 | 0.024 | 0.335 |
| 0.1.0 `ingest` 841176478 | one alert | 0.335 | 0.014 | 0.317 |
| 0.1.0 `storm` 809579965 | storm | 0.943, 0.983 | 0.130, 0.217, 0.223 | 0.602 |
| 0.1.0 `storm` 8934496 | storm | 0.992, 1.026 | 0.055, 0.106, 0.148 | 0.460 |
| 0.1.0 `storm` 487710122 | storm | 0.989, 1.009 | 0.046, 0.082, 0.084 | 0.436 |

Two things here have not been looked into:

- **A wrong guess, it seems.** `single`'s alert p99 of 206 ms on an earlier build was put down to a host that was short of processors. Three more runs gave 204, 205 and 206 ms, with medians of 6 to 8. So steady a figure suggests a fixed wait.
- `flood`'s storm was all at headquarters in 4.7 s, but took 17.3 s to reach the client of the farm's own feed. So most of that delay came after the alerts were raised.

## Build a8a3a2a, on a quiet machine

An earlier sitting, which also took turns with 0.1.0. This engine ran two scenarios at a time, on 14 and 18 cores.

| Build | Scenario | Seed | Cores | Violations | Picture: p99, max | Alert at the farm: p50, p99, max | Slowest at HQ | Other figures |
|---|---|---|---:|---:|---|---|---:|---|
| 0.1.0 | `storm` | 807018689 | 14 | 0 | 0.98, 1.01 | 0.03, 0.08, 0.09 | 0.44 | |
| 0.1.0 | `storm` | 34460328 | 14 | 0 | 0.91, 0.94 | 0.02, 0.04, 0.05 | 0.39 | |
| 0.1.0 | `storm` | 34599280 | 14 | 0 | 0.88, 0.91 | 0.02, 0.04, 0.04 | 0.40 | |
| a8a3a2a | `storm` | 734849788 | 14 | 0 | 0.99, 1.03 | 0.14, 0.28, 0.32 | 0.74 | |
| a8a3a2a | `storm` | 174160171 | 14 | 0 | 0.97, 1.00 | 0.06, 0.12, 0.15 | 0.47 | |
| a8a3a2a | `storm` | 655334021 | 14 | 0 | 0.98, 1.02 | 0.05, 0.11, 0.17 | 0.47 | |
| a8a3a2a | `site`, lone | 343554870 | 18 | 0 | 0.67, 0.70 | 0.02, 0.14, 0.15 | 0.59 | 0.22 M samples a CPU-second, 995 MiB, 16.2 bits, link use 93% |
| | Its whole farm | | | | 441.95, 441.98 | 0.41, 0.60, 0.78 | 1.32 | |
| a8a3a2a | `whole-farm` | 199409579 | 18 | 0 | 137.18, 137.21 | 0.14, 0.25, 0.25 | 0.59 | 0.77 M, 430 MiB, 6.13 bits, 94% |
| a8a3a2a | `wide` | 897399064 | 18 | 0 | 7.89 | | | |
| a8a3a2a | `alert-rate` | 440843771 | 14 | 0 | 15.44, 17.39 | 0.01, 0.19, 0.21 | 0.58 | 11.3 bits |

| Failed, on a8a3a2a | What happened |
|---|---|
| `blackout` 118274422 | On 14 cores beside `site`, with the host short of processors: 159 violations, of which 156 were late alerts. Those due as the power returned took 9.1 s (median) and 16.8 s (max). The other 3 said that 594,072 samples had not arrived, probably because the test bed ended the run before the record's last revision. That has since been changed |
| `blackout` 391572350 | No figures: stopped at the sitting's limit of 300 s |
| `flood` 230249981 | No figures: the farm collapsed, because each crossing of a chattering sensor was an alert. That is [now one episode](falling-behind.md#a-flood-of-ones-own-making) |

## Builds in between, on a busy machine

These were run to find faults, on seeds that were chosen in order and sometimes played again after a fix. "Own" is 14 cores with no other work on them, while the other 18 were busy.
"Shared" is those 18, at a load average of 80 to 150. A build with + had changes on top. Pictures are of lone alerts, or of the scenario's only class, and in `slow-marker` of the stall before the detector.
The docs quote the last full-size run of `peak-failure`, `chaos`, `rules`, `mid-upload` and `slow-marker`.

| Scenario | Size | Seed | Build | Cores | Violations | Picture: p99, max | Slowest alert: farm, HQ | Link bits | M samples a CPU-second | Edge, MiB | Notes |
|---|---|---|---|---|---|---|---|---:|---:|---:|---|
| `storm` | 90 turbines | 101 | 86e31fb | Shared | 1,792 (not broken down) |  |  |  |  |  | Stopped while checking, and checked again afterwards |
| `peak-failure` | 90 turbines | 104 | 86e31fb+ | Own | 4 of promise 7, 2 of promise 12 | 3.95, 21.8; whole-farm 298 | 14.6, 14.9 | 7.6 | 0.35 | 735 | Both kinds were faults of the product: the feeds' queue, and a thawed edge's all-clear. The whole farm's 6,030 were partial at 5 minutes |
| `alert-rate` | 90 turbines | 108 | 68e22c0+ | Shared | stopped, with no count | about 70 s behind |  |  |  |  | The farm starved and lost its quorum |
| `chaos` | 18 turbines | 111 | 9cd8675 | Shared | stopped, with no count |  |  |  |  |  | Tasks were 400 s behind |
| `chaos` | small | 103 | 86e31fb | Shared | 1 | 0.68, 0.68 | 13.30, 13.64 | 12.0 | 0.10 | 218 | One alert took 2.17 s in a failover |
| `blackout` | small | 105 | a5e757f+ | Shared | 121 of promise 7 | never | 0.10, 0.42 | 14.6 | 0.11 | 725 | Alerts were up to 125 s late with idle edges, a fault of the product |
| `slow-marker` | small | 107 | a5e757f+ | Shared | 0 | 16.37, 16.37 | 44.11, 44.37 | 9.5 | 0.73 | 163 |  |
| `slow-marker-no-hold` | small | 107 | a5e757f+ | Shared | 0 | never | 44.27, 44.51 | 9.1 | 0.72 | 149 |  |
| `flood` | small | 109 | 68e22c0+ | Shared | 0 | 0.47, 0.47 | 0.31, 0.72 | 16.5 | 0.30 | 179 |  |
| `rules` | small | 110 | 68e22c0+ | Shared | 0 | 0.56, 0.56 | 0.24, 0.59 | 11.2 | 0.16 | 268 |  |
| `rules` | small | 112 | 9cd8675 | Shared | 0 | 1.03, 1.03 | 0.83, 1.10 | 11.3 | 0.17 | 295 |  |
| `wide-faults` | small | 113 | not kept | Shared | 0 | 21.29, 21.29 | 0.01, 0.32 | 12.0 | 0.62 | 166 |  |
| `mid-upload` | small | 114 | not kept | Shared | 1 of promise 9 | 2.32, 2.32 | 0.10, 0.41 | 19.6 | 0.27 | 169 |  |
| `mid-upload` | small | 114 | not kept | Shared | 1 of promise 9 | 1.91, 1.91 | 0.15, 0.46 | 13.9 | 0.37 | 167 | After a fix |
| `chaos` | 90 turbines | 201 | 048a4a8 | Own | 2 of promise 4, 4 of promise 5, 861 of promise 7 | 39.26, 39.26 | 50.15, 50.52 | 8.9 | 0.21 | 1513 | Stopped stand-in tasks kept fetching, and work queued behind long look-backs |
| `rules` | 90 turbines | 202 | 048a4a8 | Own | 4 of promise 7 | 0.46, 0.50 | 1.66, 2.21 | 10.7 | 0.20 | 2225 | All 4 were in the first 12 s, while 60,000 tasks reviewed the time before the generators' start. The edges then took 8.7 cores. Adding the rules took 152 s |
| `chaos` | 90 turbines | 201 | 34f996d | Own | 1 of promise 5, 140 of promise 7 | 24.58, 24.58 | 12.83, 20.98 | 8.7 | 0.21 | 1367 | After a fix. 136 were in one gateway's backlog of 110 s, judged 33 s after its return |
| `peak-failure` | 90 turbines | 203 | db72aac | Own | 2 of promise 7 | 3.54, 3.96 | 1.94, 2.30 | 7.5 | 0.46 | 844 | The whole farm's 6,030 were partial at 5 minutes, and complete 16 s later |
| `slow-marker` | 90 turbines | 204 | db72aac | Shared | 0 | 16.32, 16.32 | 44.41, 44.67 | 9.4 | 1.40 | 308 |  |
| `slow-marker-no-hold` | 90 turbines | 205 | db72aac | Shared | 0 | never | 44.55, 44.87 | 12.5 | 1.24 | 349 |  |
| `chaos` | 90 turbines | 201 | b63ac68 | Own | 136 of promise 7 | 25.15, 25.15 | 13.10, 20.97 | 9.0 | 0.23 | 1006 | 134 were in that backlog, judged 13.6 s after the return, against a limit of 11. The other 2 were in a takeover |
| `mid-upload` | 90 turbines | 206 | b63ac68 | Shared | 3 of promise 7 | 2.40, 10.79 | 3.29, 3.60 | 11.1 | 1.15 | 383 | The load reached 185, and gateways were 3.9 s behind |
| `alert-rate` | 90 turbines | 207 | b63ac68 | Own | 0 | 15.94, 19.73 | 0.22, 0.59 | 11.3 | 0.50 | 334 | The pictures' median was 1.55 s, and the link was full |
| `wide-faults` | 30 turbines | 208 | b63ac68 | Own | 0 | 71.06, 71.06 | 0.05, 0.37 | 10.3 | 0.65 | 401 | 30 turbines a farm, for lack of disk |

## What the fixes of 0.4.0 cost

Build a8be2d11, with the new dating, values, presence and admission of backlogs, took turns with 0.3.0 (20b30393) on seeds 880101 to 880103.
The three scenarios ran side by side on 10, 11 and 11 cores of a machine that ran nothing else. No run had a violation. The first run of 0.3.0 waited 68 s for its host's processors, and the others under 19 s.
[earlier-figures.md](earlier-figures.md) has the tables of the releases before.

| | 0.3.0 | a8be2d11 |
|---|---|---|
| `storm`: slowest picture, s | 1.05, 0.96, 0.90 | 0.97, 0.95, 0.96 |
| `storm`: slowest alert, s | 0.18, 0.21, 0.15 | 0.21, 0.16, 0.31 |
| `storm`: M samples a CPU-second | 0.87, 0.89, 0.95 | 0.93, 0.96, 0.92 |
| `ingest`: the same | 4.9, 5.6, 5.9 | 5.7, 5.9, 5.7 |
| `field influx`: the same | 0.59, 0.62, 0.69 | 0.66, 0.66, 0.67 |

Every median there lies inside 0.3.0's range. Build 77020f4b then took turns on seeds 880201 to 880203, with `single` on 12 cores beside `alert-rate` on 20, and no violation.
Its first run waited 130 s for the host, and the others under 27 s.

| | 0.3.0 | 77020f4b |
|---|---|---|
| `single`: pictures' p99, s | 0.42, 0.42, 0.42 | 0.42, 0.43, 0.43 |
| `single`: M samples a CPU-second | 1.23, 1.27, 1.26 | 1.16, 1.18, 1.09 |
| `alert-rate`: pictures' p99, s | 25.3, 17.3, 19.6 | 24.4, 17.5, 17.5 |
| `alert-rate`: M samples a CPU-second | 0.54, 0.58, 0.56 | 0.51, 0.54, 0.49 |

So in these two an edge takes about 9% more processor time, by the medians. It has not been profiled.
