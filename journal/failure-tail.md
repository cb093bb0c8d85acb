# The tail of pictures after a failure, on real wiring

## The problem

`site-failure` had a median of 0.55 s, and a p99 of 18 and 26 s. Gateways' timeouts explain 5 s of that.

## Method

Throwaway log lines gave each pull, wait for dates, look, late span, repair and verdict, and were merged by time. Two things were traced.

- **The simulation,** where only timers take time: `TestPicturesOfFieldGatewaysGoOnWhenAnEdgeFails`. It has three gateways a turbine, and a window that ends every 300 ms after the fault. Its gateways leave after 3.1 s.
- **A short `site-failure`** on real processes: 20 to 27 turbines, six edges and a fault every 18 s, on six or eight cores.

## Timers

The figures are from the story in which an edge freezes for 6 s. Each row has the changes above it too.

| Cause | Change | Slowest picture, of windows that end after the gateways have left | Last picture that needs a held gateway, from its leaving |
|---|---|--:|--:|
| | None | 17.7 s | 6.1 s |
| A resend, or a woken edge's copy, put a right clock in doubt for 1 to 10 s. So did a late first entry at a new primary | Repeats that come on time are no news. A doubt ends once one run of stamps leads from before it to the old lag (`dating/caughtup.go`). A new watch recalls the log (`source/rewatch.go`) | 16.6 s. Cut off, 5.8 s became 2.4 | 2.9 s |
| The woken edge reported what it had doubted while it was away. Nobody owned that wait, which took 15 s and a look to end | An edge that has been dropped forgets its doubts, as one that has stopped does | 2.4 s | 2.9 s |
| The gateway's silence crossed the link. To take it back took two round trips, and two retries of a second | Pieces wait for a source that fell silent as an edge went, for 6 s at most (`source/heldup.go`) | Under 0.6 s | 0.9 s |

On real processes, a standby's copy of a window's end also made the primary forget what it had watched of those kinds. Their next late entry then began a doubt of 14 s.

## Repairs

Each edge took in late spans in rounds. Pulls, markers and new windows all waited for a round's end, and that for its switches' carries: up to 2.5 s after a fault.
Each channel now goes at its own pace (`source/repair.go`).

A new window also waited until every channel of its edge was repaired, which a backlog put off for 6 s. And pulls of late samples had the class of bulk, and waited up to 10 s behind a storm's.
Windows now open by channel, and such pulls have the class of the past.

## On real processes

These are single runs of the short story, on a machine that was otherwise very busy. Other changes landed between them, so no row is one change's own gain. Only the last was checked: its answers were right, two alerts were late behind held gateways, and three records were unfinished when it was stopped, 8 s after its story. Seconds are for lone pictures, without the class `held`.

| Build | Seed | Median | p99 | Slowest `held`, from its gateway's leaving | Looks |
|---|---|--:|--:|--:|--:|
| Doubts end on catching up | 6101 | 0.60 | 11.8 | 14.8 | 5 |
| With the rest of the timers, and repairs by channel | 6101 | 0.61 | 2.5 | 7.2 | 0 |
| The same, twice | 6103 | 0.55, 0.55 | 4.2, 13.2 | 12.3, 17.2 | 2, 0 |
| With windows by channel, late pulls first, and echoes unwatched | 6103 | 0.63 | Over 28 | Over 35 | 11 |

**The goal of 0.8 s is missed.** After a kill or a freeze, the slowest in the last three runs took 3.1 to 3.3 s. All that was slower followed the return of an edge that had been cut off for 6 s, with a third of the field gateways held.
In the last run that edge reported doubts once more. It seems to have formed them after it knew that it was dropped, and before it had a leader. It now forgets those too, and looks have a head start. Neither was measured.

A short `dips`, with four storms and the third row's build, had storms' pictures within 0.86 s and lone ones within 0.97 s. Storms' alerts took up to 1.6 s when the leader died, and 6.0 s behind a frozen edge.

## Where the rest goes

| Picture | Takes | Why |
|---|---|---|
| Its window ends as its field lane's primary fails | 1.0 to 1.5 s | The edge is dropped after 0.6 s, and a feed then starts. A standby stands in only for batches |
| It has a switch, and entries have strayed | 2 to 3 s | The record is held while the late span is carried, checked across the link and acknowledged, and then that word crosses |
| A cut-off edge returns while its gateways' backlogs are coming | 10 s and more | Its copies and the resends interleave. Those that come first are no echo (`series/echo.go`), so the outline sees a step, and holds snapshots until two looks have ended. Late spans of 8 s and more are sent again meanwhile |

## Looks

A look dated every sample of its lanes, at 0.5 to 1.1 µs each. In the short run, single looks took 10 to 24 s, and changed nothing.
Looks also went in rounds, so each waited for the slowest of the round before.

