# Simulation: the whole system in virtual time

## The problem

The edge engine had only run without faults. Real-process scenarios take minutes each, can't drop unsynced
writes, and reach a few dozen fault orders a day. The faults that lose data are the rare overlaps of two or three.

## What was built, and why

`internal/testbed/simulation` starts the production edges, headquarters, transport, gateways and API in a
`testing/synctest` bubble, on a network and disks in memory. It was the only design built. The alternative, a
deterministic simulator of the pure cores alone, would replay exactly. But only five of the bugs below (3, 9, 15, 19 and 21)
lay within one such core. The rest were in the code that joins them.

The price is that **a seed fixes the fleet, the data and the faults, but not the order of goroutines**. Nearly every failing
seed failed again at once. Seed 597 failed 3 runs in 4, and then stopped failing after unrelated changes with its bug still
there; the bug was found by going back to the older commit. So a kept seed is a weak guard, and the worst bugs also got a story or a unit test.

A turbine has 14 sensors at 10 Hz, so a seed of a few virtual minutes costs about 2 CPU-seconds. The expected alerts come from running
each rule over the sources' signals in one task that never stops. That shares `stage` with the engine, so it tests
failover and replay, not arithmetic. The independent checker in `promise` was not used: it takes its fleet from a
frozen story, and assumes that rules never change.

Seeds up to 1,000 have 1 to 6 faults on a perfect local network. Later ones add jitter, sync times and up to 10 more faults, and those
after 4,000 add faults of minutes and slow replays. Each step found bugs that the one before had not.

## Runs

| Seeds | Code | Failed |
|---|---|---|
| 1 to 700, and 1,001 to 8,600 | Changing, as each bug was fixed | 61 of the first 700, mostly from wrong checks and bug 1; then 22 |
| 8,601 to 9,900 | With fixes 1 to 25 | 1, which was bug 27 |
| 10,214 from 10,001 on | With fixes 1 to 17 and 25 | 20 |
| 10,294 between 30,008 and 42,000 | With fixes 1 to 25, and no excuse for a breach | 12; all but 41861, a stated limit, were mended later |
| 10,170 between 100,009 and 112,700 | With every fix up to the starved seeds | 1: 108145 |

The link was down for 24 virtual hours (527 s of real time), with a blackout near the end: all 10 snapshots came complete from disk.
A sensor flapped for an hour: 1,800 alerts, all complete. Both passed twice, the second time with fixes 1 to 25.

## Bugs found

