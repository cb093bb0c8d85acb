# What the fixes since 0.4.0 cost

Release 0.4.0 (0e656414) and the mended code took turns, three runs each, on a 32-core AMD EPYC virtual machine that did nothing else. Each used its own bench, through [side-by-side/run](../experiments/side-by-side/run).

## At the release

These ran at 00b7688f, with seeds 960201 to 960203. The fixes after that commit are not in them.

    experiments/side-by-side/run $PWD/windsnap $(mktemp -d) SEED 430 0-14:site/cost 15-24:peak-failure/times 25-31:single

The cores together waited for the host's 41, 10 and 12 s in 0.4.0's turns, and 7, **2,723** and 26 s in 0.5.0's.

| Scenario | Figure | 0.4.0 | 0.5.0 |
|---|---|---|---|
| `single`, no violation | Time to picture, p99, s | 0.452, 0.434, 0.429 | 0.439, 0.642, 0.421 |
| | Alert at the farm, p99, ms | 26, 18, 22 | 20, 170, 18 |
| | Edges' cores | 1.29, 1.19, 1.20 | 1.25, 1.64, 1.23 |
| | Peak memory of an edge, MiB | 308, 316, 320 | 319, 320, 319 |
| | Adding the rules, s | 4.0, 3.9, 4.0 | 5.8, 5.5, 5.3 |
| `peak-failure`, unchecked | Lone pictures, p99, s | 1.41, 1.01, 1.02 | 1.38, 14.07, 1.14 |
| | Lone pictures, max, s | 2.08, 1.32, 2.03 | 2.00, 14.57, 1.99 |
| | Alert at HQ, max, s | 1.49, 1.19, 1.23 | 1.21, 1.52, 1.24 |
| | The whole farm's picture, s | 293, 289, 291 | 295, 336, 293 |
| | Edges' cores | 3.98, 3.81, 4.06 | 3.83, 4.13, 3.74 |
| | Peak memory of an edge, MiB | 590, 657, 698 | 648, 643, 860 |
| `site`, unchecked | Edges' cores | 4.07, 3.79, 3.88 | 3.95, 4.63, 3.86 |
| | Peak memory of an edge, MiB | 717, 716, 727 | 716, 759, 696 |

Adding the rules in `single` takes about 1.5 s longer, which was not traced. In the quiet turns the whole farm's picture took 2 s longer, and an edge's peak in `peak-failure` was 58 and 162 MiB higher.

`storm` ran afterwards at 51f04338, as `250 0-9:storm` with seeds 960101 to 960103, and had no violation. The cores waited 41, 1 and 2 s in 0.4.0's turns, and 7, 28 and 241 s in 0.5.0's.

| Figure | 0.4.0 | 0.5.0 |
|---|---|---|
| Time to picture, max, s | 0.975, 0.882, 0.887 | 0.936, 0.910, 0.918 |
| Alert at the farm, max, s | 0.26, 0.25, 0.19 | 0.25, 0.10, 0.52 |
| Alert at HQ, max, s | 0.62, 0.62, 0.56 | 0.61, 0.43, 1.51 |
| Edges' cores | 2.05, 1.69, 1.66 | 1.90, 1.69, 2.06 |
| Peak memory of an edge, MiB | 347, 336, 338 | 349, 330, 350 |

The third turns are not alike. To learn whether the 14 s came from the seed or the host, 0.5.0 played `peak-failure` with seed 960202 again beside its last storm, on cores 15 to 24.
Its lone pictures then had a p99 of 0.96 s and a maximum of 1.43, and the whole farm's took 289 s. That points to the host, but the slow run was not traced.
In that repeat, which is unchecked too, the storm's alerts took up to 1.08 s at the farm and 1.92 s to HQ, which is longer than in any other turn.

## After the first fixes

`storm` ran at cca4f95d on 10 cores, with seeds 850101 to 850103. The others ran at b222b60a, with seeds 850201 to 850203, in the lanes `0-14:site/cost 15-24:peak-failure/times 25-31:single`. Later fixes are not measured.
In 0.4.0's first run of those, the cores together waited 112 s for the host's. In every other run it was under 40 s.

| Scenario | Figure | 0.4.0 | Mended |
|---|---|---|---|
| `single`, no violation | Time to picture, p99, s | 0.427, 0.442, 0.442 | 0.431, 0.442, 0.443 |
| | Alert at the farm, p99, ms | 24, 28, 16 | 17, 35, 14 |
| | Edges' cores | 1.30, 1.13, 1.14 | 1.17, 1.21, 1.17 |
| | Adding the rules, s | 4.0, 3.9, 3.9 | 5.3, 5.9, 5.7 |
| `storm`, no violation | Time to picture, max, s | 0.887, 0.917, 0.855 | 0.871, 0.900, 0.866 |
| | Edges' cores | 1.58, 1.58, 1.44 | 1.46, 1.55, 1.46 |
| `peak-failure`, unchecked | Lone pictures, p99, s | 1.07, 0.97, 1.07 | 1.01, 0.99, 1.08 |
| | Lone pictures, max, s | 1.27, 1.37, 1.26 | 1.17, 1.68, 1.30 |
| | Edges' cores | 4.06, 3.55, 3.37 | 3.62, 3.80, 3.31 |
| `site`, unchecked | Edges' cores | 4.12, 3.56, 3.56 | 3.66, 3.90, 3.66 |
| | Peak memory of an edge, MB | 751, 685, 720 | 711, 715, 707 |

Only adding the rules in `single` is clearly slower. That was not traced. Each bug's file has the costs that these runs don't show.

A first try stopped `single` and `site` after 250 s, before they had given any figure.

## Costs of the later fixes

Those in the table follow from the design, and were not measured.

| Fix | Cost |
|---|---|
| [K58](bugs/K58.md), [backlog-5](bugs/backlog-5.md) | Snapshots' work rests while a review has waited over 1 s, so records can come later after a failover. While a farm is behind, late samples are listed up to 0.2 s later |
| [seed-71650030](bugs/seed-71650030.md) | A corrected sample that is its gateway's last before an outage revises a complete record only when that gateway returns, or after 10 minutes |
| [seed-93000813](bugs/seed-93000813.md) | A backlog of over 10 minutes that is read at the clock's pace can raise provisional alerts that are then withdrawn |
| [crack-5](bugs/crack-5.md) | A window that crosses an import is read under both of a sensor's ids |
| [crack-7](bugs/crack-7.md) | After a restore, PagerDuty gets one request for each alert since the backup |
| [cable-7](bugs/cable-7.md) | One more small log entry for each write of a bridged Sparkplug node with switches |
| [glass-1](bugs/glass-1.md) | A rule on trends keeps its merge's input in memory while it is judged |
| [screen-28](bugs/screen-28.md) | Asking for a turbine's sensors reads up to 4 million more samples if some have stopped |

`storm` was timed as above, at 76032ac1 and ef2faae0, with no violation. Its slowest picture took 0.914, 0.887 and 0.876 s before, and 0.876, 0.878 and 0.887 after.
The edges used 1.42 to 1.54 cores before, and 1.40 to 1.46 after. An edge's peak memory went from 329–344 MB to 347–361.
In one of the later runs, adding the rules took 5.8 s for 3.9, and the link's figure was 117% for 27%. [That figure is noise](leads-lateness.md) in `storm`, and the first was not traced.