A look now seeks evidence first (`series/evidence.go`): in the headers a time in the future or far back, a void or a mark, and in the samples an offset, or a stamp that goes back and is no exact resend.
With none, dating would change nothing. `TestDatingChangesNothingWithoutEvidence` holds the two together.

| Also weighed | Why not |
|---|---|
| Headers alone | They show neither an offset that the ledger has yet to commit, nor one sensor's step within a long message |
| Prove each resend by its values, in the log | It needs a read and a worker for each doubt. Stamps that climb unbroken to the old lag show as much, at once |
| Have standbys watch too | It doubles that part of the hot path |
| Delete the pauses between one turbine's looks | They are no throttle. A backlog would move once for each look |
| Delete the limit of eight looks | Each holds up to 12 minutes of a turbine in memory |

A turbine that has ever had an offset gets none of these short cuts, since a repeat may then be from before a step.

Looks are still the largest cost after a harsh starving ([the-cliff](the-cliff.md)). That was not traced.

## The second pass

### Method

A short story on real processes: 36 turbines, five edges and the whole farm's storm, on eight quiet cores of an AMD EPYC virtual machine. Every 18 s an edge fails for 6 s: one is cut off, the leader is frozen, one is killed, and the leader is cut off.
It has 130 lone pictures, so its p99 is the second slowest. Each survivor gets nearly twice the share that it would at full size. Log lines gave each pull, entry, late span, wait and seal. Each row is one run of seed 21, and none was checked.

| Each row adds | p99 | Slowest | Slowest `held` | Reports of doubts | Looks |
|---|--:|--:|--:|--:|--:|
| Nothing | 2.76 s | 11.9 s | 16.8 s | 3,359 | 2 |
| First copies only, shorter late spans, and pieces that wait for a gateway that is catching up | 2.09 | 5.1 | 4.2 | 267 | 0 |
| Seals and feeds of a window's end are live work | A picture had waited 30 s when the run was stopped | | | 697 | 11 |
| Resends are found after a takeover, no carry 30 s back, and a storm's late spans are bulk | 2.06 | 2.1 | 3.8 | 247 | 0 |
| The ledger ignores a dropped edge's doubts, and field samples have a stand-in. Disks were in memory | 2.71 | 5.4 | 1.5 | 391 | 11 |
| An edge that has just returned doubts no other's lane. Disks were in memory | 1.38 | 3.7 | 4.0 | 71 | 0 |

The two runs with looks each met a race, which the traces explain below. Changes within a row were not run apart, and other work on the live path landed between the rows. No run was at full size.

### Causes

**The wrong guess** was that the longest tail came from interleaved copies. Those cost 5 to 17 s. The tail of 30 s and more came from **the returning edge's own doubts.**
An edge that hears nobody takes on every lane. The first late message that it reads starts a watch with no past, which puts a clock in doubt for an hour back. Nobody else owns that wait, so it lasts until a look has been called for it as left over.
Two earlier patches had the edge forget such doubts, and both depended on its knowing its standing.

| When it reports | Now |
|---|---|
| Before it has heard that it was dropped | The ledger knows, and ignores all but its moves (`state/late.go`) |
| Once it is live again, for the second in which it still places work by itself | It says nothing of a lane whose primary has stayed (`source/undated.go`). The 5.4 s above was this, and so it seems were the 11 looks of a run with twins |

| Other causes | Change |
|---|---|
| Resends and old copies broke the watches' runs and the feeds' steady chains | Both get only first copies (`source/resends.go`). Two streams that are each in order have first copies that are too. The log keeps everything |
| A late entry that there was no time to sift listed 8 s before it | A sensor's pace goes only by earlier steps, so it is 3.5 s, or one step within a steady chain (`series/reach.go`) |
| A cut-off edge's carry, made 30 s back, was joined to its turbine's other strays. So 30 s of every kind was reviewed and checked | Strays stay apart as other late spans do, and such a carry is made 2 s back |
| A backlog's piece was told as a gap. Its seams then took a second or a round trip each | Pieces wait while a source that is under 10 s behind is being heard |
| A new primary's pulls queued behind its feeds' starts, and each read all the logs | It sends a window's end from one read of its own, as a standby does for batches. Two such pictures took 1.0 and 1.1 s, after 2.0 and 2.1 s in the second row |

| Also weighed | Why not |
|---|---|
| A watch for each taker | A step back often comes with a reconnection, so the first message of a new stream needs its values checked anyway |
| Don't log resends, as for twins | A resend counts as a hearing |
| A third disk while the standby is late | It would unblock a line gateway after 0.25 s, for 0.6. But the standby could then no longer vouch for all entries, and the primary's failures set the p99 |

