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

## Stock parts

Release 0.1.0 claimed to be 22 to 25 times as fast as stock parts. Those parts waited until the window's end before they sent anything, which no good team would do.
Nearly all of the claim was that one choice. So experiments/baseline was made as good as we could make it, a step at a time.

Time to picture in seconds, one figure for each seed. The machine's load average was between 30 and 140 throughout, which shows in single runs.

| Sender | Values | `single`, p99 | `storm`, max | `wide` | `whole-farm` |
|---|---|---|---|---|---|
| Waits for the window's end, and shares no samples, as in 0.1.0 | Dictionary | 9.6, 7.4, 9.7 | 24.2, 22.8, 22.6 | 51.0, 51.1, 51.4 | 330, 336, 334 |
| Six slices, shared between alerts, paced, on one connection | Dictionary | 1.40, 1.47, 1.37 | 1.24, 1.06, 0.72 | 23.2, 26.9, 23.2 | 310, 305, 313 |
| Eight slices, four connections, and the end twice on ten more | Dictionary | 0.42, 0.48, 0.76 | 0.49, 1.02, 0.46 | 19.4, 19.0, 19.9 | 294, 286, 296 |
| Waits for the window's end, on one connection | Differences | 2.1, 22.4, 22.6 | 15.0, 14.8, 14.8 | | |
| Eight slices, on one connection | Differences | 1.25, 0.93, 1.41 | 0.41, 0.87, 0.39 | | |
| **Eight slices, four connections, and the end twice on ten more** | Differences | **0.48, 0.67, 0.49** | 1.15, 0.85, 0.50 | **15.4, 16.3, 15.2** | **172, 166, 168** |
| **Ten slices, one connection, and the last 1.2 s twice on two more** | Differences | | **0.53, 0.39, 0.40** | | |
| windsnap 0.1.0, in the same sitting | | 0.54, 0.60, 0.64 | 1.93, 1.31, 1.23 | | 142, 141, 137 |
| windsnap 0.1.0, on a quiet machine and other seeds | | 0.43, 0.44, 0.45 | 0.88, 0.91, 0.92 | 7.4, 7.4, 7.8 | 136, 136, 137 |

The bold figures are published. The two of 22 s were not explained. With Cubic, the first sender took 81 to 112 s on a storm and could not keep up with `single`. Cubic was not tried again.

### What mattered

- **Sending early** is worth 20 times on a storm, and 7 on lone alerts.
- **What is left of a lone alert's p99 is one lost packet**, which costs TCP a round trip or a probe timeout. More connections alone gave 0.99 and 1.45 s, against 1.44 and 1.32 s on one.
  Sending the end twice, on connections that carry little else, is what brought it to 0.5 s. It does the job of windsnap's repair packets.
- **Differences in converter steps, with byte stream split,** took a whole farm from 11.0 bits a sample to 6.8, against windsnap's 6.1 with all its headers.
  Small slices gained most, from 19 bits to 12.6, since each had paid for a dictionary. Vibration gains least, so `wide` went only from 11.8 to 10.8.

### Tuning

Slices and copies were tuned on seeds from 11 on, and the published runs are of seeds 1 to 3.

| `single`, with dictionaries: slices, and how much of the end goes twice | p99 on seeds 11 and 12 |
|---|---|
| 0, 20, 27.5, 30; 1 s | 1.13, 0.88 |
| 0, 15, 25, 28.5, 29.7, 30; 2 s | 0.68, 0.80 |
| 0, 15, 25, 28, 29.5, 30; 2 s | 0.51, 0.77 |
| 0, 15, 24, 27.5, 29, 29.6, 29.9, 30; 2 s | 0.74, 0.60 |
| 0, 10, 20, 25, 28, 29.3, 29.8, 30; 2.5 s | 0.79, 0.56 |

The last four can't be told apart on two seeds. The last was chosen for its storms, of 0.42 and 0.43 s. That was luck, as six seeds later showed:

| `storm`, with differences | Seeds 11 to 16 |
|---|---|
| The tuning for lone alerts | 1.10, 0.79, 1.10, 0.74, 0.39, 0.77 |
| The same, with only the last 1 s twice | 0.59, 1.12, 0.41, 0.86, 0.40, 0.41 |
| The same slices, on one connection | 0.92, 0.39, 0.41, 0.39, 5.08, 0.75 |
| Ten slices, and the last 1.2 s twice | 0.47, 0.64, 0.47, 0.55, 0.40, 0.52 |
| Those, on one connection and two spare | 0.54, 0.52, 0.53, 0.51, 0.44, 0.52 |

A storm's stream takes a quarter of the link, so its second copies probably queue behind one another unless the slices are short. The storm got its own tuning, which is generous: a real sender would have to choose between the two as it ran.

### Failures, many alerts, and a storm's true windows

The first comparison gave a storm the window of its first alert only. With each alert's own, two of three seeds took what they had: 0.53 and 0.40 s. The third took 9.7 s on its one connection, which was not explained.
So the shorter window was not why the stock parts beat us there.

| Seed 21, on a busy machine: slices, and what goes twice | `peak-failure`, p99 |
|---|---|
| The tuning for lone alerts | 9.37 |
| 0, 20, 28, 29.5, 30; the last two | 2.26 |
| 0, 20, 27, 29, 30; none, on eight connections | 1.67 |
| **0, 15, 26, 29, 30; the last** | **1.55** |

Forty windows that end or begin in half a second leave no room for 2.5 s of copies.

`alert-rate` doesn't fit the link at the 12 bits a sample that these slices take. The lone tuning gave 132 s, and four with two or three slices 30 to 52 s. All four sent nothing for an alert's first 20 s or more, which wastes the link at the run's start.
Cutting each busy turbine's stream on one fixed beat, in place of each alert's, was not tried, and might do much better.

### Wrong guesses

- We expected to stay several times ahead on lone alerts, as we are of a sender with one connection. Two copies of the last few kilobytes closed that gap.
- We had taken Parquet's own encodings of floats for the best that stock parts could do, and so our codec for 1.8 times better. Given the converter's step, twenty lines come within about 10% on a whole farm.

### What we can claim

Level on lone alerts, behind on a storm, and 1.2 to 2 times as fast where the link is the limit. The stock parts leave out the gateways' batches, which are worth up to 0.1 s, and all of the work that makes a picture trustworthy.
windsnap's case is that it does that work at about the speed of a bare file copy. A storm is the one place where the copy shows that time is left to win.
