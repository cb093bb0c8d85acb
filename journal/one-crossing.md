# From the recorder to "complete", in one crossing

## The problem

In `site-failure --twin`, the slowest lone pictures of every run had a switch, and took 2.7 to 3.8 s ([failure-tail](failure-tail.md)). A takeover lists its last second as late, and the record then waited in turn for:

1. the answer to a piece of that span that was on its way (0.6 s),
2. the answer to a check of its digest (0.6 s),
3. the word that its alert was no longer `Checking` (0.3 s).

**The limit** is one crossing, 0.3 s, after the last listing's samples can be pulled. A lone picture with no fault has 0.4 to 0.5 s.

## Method

The host withheld 15 to 46% of its processors in every real run that was tried here, so those gave only counts and profiles. Times are virtual, from a throwaway story: 12 turbines at 10 Hz on six edges, with twins and a switch in the first rule, which raises half of the alerts.
An edge is killed, the leader frozen, the next leader cut off and an edge killed, and 20 windows end just after each. It has 105 lone pictures, and a tap logged each message. Each cell is one run of one seed, and unchecked. The link is never full there, and processors take no time.

## What was changed

A check, or the word `Checked`, now names the messages that it must follow, and headquarters (HQ) holds it until it has saved those. If one differs, so does what follows it.

| One build, with each part switched off | Over 0.8 s | Slowest, s |
|---|--:|--:|
| With all four | 2 | 1.24 |
| Without the word that follows its checks | 5 | 1.39 |
| Without checks that follow a piece | 4 | 1.39 |
| Without checks before the Welcome | 4 | 1.38 |
| With a deputy's copies moving an end past a hole, as before | 8 | 1.36 |
| With none of the four | 9 | 1.99 |

Commit 61d62c0e, from before them and from before the work on takeovers, had 14 and 2.01 s. At full size, with everybody's changes, the p99 fell from 4.5 s to 1.2.

| Other changes | Their own gain |
|---|---|
| An HQ machine that reaches no other voter lets its farms go as soon as it has no leader, and the farm takes its spare | The next Welcome comes 1.8 s after the cut, for about 5. Bulk stood still meanwhile, on a link that lone pictures fill to four fifths |
| The Welcome goes before disputed records are reopened. Only a cut's end waits for that | Not timed. Reopening was a third of the hello's processor time, and rewrites a storm's rows |
| A briefing that is a round trip old holds for each end until that could have been acknowledged | Not timed. One traced election came just too late, and 12 of 20 pictures then waited for the Welcome |
| Pieces share messages before the Welcome, and in a deputy's copies | Not timed. Such a piece's envelope was 85 bytes, and its samples often 40 |
| Checks for a window that ends later are bulk | Not timed. A takeover made up to 430, all ahead of the ends |
| A report works out once what its late changes mean | `outdateUnfinished` was 9.5% of all edges' time in a starved `site-failure --twin`. `BenchmarkReportThatOutdatesAStorm` went from 4.7 s, on crowded cores, to 19 to 80 ms |
| Small pieces and gaps share messages, and notes are compressed | 240 to 92 bytes a piece in a small `long-backlog`, one run each |
| A late span that has crossed is no longer a job | Counted only. The uplink's loop was 4 to 8% of the edges' time in `stages` |
| Source stages hear of a cut ahead of the pulls that wait for it | Not timed. In a starved backlog, about a quarter of the pulls that timed out lacked that |
| Old gaps are asked for by the clock | None. A record's gaps got their news 13 s apart, and made two revisions |

## Options for the word

| Option | Verdict |
|---|---|
| Commit `Updated` as the samples are sent | A new connection would send the alert as checked, without them |
| Have the ledger revise the alert at each listing, so that a word lapses by itself | It changes what a command means |
| Send the late span again with the window's end | Acknowledged samples would cross twice, and a later listing is not covered |
| Take a piece on its way as checked, if its digest is the same | A check also renews HQ's notes |
| **A word in the alert's row, for one `Rev` and one connection** | Chosen. A later listing takes it back, and a new connection voids it. The ledger's way goes on beside it, so to lose it costs only time |

It is given only for first records of lone alerts, and never while samples may move. Only a lone window's last seconds have checks follow each other, since a backlog's listings would each make one.

## Wrong guesses

- **That bytes were the way.** A rig with the real transport, 90 turbines and the story's sizes had a median of 0.43 s and a p99 of 0.67 with no fault, and 0.80 with HQ's machine frozen every 18 s. A lone picture's envelopes are a few percent of it, by estimate.
- **That a lost last packet costs a round trip.** Ends have repairs, and none of that rig's 564 calm pictures took over 0.7 s.
- **That a new leader of HQ keeps lone pictures behind a storm.** In one full-size run, some 20 took 8 s when HQ's machines failed. `BenchmarkNewLeader` gives 0.8 to 0.9 s, and [a queue for the storm](../experiments/judge-haste/README.md) gained nothing. In the simulation, six such faults cost at most 0.89 s. **Those 8 s are not explained.**
- **That snapshots still make much garbage.** [That was done](garbage.md). They take about 12% of the edges' time, of which the codec is over a third. Only the pins of a storm's notices were left, at 0.7%.

## What stands in the way

| Goal | Now | Why |
|---|---|---|
| Lone pictures in 0.8 s | 1.2 s at full size. The slowest still have a switch, and take 2 to 3.5 s | Those were not traced at full size. In the simulation a takeover's listings go on for up to 0.95 s, each takes the word back, and a switch's piece waits for its carry. The word also waits for the checks of periodic kinds, since the ledger doesn't say why an alert is `Checking` |
| A full link in recovery | 35 to 50% | In a small `long-backlog`, 9,900 pulls failed and 6,400 brought nothing new, for 3,900 that had samples. Most failures waited 0.4 s at a starved holder, and the rest were refused at once, probably for dates in doubt. A piece beside a span that is held so is read, coded and dropped: 3.0 MB, for 11.3 that crossed. To send either sooner bears on answers, and was not tried |
| The ledger in `stages` | 15% of the edges' time in the catch-up | Each report still walks every unfinished alert twice, for its late changes and for its doubts, and sorts all doubts again |
| `flood` in 1.3 s | `BenchmarkFlood` stores 27,000 alerts a second on four cores | It takes about 76 µs of a processor for each row, and nothing has over a quarter of that: rows 26%, the collector 23, compaction 14 and applying 12. It needs one row for a run of alerts, which is a new format |