**What failed.** A move's copy repeats its original, which is then voided. The first build took it for a resend, and lost samples in `TestARecordIsInDoubtWhileANodeThatSteppedBackIsAway`.

### Where the rest goes

**The goal of 0.8 s is still missed.**

| Picture | Takes | Why |
|---|---|---|
| Its window ends as its field lane's primary or standby fails | 1.0 to 1.5 s | 0.55 to 0.7 s until the edge is dropped. A line gateway sends nothing meanwhile, since it awaits an answer. Its next message takes 0.05 to 0.4 s, and the crossing 0.3 s |
| The same, with a switch or a seal, or on a new primary that is full | 2 to 3 s | Each takeover lists its last second as late, so switches are carried and checked, and steps sealed again. Live turns waited up to 0.6 s behind feeds' starts and catch-ups |
| It has a switch, and ends just after an edge's return | Up to 3.3 s | That edge lists its old copies as strays. The carry that follows queues behind reviews |

Other stories had one run each, unchecked and with disks in memory unless said:

| Story | Result |
|---|---|
| `--twin`, 24 turbines and three faults, before the last row | Lone pictures had a median of 0.53 s, and 3.3 s at most |
| `--twin`, 36 turbines, on disk and before the last two rows | **It collapsed.** After the second fault gateways were 10 s behind, lanes that moved began with late samples, and 272 looks followed. Edges were dropped again and again, and the run was stopped. It used 76% of its cores. The earlier build was not tried |
| A short `peak-failure`: 54 turbines, six edges, two faults of edges and two of HQ's machine | A p99 of 0.72 s, and 0.73 s at most |
| `dips`, 30 turbines | Storms' pictures within 1.0 s, and lone ones 1.4 s. Storms' alerts had a p99 of 0.53 s, and took up to 5.4 s |
| Small `site-failure`, checked, on a crowded computer | Every answer was right. Five alerts were late, by up to 7 s, and were not traced |

## The third pass, at full size

### Method

Every run had 90 turbines and ten edges, on 16 cores of an Intel Xeon virtual machine whose other 16 were very busy. Log lines gave each pull, late span, repair and stored piece, the link's queues four times a second, and each long hold of the uplink's lock or the ledger's.
The short story is 99 s of seed 8802: the storm, and then an edge is cut off, the leader frozen, an edge killed and the leader cut off. It has 200 lone pictures, so its p99 is the third slowest, and the count of slow ones says more.
Each cell is one unchecked run, with disks in memory except in the first row.

| Each row adds | p99, s | Over 1.5 s | With `--twin`: p99 | Over 1.5 s |
|---|--:|--:|--:|--:|
| Nothing | 4.3 | 24 | | |
| Outdated alerts queue by the span that they owe. **Replaced below** | 2.4 | 9 | 30.2, and 20.2 on disk | 106, 96 |
| They share their debts. Lone pulls pass a storm's, at holders and at the limit of pulls. A storm's late causes wait with its others. Retries outlast a cut's revision | 3.8 | 19 | 4.5 | 69 |
| Checks and slow holders take none of the link's room. A twin's samples stay off the heap | | | 2.9 | 10 |
| The deputy stands in only for a silent leader. Repairs go before reviews | | | 2.5 | 8 |
| Shorter rests after a look at the cuts, and a cheaper look | 2.8 | 4 | | |

Changes within a row were not run apart. These counts are each one change's own: a look at the outdated alerts took up to 1.0 s, and then 28 ms. The deputy stood in 39 times, and then twice, for the two real failures.

### The whole story

These are single runs with `--until-lone`, in seconds, for lone pictures without `held`. The engine from before was not run so on this machine. On another, with 13 cores, its p99 was 130 s, and with twins its pictures had not all come 150 s after the story.

| Seed | Twins | Disks | Build | Median | p99 | Slowest | Checked |
|---|---|---|---|--:|--:|--:|---|
| 8803 | No | In memory | The last row above | 0.58 | 1.48 | 3.7 | No |
| 8803 | Yes | In memory | With lost packets first | 0.57 | 1.72 | 3.8 | No |
| 8804 | No | Real | The same | 0.57 | 2.78 | 3.6 | Yes: 16 alerts were late |
| 8805 | Yes | Real | With last pieces that keep their class, and no added log lines | 0.61 | 2.84 | 4.8 | Yes: none was late |

On seed 8804, just seven pictures took over 1.5 s, and the seventh is the p99. All were of the one rule whose picture has a switch, as were the five slowest of the first run. The last two changes' own gains are not known.
Twelve of its late alerts took 4.7 to 5.4 s, as they do behind a held gateway. Four took 1.1 to 1.5 s. None was traced.

