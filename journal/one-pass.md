# One pass over a lane's past

## The problem

After a failover or a restart, each task fetched its own past, each fetch read its kind from every log, and six pools and a layer of peeks decided who waited.
In `blackout` with 24 turbines, the edges read 10.6 GB from files and sockets in the 35 s after the return.

All runs are single and unchecked, on six cores of a virtual machine that the generator and headquarters shared. `last-two` had 45 turbines, its storm at once, and an alert on each turbine 0.4 s after the kill.
Other work on recovery landed between them, so the real runs don't give any change's own gain. The counts do.

## Sharing a fetch

| Option | Result |
|---|---|
| Keep what was fetched, and forget it when something is listed as late | What there was. It could share nothing with a caveat or a lost span, and each change of routing dropped it all |
| One goroutine drives all of a lane's tasks in step | Not built. A plain limit would wait for an hour's mean, and for any channel's repair |
| **A run takes only legs that were begun after its task last heard of a change** | Chosen. Such a leg is as good as its own fetch, so nothing is ever invalidated |

Tests of silence, prefix stages, feeds, the recorder and trends still decode for themselves. They share only the log's read.

## Each change by itself

| Change | Without | With | Test |
|---|---|---|---|
| Legs | | At most 1.1 decodings of a sample, for 13 rules or 121, after a restart, a backlog, or both | `TestEachSampleOfThePastIsDecodedOnce` |
| A lane's part is read whole for its third reader | Each of 50 kinds reads most of it | Under 3.5 times its size, for 300 entries or 3,000 | `TestALanesPastIsReadFromTheDiskAboutOnce` |
| A request has digests of the asker's entries | Each entry twice | Once | `TestWhatBothLogsHaveCrossesNoWire` |
| A late span that the front fetches afterwards gets no review | 297 s of samples decoded | Under 210 | `TestAFrontThatFetchesALateSpanAfterwardsNeedsNoReview` |
| Members that have all just started vote at once | First commit after 0.43 s | 0.03 s | `TestAfterABlackoutTheMembersWaitForNoLeader` |

Every edge is still asked. To read one log alone would be wrong where another has a void, or a second gateway's samples.

## Real runs

| `last-two` | Slowest alert after the kill | Lone pictures: median, slowest |
|---|--:|--:|
| Before | 5.9 s | 0.7, 4.9 s |
| Legs, on the scheduler | 10.2 s | 1.1, 11.9 s |
| And a suspect catch-up is live work, with its own leg | 2.4 s | 1.1, 2.9 s |
| The same and more, on another seed | 2.6 s | 5.5, 18.0 s |
| The same, on a third | 2.7 s | 20.7 s. Some, and the storm's, had not come 38 s after the kill |

| `blackout`, ten edges | Turbines | Alerts due at the return: median, slowest |
|---|--:|--:|
| Before | 24 | 4.1, 16.8 s |
| Legs and warm parts, with feeds in the class of the past | 24 | 8.6, 14.8 s |
| And feeds as live work | 16 | 3.1, 4.1 s |
| The same, at the small size on a busy computer. Checked: no violation | 6 | 1.1, 1.2 s |

**Both goals of 2 s are missed.** In `blackout`, a second goes on starting, and feeds then take 0.6 to 1.9 s, on cores that ten edges share. In `last-two`, feeds take 1.0 to 1.6 s on survivors whose live load is about half of their cores.

## What failed

- **Deadlines alone.** All legs went to other edges at once, where nothing could hurry them. Some waited past the call's 10 s, and were asked for again while the first was still queued. A leg now begins in its turn, and then goes first.
- **Warming a whole turbine** unpacked 1 kHz vibration for its other lanes' sake.
- **Reviews with no rest.** A span was listed four times a second for a minute. Where a second of samples took 2 ms to fetch, reviews decoded 3.3 times as much without their rests, for an alert 0.25 s sooner. At 20 ms it was 2.3 times, and 0.75 s. The rests stay.

## Backing up

After a failover, reviews cost as much as the catch-ups before them. Most were for resends that began a few seconds before a task's waiver, so its new front could not take their place, and each read a whole warm-up again.
A front that is still warming up now starts again just before them (`flow/moot.go`).

These are single, unchecked runs of a short `last-two`: 45 turbines, three edges of two cores, and six quiet cores in all. The leader dies as the storm's windows end, and four lone windows end in the next 5 s.
The last row also has cheaper coding and recording, which are not in the past's CPU-seconds.

| | The past: fetches, catch-ups, reviews, in CPU-seconds | Survivors busy for | Slowest lone picture | The storm's |
|---|---|--:|--:|--:|
| 0.5.0 | Not profiled | | 4.8 s | 9.2 s |
| One pass | 13.2, 7.2, 8.7 | 26 s | 7.3 s | 13.8 s |
| And fronts back up | 7.3, 6.2, 3.8 | 16 s | 4.9 s | 10.2 s |

The guess had been that quiet tasks starve the pictures of processors. But the link was 60 to 90% full until the storm's had come, and with twice the lone alerts that took 21.7 s. So much of the wait is the link's.

| Also weighed | Why not |
|---|---|
| A class below snapshots for quiet tasks | Only a fetch shows that a task is quiet, so an alert of the failover's seconds would wait behind pictures. To fetch those seconds first is a peek again |
| Hollow fronts | A hollow step still adds up each sample, and the fetch is the larger half |
| Starting every front 10 s early | All would pay, and a log with no hold may have dropped that |

## What is left

Light tasks keep their own agenda and take no turns, since they are on each sample's path. A review that is already waiting for its turn is not hurried when its task becomes suspect.