| | Seed | What went wrong | Fix |
|---|---|---|---|
| 1 | 54 | A new farm called the time before its gateways connected `copies_lost` | A founding holder has watched since time began |
| 2 | 24, 215 | A holder that left the view forgot that it had been watching, so a silent source was `copies_lost` | Holders keep the spans that they watched |
| 3 | 215 | A gap's reason went from silent to "out of reach" and back, and headquarters kept the second | A reason that returns is sent again |
| 4 | 94's log | A headquarters machine that answered first and then refused was chosen every time | It starts the next race late |
| 5 | 24 | A leader going deaf proposed to evict the first peer it missed, and its successor committed that | Evict nobody while another peer is fading |
| 6 | 597 | **Samples that a standby held were reported lost for good.** The primary had heard of them, and still ended the search | Search on up to what any holder is known to have |
| 7 | 597, 1191 | **One full disk kept 8 of 12 alerts from headquarters** for as long as it was full. The edge couldn't commit, and stayed live | Such an edge is evicted |
| 8 | 1191, 2121 | **An alert shown as pending vanished** with its edge and its data | Any edge that shows it commits it after 3 s |
| 9 | 2195, 3139 | **A cut was never shipped.** Another cut's open gap kept renewing the group's retry time | Retry by span |
| 10 | 1966, 2690 | An edge that nobody heard still heard the leader, and kept its gateways for 3 s | Health needs a two-way majority |
| 11 | story | Alerts took up to 3.2 s when the leader died and the vote split | Work moves without waiting for the election. The slowest of 180 runs then took 1.7 s |
| 12 | 2979 | A silence that a gateway declared in its replay after a blackout counted as lost data, and a `silent` alert was missed | Believe a gap whose both sides were sent |
| 13 | 2969 | Old batches that arrived after a cut were taken for a replay, and a dead turbine was declared 20 s late | Compare with what other holders have |
| 14 | 3463 | **A cleared episode was raised again** from the last value before a lost span | Don't judge that key until the loss has passed |
| 15 | 3463 | A restarted holder took a rebooted source's gap to reach back for ever, and called lost samples silent | A gap starts at the last batch that anyone got |
| 16 | 3427 | **A false `silent` alert.** A returning primary declared silence from when it had left | Declare it from the source's last batch |
| 17 | 4352 | A pending alert was only on its own edge's slow disk, and a blackout took it | Every edge that shows it saves it |
| 18 | 5394 | **Acknowledged batches were lost.** The mesh dropped messages for a peer that it didn't know yet, and the next cumulative acknowledgement covered them | A new peer raises the generation |
| 19 | 5638 | Of two edges with a broken path, the healthy one was evicted | Evict the deaf one |
| 20 | 4973, 5638 | False `silent` alerts while gateways were still finding a farm that had regained its quorum | Wait for them as after a start |
| 21 | 5754, 13404 | A step that ended at lost samples blamed the source | It says `cause_missing` |
| 22 | 14011, 14906 | **Out of memory after minutes without a quorum.** The whole backlog went to every holder again each second | Send each holder only what it lacks |
| 23 | 12831 | Each change of view restarted the count of a source's silence, and a rule across turbines was 10 s late | Keep counting |
| 24 | 10348 | The fix for 14 also ignored the first sample after a long loss | Only while the old value could still count |
| 25 | by hand | A farm listed spans as `history_expired` that it had shipped for an alert that was still collecting | It points to headquarters |
| 26 | a test of `ledger` | Members that started together ticked together and split their votes: over 3 s for a new leader in 8 runs of 150 | Each clock starts at a random phase: none in 150 |
| 27 | 2693, 9752 | A restart forgot which budget had cost the samples, and called them `copies_lost` | The reasons are kept on disk |

It missed two bugs that real processes found: false `silent` alerts during a slow replay, and a silence declared 15 s late when it began
during a primary's pause. Replays took no time here, and no seed had drawn the second. Both now have a story that fails without the fix.

The first 100 seeds gave 4 failures, and none was a lost sample or alert. That looked like a sound engine, and was wrong: the worst bugs need two
or three faults within seconds, and 18 took more than 5,000 seeds.

## Missed alerts, mended later

| Seeds | What went wrong | Fix |
|---|---|---|
| 15616, 17338, 41669 | **An alert was missed or moved.** A task had to replay a span while both its holders were away, and went on without it | It asks the gateway to send the span again |
| 33837 | The same, where budgets of zero had dropped a stalled task's input. The check was right: the gateway had a copy | The same |
| 16550, 31535, 34291 | After a clock's step, the newly measured offset moved a window's last sample just outside, and the sensor was called silent | The offset changes by the size of the step |
| 36313 | A pending alert met a full disk, which had room again 8 s before the edge was killed. Nothing had tried again | Keep trying |
| 12003 | The one edge that had a pending alert on disk restarted, and was retired before it had committed it | A restarted edge tells the others |
| 36313 again | With the alert saved, a waiver passed it before it was committed, and its window was freed | Hold the windows of pending alerts |

Waiting for the absent holder was considered and not built. In 15616 it was away for over two minutes, and all of that turbine's new alerts would have waited too.
The gateway is there at once, and its protocol needed no change: the edge ends the session, and opens the next at an earlier position.
The task asks only from its warm-up on, because live samples queue behind the resend. It gives up after 3 s without progress.

With these fixes, 799 new seeds from 50,001 on passed, and none failed.

The first fix for the clock made the measured offset err 5 ms early. Two of the three seeds, both with 20 ms of jitter, still failed.
12003 and 36313 had been put down to the loss of every copy. In both, a copy had survived for seconds.

