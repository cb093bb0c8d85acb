# Where the time goes

## The question

The [fleet](fleet.md) last ran at full size on release 0.4.0, and nothing then measured what its machines were doing. With their network and generators it needs over 150 cores, so one machine can't say.
With 14 farms on separate edges of two cores, through `fleet-faults` and `wide-faults`: is every promise kept, how far is each phase from the least that the hardware needs, and what are the slowest machines doing meanwhile?

## The answer

The fleet ran twice. [The second run](#again-after-the-work-on-a-failures-tail) had no violation, on quicker machines. The table is of the first.

Commit 20daefff ran `fleet-faults --as-site` (seed 69122) once, on 186 machines: 22.7 M samples a second, and 30,652 alerts, all complete. The check compared 226 M samples, and found nothing lost or wrong.
**257 alerts were late.** One took 1.46 s at its farm during the catch-up. The others are of one storm, and took up to 1.33 s from farm to headquarters (HQ), where 1.3 are allowed.
`wide-faults` (seed 69123) had no violation in 90 M samples. Its record was partial, as its story allows: three edges of one farm died together, and 28 streams lack 29 s.

The sensors set the job's pace: its last window ended at 630.8 s, and its last picture came at 631.3. So what counts is each phase's delay.
Lone pictures, the wide picture and the slow marker are within twice their limits. **Alerts at the farm, storms and the blackout are not.**

Times are in seconds. A phase's machines are those that can be told apart from outside, and each has finished when its slowest request has.
Shares are percent of those machines' processor time, up to the 90%: **c**omputing in windsnap, its **k**ernel time for sockets and files, the **t**unnel that carried the network, waiting for the **d**isk, **s**tolen by the host, and **i**dle.

| Phase | Limit, and how it is counted | Requests: median; 99% | Machines: half; 90%; last | c, k, t, d, s, i | Waiting for | Why the last were last |
|---|---|---|---|---|---|---|
| Lone alert: batch sent to shown at the farm | 0.008: three round trips of 2 ms, and two syncs | 0.030; 0.26 | 14 farms: 0.18; 0.34; 13.9 | Edges: 12, 5, 24, 2, 3, 55 | Outside the blackout's farm, 39% waited for their gateway's next batch, and took 0.12 where the rest took 0.022 | A fault: the blackout. Elsewhere slower machines: in seven of the eight slowest, the host stole over 40% of one. For the median alert, 10% |
| Lone alert: farm to HQ | 0.30: the link's delay | 0.308; 0.38 | 14 farms: 0.35; 0.57; 52 | HQ: 4, 2, 3, 2, 2, 86 | The link's delay | A fault: a link was down for 90 s |
| Lone picture, from its window's end | 0.40: that, and the gateways' last batch | 0.495; 25 | 14 farms: 0.65; 66; 90 | As those two. Links 8% busy | The same | Faults: those two. On the other 12 farms the 99% is 1.03. Their two slowest, 5.3 and 1.25, had a generators' host that was 63% stolen, and three storms' ends |
| Storm: sent to shown at the farm | 0.008 | 0.24; 0.41 | 5 farms: 0.44; 0.50; 0.50 | Edges: 25, 8, 26, 3, 3, 33 | 0.10 for the next batch. Then 0.13 in the ledger and feed, while some thread lacked a core 41% of the time | No farm stands out |
| Storm: farm to HQ | 0.30. Its 0.1 MB fit the storm's own 0.3 s | 0.41; 1.28 | 5 farms: 0.62; 1.33; 1.33 | HQ: 31, 11, 10, 3, 5, 40 | HQ's store. The links had sent all, and stood idle | Waiting for others. Three storms came at once, and the two slowest shared one of HQ's machines, which was 13% stolen. Alone, a storm took 0.42 and 0.50 |
| Storm's pictures | 0.40. Its 10 MB take 20 of the window's 30 s | 1.13; 1.62 | 4 farms: 1.56; 1.69; 1.69 | Edges: 16, 7, 26, 2, 1, 47. HQ: 31, 12, 10, 4, 1, 42 | The link, which was sending until 0.6 to 0.9. Then 0.23 (median) to 0.62 from saved to seen | Waiting for others at HQ, whose leader was 79% busy. Alone, a storm took 1.06 |
| The 45 s marker: alert; picture | 43.9; 14.2: the stall's end, and the link's delay | 43.96; 14.44 | One farm | As a lone alert's | The stall | The fault itself |
| Wide picture | 9.3: 19.5 MB a farm take 39 s, from the alert. 89.3 on the link that was down | 93.0 | 6 links: 10.8; 92; 92 | Edges: 14, 5, 23, 1, 2, 54. Links 98% busy | The links | A fault: that link. A frozen and a killed edge cost nothing |
| `wide-faults`: 19,980 streams | 9.3, and 96 on the link that was down | 108, to its partial record | 6 links: 11.5; 98; 98 | Edges: 15, 5, 20, 1, 4, 53. Links 92 to 98% busy | The links | That link, and then 10 s before the record was written as partial. Killed edges cost up to 3 s |
| Blackout: gateways caught up, from the power's return | 8: 19 s of backlog, at the skeleton's one core a farm, and the tunnel's cost | 270 gateways: 11; 28 | 10 edges: 25; 28; 31 | Edges: 33, 13, 28, 3, 6, 17 | The gate, and through it the fullest edges: two had 4 and 6% idle, with 12 and 16% stolen | More work. Line protocol has most of the bytes, and took 19 (median) to 31. The last edge had 41 gateways, where the mean is 27 |
| Blackout: its open pictures, from the same | 16: the 8 MB that the link had left to send | 57.2; 57.4 | One farm: 57 | From 28 s on: 29, 12, 28, 2, 8, 21. Link 38% busy | Turns for the past: up to 411 pieces of work waited on one edge, until 40 s | Waiting for others. The storm's 6,030 pictures all came within 0.2 s |

## What stands in the way of twice the limit

1. **A rule on a set of sensors waits for the next batch.** Of the lone alerts, 181 of 233 did on three rules, and none of 231 on the others. Those three read several sensors of a field gateway, each with its own phase. Storms' alerts wait as long.
   Probably a group's frontier stops at its slowest sensor's last sample. A detector on one sensor needs only that sensor's, so this is 0.1 s that no hardware asks for.
2. **HQ stores about 14,000 alerts a second on four cores,** while 40% idle. A batch of 256 keeps one of three units of `queues.cpu` until the ledger has committed it, so two storms on one machine take turns. That made 256 of the 257 late alerts, and is probably [K61](bugs/K61.md)'s 1,395 too.
   More units were not tried, since lone alerts would queue behind those batches.
3. **A storm's link is a third idle during the window, and full at its end.** Then the feed takes up to 0.6 s for three storms' 18,090 records.
4. **The catch-up is bound by processors.** A farm's edges take 3.6 cores on a calm day, where [the skeleton](the-way-in.md#the-roofline) takes 0.8 to 1.6. At that cost and the tunnel's, the backlog would take 14 s. It takes twice that. Meanwhile the past and snapshots hold 0.4 of a processor on every edge, and the edges are 17% idle.
   No function has over 13% of the profile. After the gateways have caught up, tasks' fetches of the past are the largest part, at 18%.
5. **The tunnel takes more of an edge than windsnap does:** 24% against 17%. A real network card would give most of that back, so these edges are weaker than real ones.

## Method

The steps are those of [the manual](../docs/testbed.md#on-several-machines), on AMD EPYC virtual machines of two generations. Each farm had ten edges of 2 cores and 8 GiB, two hosts of 6 cores for its 90 generators, and one core for its link. HQ's three had 4 cores each.
One farm ran `fleet` first (seed 69001), with no violation. Its lone pictures' p99 was 0.74 s, and its storm's slowest 1.9 s with HQ on 2 cores and 200 lone alerts on that one link.

- Every machine read `/proc/stat`, `pressure`, `diskstats`, `net/dev`, and its processes' times and `schedstat`, four times a second. That took under 1% of it. The tunnel's share is the busy time that was no process's of the test, so it includes the kernel's interrupts and threads.
- **A wrong guess** was that `/metrics` could be read as often. One scrape asks every edge for its health, and took 20 to 56 ms. At two a second, an edge with no input took 0.2 cores. So it was read every 10 s, or 5 on the farm that lost its power. Profiles were taken around the storms and faults, which those times include.
- Clocks were set before the run, and drifted by up to 29 ms. Each was compared every 5 s, and the times from a generator's sending or a window's end are corrected for it.
- The host stole 2% of the median edge, and 46% of the worst. A fixed sum took the slowest edge 1.24 times as long as the median.
- Kills and the blackout dropped unsynced writes. The freeze and the link's outage were on time. The partition and the blackout came up to 2.4 s late, so that lasted 19 s. An edge's kill was 3 s late, and that of HQ's leader 6 s.
- The check took 18 minutes and over 12 GiB, most of it in fetching the storms' records from HQ.

## Again, after the work on a failure's tail

**The question.** Since that run, lone pictures no longer wait for a storm's late spans, repairs go ahead of reviews, and closed connections leave the gate. Does the fleet keep its promises on a new seed, and are the blackout's pictures sooner?

**The answer.** Commit 73bc0014 played seed 69124 on new machines of the same sizes. **It had no violation:** 30,652 alerts were complete and on time, and 227 M samples right. Its last picture came 0.5 s after its last window.
The blackout's pictures came 22 s sooner. **That can't be credited to the changes,** since these processors did the fixed sum 1.6 times as fast. The host stole more of them, 8% for 3%.
This seed was also kinder: no lone alert fell in the blackout. Every fault came within about a second of its time.

| Phase | Limit | First run: requests' median; 99% | Second | First run: half of the machines; 90%; last | Second | Second's c, k, t, d, s, i |
|---|---|---|---|---|---|---|
| Lone alert at the farm | 0.008 | 0.030; 0.26 | 0.056; 0.33 | 0.18; 0.34; 13.9 | 0.22; 0.45; 1.09 | Edges: 12, 5, 20, 2, 8, 52 |
| Lone alert to HQ | 0.30 | 0.308; 0.38 | 0.311; 11 | 0.35; 0.57; 52 | 0.37; 0.76; 87 | HQ: 5, 3, 4, 2, 10, 76 |
| Lone picture | 0.40 | 0.495; 25 | 0.497; 37 | 0.65; 66; 90 | 0.67; 37; 93 | As those two |
| That on the 12 farms that kept power and link | 0.40 | 0.493; 1.03 | 0.497; 0.71 | The last: 5.3 | 1.06 | |
| Storm at the farm | 0.008 | 0.24; 0.41 | 0.17; 0.42 | 0.44; 0.50; 0.50 | 0.44; 0.54; 0.54 | Edges: 22, 7, 26, 4, 7, 33 |
| Storm to HQ | 0.30 | 0.41; 1.28 | 0.39; 1.06 | 0.62; 1.33; 1.33 | 0.48; 1.09; 1.09 | HQ: 26, 9, 10, 3, 11, 42 |
| Storm's pictures | 0.40 | 1.13; 1.62 | 1.16; 1.56 | 1.56; 1.69; 1.69 | 1.40; 1.61; 1.61 | HQ: 29, 9, 12, 5, 3, 42 |
| The 45 s marker: alert; picture | 43.9; 14.2 | 43.96; 14.44 | 43.82; 15.32 | | | |
| Wide picture | 9.3, or 89.3 | 93.0 | 97.9 | 10.8; 92; 92 | 10.5; 97; 97 | Links 92 to 99% busy |
| Blackout: gateways caught up | 8 | 11; 28 | 7.7; 15 | 25; 28; 31 | 14; 15; 18 | Edges: 33, 13, 26, 3, 4, 21 |
| Blackout: its open pictures | 16 | 57.2; 57.4 | 35.1; 35.2 | 57 | 35 | From 15 s on: 29, 11, 23, 2, 9, 26. Link 57% busy |

The last ones were last for the same reasons. The lone alerts' 99% is worse because more of them fell in the link's outage. The last edge to catch up was the fullest, with 8% idle.

**A wrong guess** after the first run was that storms were slow to reach HQ through a machine that did not lead. This time the two slow ones shared the leader, and the quick one had a follower to itself.
What counts is two storms on one machine, so **the late alerts' cause is still there,** with 0.2 s to spare on these processors. The check took 7.5 minutes.
