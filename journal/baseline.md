# The baseline

**Commit `c988d85`** ("launch: find a relayed flow's owner without stalling the others") is the baseline. At it, the demo passes, and `single`, `storm`, `wide`
and `ingest` run at full size with no violation and every alert complete. The signals and these scenarios are frozen there, and tests hold their checksums.

The demo, `single`, `storm` and `wide` first passed at `d7ee776`, the first commit with an edge. That one refuses the rule of `ingest`, so it can't serve for all four.

## Figures

All come from one binary, with seed 1, on a 32-core AMD EPYC virtual machine that other builds and tests were using too. Its load average was between 100 and 200.
`single`, `storm` and `ingest` ran side by side, and `wide` just before them. So the tails say more about the machine than the product.
To compare a later commit, run the two alternately on a quiet machine.

    go build -o windsnap ./cmd/windsnap
    ./windsnap bench single --seed 1 --json

| | `single` | `storm` | `wide` | `ingest` |
|---|---:|---:|---:|---:|
| Violations | 0 | 0 | 0 | 0 |
| Alerts, all complete | 200 | 6,030 | 1 | 1 |
| Snapshots | 87 | 1 | 1 | 1 |
| Time to picture, p50 | 0.40 s | 5.75 s | 73.9 s | 0.50 s |
| p99 | 0.72 s | 6.13 s | | |
| max | 1.76 s | 6.21 s | | |
| Floor, at these bytes | 0.30 s | 0.53 s | 41.0 s | 0.30 s |
| Alert latency at the farm, p50 | 0.036 s | 0.16 s | 0.85 s | 0.044 s |
| p99 | 1.16 s | 0.99 s | | |
| max | 1.37 s | 1.02 s | | |
| Alert latency at headquarters, max | 1.70 s | 1.35 s | 1.19 s | 0.34 s |
| Samples saved | 19.7 M | 8.55 M | 89.8 M | 0.35 M |
| Link bits a sample | 21.2 | 14.2 | 18.9 | 18.1 |
| Link use while data waits | | 76% | 66% | |
| Samples an edge CPU-second | 0.68 M | 0.65 M | 0.84 M | 3.98 M |
| Edge peak memory | 374 MiB | 388 MiB | 386 MiB | 942 MiB |
| Gateways behind, at worst | 0.51 s | 0.51 s | 1.20 s | 0.71 s |

`windsnap demo --exit` passed on two cores (`taskset`), and compared 224,717 samples.

The codec at this commit is the first, simple one. The violations were counted by a plain comparison: the story's alerts and no others, one snapshot id each,
and every saved raw sample equal to the generator's with none absent. The independent promise checker came later.

A farm's edges used 2.3 to 2.8 cores in all, at 1.8 M samples/s and at 9 M. So their cost was in batches and messages, and hardly in samples.

## The other runs

The first try ran all four at once, which took the load average to 300.

| Run | Commit | Result |
|---|---|---|
| `single` | `d7ee776` | Picture p99 1.78 s, alert latency p99 2.44 s |
| `storm` | `d7ee776` | Picture max 11.1 s |
| `wide` | `d7ee776` | Picture 62.7 s |
| `storm`, all at once | `c988d85` | Picture max 15.1 s |
| `ingest`, all at once | `c988d85` | 3.73 M samples a CPU-second, 1,445 MiB, gateways 3.8 s behind |
| `single`, all at once | `c988d85` | The starved edges took each other for dead, and gateways fell 80 s behind. All 200 alerts were complete, with a picture p99 of 69.8 s |
| `wide`, all at once | `c988d85` | **Failed.** Its alert had not been raised when the story ended, and the player of that commit did not wait for it |

## Against the baseline

The baseline and `a08fd37` ran alternately, three times each, on a 32-core machine that ran nothing else. In each run `single` went beside the others, which came in turn:
`wide`, and then the last three together. Every run drew a seed of its own. None had a violation.

| | Baseline | `a08fd37` |
|---|---|---|
| `single` picture p99, s | 0.49, 0.59, 0.50 | 0.46, 0.45, 0.44 |
| `single` picture max, s | 0.57, 2.66, 0.51 | 0.71, 0.48, 0.46 |
| `single` alert latency p99, ms | 22, 79, 65 | 64, 65, 28 |
| `single` alert latency max, ms | 39, 123, 193 | 148, 342, 196 |
| `storm` picture max, s | 4.23, 4.00, 4.12 | 0.93, 0.95, 0.87 |
| `wide` picture, s | 42.4, 44.1, 43.0 | 7.5, 7.0, 7.1 |
| `ingest`, M samples a CPU-second | 2.92, 2.95, 3.04 | 5.40, 5.25, 5.85 |
| `ingest-one-rule`, the same | 7.29, 6.93, 7.35 | 10.6, 10.4, 11.5 |

A lone alert was near its floor from the first commit, and its alert latency has not improved. The codec made the difference for storms and wide alerts.