## Invented alerts, mended later

| Seeds | What went wrong | Fix |
|---|---|---|
| 40133, 36941 | **One episode gave two alerts.** The first was still pending when its edge died. The next task had lost some samples, and found the episode later | Tasks hear of pending alerts, and take the shown one for their own |
| 39776 | A replay over lost samples saw no excursion, ended the episode 0.2 s after its raise, and raised it again | After such a loss, the clear time counts from the raise |
| 34547 | **A false `silent` alert.** An evicted edge could reach only a retired one, and called that an election for 80 s. A gateway went back to it | After 4 s without a leader, an edge tells gateways that it is out of touch |
| 38378 | The same. A primary that had been cut off declared silence from its own last batch, while the standby held 27 s more | After 1 s of silence, a holder asks the others how far the source came |
| 39753 | Headquarters lacked 12 s of samples that the task had read, and took them for the source's silence, hence `seal_mismatch` | The same |
| a test of `pubsub` | A gateway that keeps changing edge sends old batches again. The primary ignored them, and counted the time as silence | Such a source is late, not silent |

The first guess was that a window with lost samples should not be judged. But each of the three windowed alerts was a real episode, raised twice,
and a long window would have been blind for its whole length after a loss of one second.

The last row was found by reading, after overloaded real processes had raised a false `silent` alert. Stories that killed two edges did not reproduce it,
and the overloaded run was not repeated. An invented `take total | change over 5s` alert from such a run was not traced.

## Starved machines, and later seeds

Seeds above 200,000 stall connections, edges and gateways for up to 3 s again and again. Those above 210,000 add clears by hand and report-on-change sensors.
With the code changing, 2 of the first 400 failed, 18 of 450 harsher ones, and 18 of 2,100 with the additions. [overload.md](overload.md) and [resend.md](resend.md) have the designs.

| Seeds | What went wrong | Fix |
|---|---|---|
| 108145 | **A false `silent` alert.** An edge woke from a pause, still took itself for the primary, and read its own pause as the source's silence | A notice of silence tells any edge how far the source came |
| 108145 | **That alert never reached headquarters,** because a catalogue edit had ended its watch | Ended watches are kept while any edge is away |
| 3463, stories | A hole stayed `copies_lost`, though the gateway had it | It is recalled |
| 210083, 210090, 210128, 210168 | **A clear by hand hid a lagging rule's later episodes** | The episode goes on for the rule until the time of the clear |
| 201077, 201134 | Gateways hopped between starved edges | They allow twice the delay that they have seen |
| 201089 | A false `silent` alert while a gateway moved over a stalling path: 3 runs in 8 | Its hello says how far it has come: none in 12 |
| 211047, 211817 | A `silent` alert was early, because late samples had counted as silence | They count as heard |

## Silence on a farm in trouble

With those fixes, 10 of 1,000 new starved seeds failed (from 202,001 and 213,001). Seven of them had a false, missed or misdated `silent` alert.
Most came from one mistake: what an edge knew of a gateway was lost when the farm was in trouble, which is when it was needed.

