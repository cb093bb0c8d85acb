# What moved first

**The problem.** A snapshot has up to 1,000 streams of a turbine, and an engineer must guess which to plot. We wanted them ranked by when each left its earlier range, with no model of any stream, and with "nothing stands out" when that is so.

A plain range fails at once: wind, power and anything else that wanders leaves the range of its first 10 s in nearly every minute.

**The choice** (`sample/departure`). Follow the width of the range as time goes by. Noise hardly widens it, a random walk widens it as the root of the time, and a drift in step with the time. A stream stands out if its range grew four times faster than the time. That takes one pass.

## Method

`experiments/planted-causes` takes drawn minutes of seven public recordings, five measured and two simulated. It plants a step, ramp, lag or growing swing in one channel, 3 to 15 s before the middle, and effects in one to five others, 0.5 to 6 s later.
Each is 4 to 20 times the range that the channel's minute had. Those sizes are our own choice, and a smaller fault is mostly not found. There are 300 trials of each recording.

## What was tried

The share of trials with the cause among the first three, on seed 1:

| Where the stream left | Stands out at | Bridge accel. | Bridge strain | Kite | Tower | Grid loss | Spar | Sonic |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| After its least range for the time | 2.5 | 100 | 70 | 58 | 100 | 4 | 68 | 99 |
| | 3.5 | 97 | 77 | 67 | 97 | 4 | 73 | 99 |
| | 5 | 89 | 82 | 67 | 88 | 4 | 75 | 92 |
| At the knee of its range's growth | 3.5 | 97 | 81 | 76 | 97 | 100 | 87 | 99 |
| | **4** | 96 | 85 | 76 | 94 | 100 | 88 | 98 |
| | 5 | 89 | 84 | 73 | 88 | 98 | 85 | 92 |

**The first was wrong,** and not only weak. The grid-loss run has a real trip at 30 s, and it dated power's fall at 14 s, where a slight drift had passed the margin.

The limit was chosen on seed 1. On two new seeds, 11 and 12, the cause was among the first three in 90% and 92% of trials. It was not listed at all in 2 to 3%.
The kite (71% and 79%) and the bridge's strains (85% and 86%) are the worst. Those recordings have sudden events of their own, such as the kite's changes of phase, which really do come first.
With nothing planted, three recordings list nothing in 99 to 100% of minutes. The spar turbine lists nothing in 53%, and two of its 112 streams on average.

## Not built

- A fault in the window's first 10 s, or a drift that began before it, is not found. The page says so.
- A sensor that fails, and sends only bad samples, has not left its range.
- Headquarters doesn't know which kinds share a gateway. So only one kind of one turbine counts as one clock, and the reader chooses the error between others, as in the sequence of events.
