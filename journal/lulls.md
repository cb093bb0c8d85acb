# What a calm farm need not do

**Problem.** `site` took 3.9 cores, against a goal of 2. With the example rules, which have `silent` on every sensor, a farm took twice as much as without.
Much of that went by the clock, and so [made the cliff](the-cliff.md). In one calm run, fetches and reviews had also taken 36% of the edges' time.

**Method.** Throwaway stories of 36 s, with 27 turbines on three edges, so that an edge has the load of one in `site`. Each figure is one run of seed 4101, on three quiet cores of an AMD EPYC virtual machine.
The generators shared those cores. Like runs differ by 3 to 8% in all, and by more for one function, so only the large rows show anything. Figures are thousandths of a core, over all three edges, from profiles.

## The fetches were no fault

The stories add the example rules 5 s before they begin, and each then catches up on the 45 s that the farm has. That took the story's first 20 s. After it, a calm farm fetches next to nothing.
So `starved`'s ration, which goes by the minute before, is raised by that catch-up, and falls when the catch-up gets cheaper.

## What each change gained

With the example rules, in 15 calm seconds of a longer story. Each column is of a build that has those before it, and other work of the same day.

| | Before | Still switches, and runs in waves | Lulls |
|---|--:|--:|--:|
| Moving frontiers on | 355 | **88** | **48** |
| Tasks | 279 | **139** | 106 |
| Pushes | 86 | 69 | 46 |
| Allocation and collection, which overlap those | 290 | 151 | 122 |
| All | 1,643 | 1,150 | 1,003 |

The first row is the switches' gain, and the second that of the waves. Without the example rules, neither gained anything: 695, and then 716.
Lulls took that farm to 660, and its source stages and tasks from 186 to 134. In `ingest` those went from 113 to 104, in a run that was 8% slower in all: 6.8 M samples a CPU-second, from 7.1.

A story of two minutes, without the example rules, took 0.86 cores before, and 0.69 with all this and the day's other work. Its 20 alerts took 11 and then 7 ms at the median, and 123 at most both times.

Varints without a branch for each byte, a tight check for marks, and fewer allocations for an entry came with the last column. Each aimed at 1 to 3%, and none was shown alone.

## The cliff is no lower

The same builds, with 0.6 of their own processor time for 25 s:

| | Before | Still switches, and runs in waves | Lulls, and holes once a second |
|---|--:|--:|--:|
| The ration, in cores | 0.97 | 0.71 | 0.63 |
| Share taken | 0.54 | 0.43 | 0.37 |
| Frontiers going on by the clock | 204 | 120 | 91 |
| Gateways caught up, s | 21 | 17 | 18 |
| Edges dropped | 0 | 0 | 1 |

**A cheaper calm farm gets a smaller ration, and what being late costs has hardly fallen.** So the share is worse, and about the same for each core. In the last run intake had a quarter of the time.
Frontiers took 14%, pulls 13%, collection 10%, tasks 10% and fetches 8%. A channel that is tested for silence can't wait for what is unread, so it unpacks each late entry for the general path.
Alerts that needed a review came 33 s late with the first build, and 58 s with the last.

The last two runs also seemed to miss alerts. Their story ended 20 s after the starving, with reviews still at work, and a run ends once it has as many alerts as its story is sure of, whichever rules raised them.
With 55 s more, and the day's later work on backlogs, none was missed. That run took 0.51, dropped no edge, caught up in 8.6 s, and had alerts up to 32 s late.

## Still switches

A group of switches has no chain, so each step of its frontier judged every sensor anew, three times: for the frontier, the samples and the hearings. It takes a step at each sign of life and each beat, twenty a second.
Nineteen of those give nothing. Two ways were weighed:

- Fewer steps. That delays every alert whose rule has an "only while".
- The same steps, from one finding: that nothing but a stop in the signs of life could put a value in doubt. It is made by the ordinary judge, on all later time, and dropped at any news and each second. **Chosen.** A test holds the two feeds equal, stretch by stretch.

The first build asked the judge about a span that ended at `Forever`, on which one of its loops never ends.

## Runs in waves

A task queued either frames or runs. Once it had a run, and another input held it back, that queue was never empty again, so every later frame became a run for each sensor. Those were then sorted, at 136 bytes each.
Frames now follow runs. One message's runs are of different sensors, so their order among themselves doesn't matter, and they are left as they came. Tests of silence take frames whole too.

## Lulls

A resting task is fed once a second, but its channel was still pushed ten times: a frame made, two maps searched, a survey, a guard and a tape, all on cold caches. After each push, readers on the source stage's own edge now say what they can do without.
For a resting task that is the range that its guard has passed. For a dozing one it is anything, until a second before its "for" could run out. A sample beyond that range goes at once, and a task that wakes ends the lulls of its other inputs.

Readers on other edges, leading steps and gauges get no lull. The first would need a message back, and a way to end a lull across the network.

## What is left

`site` is still flat. Of 660 thousandths, reading sockets and TLS take 67, parsing line protocol 56, the runtime's scheduler 43, allocation 38, tasks 36, the log 35, making entries 27, collection 27, feeds 28, trends 23 and watches 17.
One loop for the live path, and one write to each peer, were not built: the scheduler and the mesh's writes are together a tenth of that. Nor was a plan for each message shape. So the goals of 2 cores and 12 M samples are missed.

One calm run, with lulls, fell behind for all its story, while the machine's other cores and its disk were swamped. Its history had late entries, and reading those back made the rules' catch-up far dearer.