Neither check found a wrong or lost sample. Each also said that about 6,000 unfinished records of the storm did not name their numbering. That was the check's fault: it held them against a later download.
In all 200 that were looked into, the record still awaited the whole group. The check now allows for just that, and has not been run at this size since.

### Causes

**The wrong guess** was that the tail was in the takeover, or in looks at clocks. One run that collapsed had only 17 reports of doubts. It was in the uplink: **lone pictures alone take about four fifths of this link.**
So a second in which it is idle, or carries something less urgent, takes four to make up, and the next fault comes first. That was the collapse with twins, whose edges have less time to spare.

| Cause | Change |
|---|---|
| A late switch outdates all 6,030 alerts of the storm. Each answer from HQ had the leader look at them all, and each walked the farm's groups, under the session's lock | Alerts with like parts share one debt (`uplink/updated.go`). The first try, queues by span, ended the looks and left the walks |
| A lone picture's vibration is a large pull. It queued at its holder behind hundreds of the storm's, was refused after 3 s, and queued again, for up to 25 s | It is due from its window's start (`needsOf`), and has its own limit of pulls |
| Pulls under way counted as a second of the link, though they were checks, or stuck at one edge. The link was idle for seconds | A check counts as its envelope. A lone picture ignores pulls that are over 1 s old |
| A few turbines' late causes of the storm counted as light, and went before everything | They rank as their rule's other causes do |
| A revised cut has new jobs, which knew of no retry. So 0.1 s became 0.5 | A pass notes the first retry, and a failure wakes the new job |
| The rest after a look at the cuts was four times its length, which was mostly a wait for a processor. Late spans went unseen for 2.5 s | It is at most 0.2 ms a job |
| A busy leader's briefings were late. The deputy's copies once halved the rate of its connection for 3 s | The deputy also needs 0.1 s of silence on the mesh |
| On a returned edge, a switch's repair took 6 s among catch-ups | Repairs, carries and reads of strays have a look's head start |
| A bulk piece that lost a packet could not be promoted, and waited 7 s behind others' causes | A promotion reaches messages in flight too (`satlink/promote.go`). The runs here had a blunter form, in which whatever was lost went first in its class. On a faded link that put snapshots by hand ahead of an alert's |
| Twenty windows' ends filled the link for 2 s, so causes counted as held up. The last pieces then went as bulk, and took 1.2 to 1.8 s | On a link of 2 Mbps or more, a lone picture that has kept up keeps its class for its last piece |

A reader found a stall in the shared debts. They are widened by up to 0.4 s, so one can hold the edge of another cut's late span. If that cut ended first and was over an hour old, its answer was forgotten, and the storm's revisions waited for a new connection.
What is forgotten is now written off: `TestAStormOwesNothingOfANeighbourThatHasBeenForgotten`.

### Where the rest goes

**The goal of 0.8 s is still missed.** The median is 0.57 s, and 7 to 13% of pictures take over 0.8. These are traced pictures, from the window's end:

| Picture | Takes | Where |
|---|---|---|
| Its line gateway waits for a failed primary or standby | 1.0 to 1.4 s | Up to 0.55 s until the edge is dropped, 0.15 to 0.3 s for the gateway's next message, 0.1 to 0.3 s for the feed and the pull, and 0.33 s to cross and be stored |
| The same, on an edge that has also just become leader | 1.6 to 1.9 s | Its feeds start 0.4 s later, and each read of all the logs takes 0.1 to 0.3 s |
| It has a switch, whose lane moves | 2.7 to 3.8 s | The takeover is listed as late in two or three reports, and each needs a carry: 1.1 to 1.7 s until the switch's piece goes. A later listing outdates that, so its answer is awaited (0.6 to 0.9 s), it is checked (0.65 s), and the word crosses (0.35 s) |
| Its gateway was held, and is catching up as it ends | Up to 3.6 s | A backlog of 5 s comes in ten messages, while the clock is in doubt |

The first row is the floor of this design: a drop and a crossing take 0.88 s. To get under it, a gateway must be answered without the failed edge, and before that is dropped.

| Not built | Why |
|---|---|
| A copy says that its primary had it on time | It would spare the strays, and not the entries that waited for the drop. Those are listed too, and outdate a switch just the same |
| A piece on its way counts as checked, if a later edition has its digest | It would save the third row 1.3 s. But a check also renews HQ's notes, so it bears on answers |
| A quicker Welcome | HQ took 0.6 to 1.2 s over it, and a new leader sends only ends meanwhile |
| A cheaper `outdateUnfinished` | With the storm outdated, it holds each edge's ledger for 50 to 260 ms a report |

A run with `--until-lone` is silent for about 100 s after its last picture, while it asks for 200 of the storm's. That is probably why earlier runs gave no times.