| Seeds | What went wrong | Fix |
|---|---|---|
| 210255, 201013 | **A false `silent` alert, and a missed farm total.** A new holder gave a moving gateway 2 s, and ignored its hello because it had never had a batch from it | It takes over the old holder's wait, and believes the hello |
| 213044, 201256 | A hello was dropped with the mesh, or ignored after 20 s in which the farm could take nothing | Edges repeat it until the farm is settled, and only working time counts |
| 213044 | **A missed `silent` alert.** The gap ended in a session's first batch, so the farm saw only one end of it, and took it for lost | The gateway first repeats the batch before |
| 202277, 202449 | A gateway on slow paths waited 6 s for a dead edge, and told nobody | It greets the others after 1.5 s |
| 202331 | A `silent` alert was dated from the end of a resend that had brought nothing new | A resend that has caught up excuses nothing |
| 201256, 202510, 202698 | A gateway was cut off before its farm regained a quorum, and its alert was dated from the farm's own failure | Over 10 s of that counts only if the gateway says that it has no more |
| by reading | **A dead probe hid every later fault of its group** | [stages.md](stages.md#missing-members) |
| by reading | An alert that a cut-off edge showed under an edited rule was committed as cleared, though its episode went on | It takes the version of its time |

210255 had been put down as a fault of the farm total. It failed 5 runs in 60, and the total was only the first line of the report.
200008 failed once, and never again in 280 runs on three versions, one of them from the time of that failure. It is not diagnosed.

Afterwards 6 of 2,100 new starved seeds failed (from 203,001 and 214,001), and none of 630 ordinary ones. Nine mended seeds passed 70 runs each, and joined the quick set.
213044 takes too long for it; its fixes have unit tests.

| Seeds | What still fails | Why it is left |
|---|---|---|
| 203297, 202296, 202315 | A false `silent` alert, when a gateway loses its edge and can't connect to another for many seconds | Nothing of it reaches the farm. Here a paused machine drops connection attempts, where a starved process's kernel would take them |
| 203752 | A `silent` alert 0.6 s early. The rule went on without a late gateway, and then failed over | A replay doesn't count skipped samples as heard. Doing so could hide a true silence just before them |
| 211211, 203859 | A `pending` alert vanishes with the one edge that showed it, in a farm that is paused nine tenths of the time | Sending it to edges that seem out of reach was tried: it reached none in 8 runs |
| 202126, 202516, 213507 | A source reboots while its farm has no quorum, and that span is `copies_lost`. At times 202126 instead ends `source_silent` with `seal_mismatch`, though an evicted edge had the unacknowledged samples | An eviction that is committed late makes an edge forget that it was watching. Keeping every declared gap open while an edge is down would leave ordinary records waiting |
| 214417, 214508 | Late alerts. In the first, a task that starts after an edit waits for its stalling source's next batch | The answers are right |
| 214620 | A seal is marked `rebuilt` with no failover, in a seed with a clear by hand and budgets of zero | Not traced |

The first three rows are among the [breaches that 0.1.0 had](first-release.md#known-breaches). The fourth and the last were [mended later](#false-reasons-and-split-storms).

## A later sweep

| Seed | What happened | Outcome |
|---|---|---|
| 145102 | **A pending alert vanished, or its window was freed.** One loop both committed old pending alerts and passed them to returning edges. With no quorum the commit never returned, so nobody was told | Each has its own loop. It failed 7 runs in 20, and then none in 30 |
| 145609 | A missed `compare with farm` alert. The farm took nothing for 85 s, and one of its four gateways was cut off before it could replay. Two peers are too few | A known limit. It passes with no outage, and with five turbines |
| 205224 | A `compare with farm` alert 0.2 s early. The rule went without 0.5 s of a stalling gateway's normal samples, so its mean fell sooner | The same limit. The record lists the skip |
| 205126 | A `pending` alert vanishes, as in 211211. Its one edge was powered off 12 s after showing it, with syncs of 5 s | A known limit |
| 205382 | A gateway's path and its edge stalled in turn for 3 s, and it rebooted with up to 1.1 s undelivered. The record rightly says `source_silent` | The audit takes stalls of 0.3 s to be harmless, and still fails it in 7 runs of 64. In all seven, the missing samples were unacknowledged. An excuse for it was withdrawn, since it didn't ask that |
| 216236 | A dead turbine's `silent` alert was cleared by hand between two blackouts, and came again 10 s after the second | The audit allows only for a blackout before the clear. It was corrected later |

## False reasons and split storms

[The last audit](audit.md) saw real silences listed as `copies_lost`, and 3 of 26 storms in two snapshots. The first was taken to be the fault of
202516, and was not: that seed loses no memory, and the audit's runs lost both holders. The simulation had missed both. It excuses any reason
for a silence next to a double loss, and only its stories count a storm's snapshots.

| Seeds | What went wrong | Fix | Failed before | After |
|---|---|---|---|---|
| stories | A recall that began inside a silence saw only its end | The edge searches for the gateway's last batch before it | 21 of 30 | 0 of 60 |
| stories | A silence that outlasted both holders was `copies_lost` until the source spoke. A gateway that had moved with nothing to send was not recalled at all | The gateway is asked whether it has anything later | 30 of 30 | 0 of 60 |
| 202516, 213507 | No holder could say that it had watched a span, though at most one edge had lost its memory | A record says `copies_lost` only if two of that time's edges are away or have restarted | 2 of 64 | 0 of 168 |
| 202126 | The same. Or a declared gap was final while an edge with unacknowledged samples of it was out of reach, and a task read them later | A gap that began on an unsettled farm stays open while an edge is away | 4 of 32 | 0 of 120 |
| 214620 | A clear by hand replaced a task, and the new one had to replay a window that a full outbox had dropped | The old task goes on until its alerts are sealed | 8 of 8 | 0 of 60 |
| stories | **A storm made two snapshots** | See below | 40 of 40 | 0 of 80 |

Letting an evicted edge keep its claim to have watched was not built: a paused edge would then call lost samples silent. Nor do tasks use the
new rule for records, since what a holder has watched also sets its wait for a silent source. The first version of that rule took the farm's
largest size over a whole piece, and 202516, which adds an edge, still failed 2 runs in 30.

A storm was split in three ways. An alert joined the first snapshot within 1 s, and not the nearest, which matters once alerts come out of order.
A snapshot ended at exactly 10 s. And it closed 25 s after its first member, or 2 s after a late one. A throwaway model of `Join` alone had 10,000
storms of 50 alerts in each cell, among other alerts at random times. A failover held up two fifths of the alerts. These shares were split, before and after:

| Other alerts a second | No failover | Held up for 4 s | For 20 s |
|---:|---|---|---|
| 0.2 | 0.1%, none | 0.8%, none | 0.6%, none |
| 1 | 0.4%, none | 8.3%, none | 8.6%, none |
| 5 | 2.7%, 0.08% | 8.7%, 0.04% | 45%, 0.07% |
| 20 | 2.6%, 1.2% | 3.0%, 1.1% | 49%, 1.1% |

So the fault needed no failure at all. What is left is mostly a farm that alerts for 20 s with no pause, where a boundary has to fall somewhere.
Keeping each rule's alerts together would narrow that. It was not built, as it needs more stored state, and a storm can have several rules.
The price of the longer wait is that a late alert can join a snapshot whose other members are complete.

Afterwards none of 2,500 new ordinary seeds failed (from 160,001), 9 of 2,400 starved ones (from 206,001), and 1 of 900 with clears by hand (from 217,001).
All ten also fail without these fixes. Only 207028, 207248 and 207615 were traced.

| Seeds | What fails | How often |
|---|---|---|
| 207028 | Both holders are lost, after pushing a task 1.5 s of samples that no other edge stored. An edge that stood in had watched that time, so it is `source_silent`, and the step `seal_mismatch` | 9 of 700 runs before, 2 of 700 after |
| 207945 | `pending` alerts vanish, on a stuttering farm that then loses a disk | Always |
| 206102 | An alert stays `pending` at headquarters, after a blackout of a starved farm and the loss of an edge | About 1 run in 100 |
| 207425 | A `compare with farm` alert is 0.2 s early, with every gateway late | Always |
| 206996 | A dead turbine's `silent` alerts are 13 s late or missed, with late gateways and a starved edge | Always |
| 207248, 207615 | A farm total's alert comes at a real step in power, within 5 s of another turbine's death. The audit expects none, since its own evaluation sees that turbine leave and holds the alert back. The farm had lost the turbine's last seconds or more, so it lacked data at both ends and counted as unchanged. The alerts are right: the totals fell by 2,982 and 3,304 kW | Always |
| 206361, 207079, 217724 | Late alerts | Always; 207079 about 1 run in 50 |

## The sweep of release 0.4.0

3,000 new seeds were played on 231fb68a. 2,970 passed.

| Seeds | Count | Late only | Wrong |
|---|---:|---:|---:|
| From 68,000,000: any kind of story | 1,200 | 3 | 2 |
| From 71,850,000: all with wrong clocks | 1,200 | 14 | 10 |
| From 21,850,000, 23,850,001 and 24,850,002, every third: lost disks, no times, and two links | 600 | 1 | 0 |

The checks called these wrong: 68000267, 68000420, 71850036, 71850116, 71850156, 71850334, 71850377, 71850479, 71850548, 71850813, 71850857 and 71850954. [bugs](bugs/README.md) has their causes.
The late ones were sorted by their scripts and traces, and not played again.

| Seeds | Over the limit by | Kind |
|---|---|---|
| 68000053, 68001006, 71850122, 71850427, 71850441, 71850468, 71850635, 71850641, 71850700, 71850858, 71850865, 71850997, 71851029, 71851168 | 0.5 to 15 s, and once 87 s on slow disks | The alert's own field gateway had stepped back: [clock-11](bugs/clock-11.md) |
| 71850250 | 2.6 s | A blackout, a partition and a power cut within 9 s: [K69](bugs/K69.md) |
| 24850086 | 0.04 s | A starved farm: [K45](bugs/K45.md) |
| 71850760 | 7 s | A gate's switch has a gateway of its own, whose clock is 12 s slow, and the alert came 12 s after its sample. The promises let a rule wait for a source's usual lag, and the check doesn't |
| 68000664 | 26 s | A silence was shown on time, provisionally. A cut-off edge had heard one more second, so at its return the alert was raised again 1 s later. The check times only the one that stands |

## Where the checks were wrong

Each of these failed, and the check or the script was changed, not the system.

- The audit wanted kinds that a turbine doesn't have, and had no excuse for a derived stream of a dead source (34), for an alert that
  waits for its silent source (94, 149), or for a `silent` alert that lost data moved by over 30 s (277).
- It allowed 45 s of memory for a blackout to take, where a stage's look-back keeps 53 s (5868). It didn't know
  that a dead source sends no marker (2426), or of the 150 s limit on a replay (3284).
- It held farms of one or two edges to the 2 s limit, which needs a spare.
- Gateways shared one slow path, so a replay delayed its neighbours (20584), and the network delivered a slow path's bytes in lumps of 256 kB.
  Both made a gateway truly silent for 10 s in the story of a slow replay. Each gateway now has its own path, and bytes trickle.
- For a while it also excused seeds 2693, 12003, 15616, 16550 and 17338. That was a mistake, since they are breaches of the promises and
  not wrong checks. The excuses are gone. All five are mended, and in the quick set.
- It wanted a `silent` alert again at once after a clear by hand, a second after a blackout (210513, 4 runs in 24). It allowed no time for the farm's longer wait for a source
  that had been stalling when it died (201083, 2 runs in 12). Shortening that wait would have traded false alerts for time.
- It gave no time for the wait for a source that stopped while its farm had no quorum (202331, 213536), and counted a blackout against an alert that stalls had held up until then (202893).
- It called a farm total's alert invented when lost samples had let the episode before it end sooner (213050). Such an alert must now be exactly the one that the data causes from that end.
- It had a cut ask its gateway, at the time of the alert, for samples that were not yet taken (144060). A blackout lost 0.2 s of them, and the farm then had no quorum for longer than the gateway keeps them.
- It allowed for a blackout before a clear by hand, but not for another that interrupts the new count of a silence (216236, 8 runs in 8).
- Scripts added edges without telling the gateways (5181, 5533, and probably most of the false `silent` alerts in the first run of 10,214), and gave an added edge no old disk (2042).
- **The API refused every catalogue edit and some stalls in the first 950 seeds, and nothing noticed.** A refused fault now fails the run.
- The story of an empty outbox cut the link for 30 s, which memory outlasts; it now takes 60 s. The story of a backlog began at
  15 kbit/s, where nothing connects; it now has more data at 50 kbit/s.

## What it can't show

A paused machine's timers go on, so a pause is a cut that holds its traffic. All clocks but the sources' agree. Work takes no time, so
overload appears only as stalls. No seed has the field protocols, or more than 4 turbines a farm.
