# The fleet before 0.7.0

## The question

The work on speed changed how gateways are answered, the gate, and the link's handshake. None of that has met separate machines, or a real file system's lost writes. The brief's fleet needs about 480 cores, so one machine can't play it.

With 14 farms on edges of two cores, through `fleet-faults --as-site`: is every answer right, and no alert late? And does one such farm catch up in `stages`, where its edges have two cores each that nothing shares?

## One farm in `stages`

A first run of one farm's `fleet-faults` on the shared machine [collapsed](bugs/fleet-1.md) while its host withheld cores, so the fleet waited. `stages` (seed 81201) then ran four times on the same 13 machines: ten edges of two cores, two hosts of generators, and one for HQ, the link and the recorder.
The network's tunnel took about 0.4 of an edge's cores, and hosts withheld 1 to 36%. An edge needs 0.5 cores on a calm day, and got about 1.3. Power cuts were the test bed's own. Each row is one run, and times count from the last return.

| Engine | Shares of work moved | Gateways | Records |
|---|---|---|---|
| a5083e57, with two edges killed by mistake for one | Without end | Those that send live samples first had sent no backlog after 320 s | 88 of 12,545 complete after 320 s |
| 3bb73795, and a first [fleet-1](bugs/fleet-1.md) | 5 edges gave up theirs | 87 of 90 turbines had caught up after 300 s | 188 complete after 250 s |
| 16d303bb, with fleet-1 mended | 1 edge | 72 had after 145 s | 69 complete after 240 s |
| 4ef442f5, with cheaper reports and [chances](bugs/live-first.md) | None | 86 had after 135 s, and all after 185 s | **All 12,968 were complete within 11.5 minutes** |

The first three were stopped there. So only the last shows that the farm comes back, and **it misses its goal of 15 s by far.** Its last held alert came after 360 s, and the edges were near calm after 380 s. From then on the link set the pace: the records had 170 MB, which take it 340 s.
The first storm's first records were partial at their deadline, and were revised.

That run's check compared 144 M samples, and counted 3,580 late alerts. It ran five minutes after the story, while records were still on their way, so it also counted 27,210 cases of partial records and of samples that they lacked.
Ten of those say that a record doesn't name windsnap as the source of a stream's numbers. They were not traced, and the finished records were not checked.

| After 80 s, share of the edges' time | |
|---|--:|
| Turns for the past and for snapshots | 19% |
| Applying the ledger, which every edge does in full | 13% |
| Taking in samples | 11% |
| The collector | 11% |

After 185 s, fetches of the past took 23%, half of it to load segments again.

## One farm in `fleet-faults`

At full size on 16 cores of the shared machine, of which the host withheld 34%, 2afc650c played seed 81002 with `--as-site`. All 18,593 records ended complete, and 137 M samples were right. But 72 alerts were late, by up to 9 s among those printed, and one first revision called 0.3 s `source_silent`.
That is not clean, so the 14 farms were not borrowed. **The question that it leaves** is whether that lateness is the host's, which one farm on separate machines can answer.

ce7ffa5b then played seed 81003 on 16 machines, with edges of two cores. **All 18,592 records ended complete, and 142 M samples were right. Two alerts were late,** by 1.5 s each.
Both were of one turbine, in the 3 s after an edge was cut off. That cut parted the edge from its gateways too, so they probably waited as for a [frozen one](bugs/frozen-taker.md). It was not traced.
The check lacked the generators' logs, so it knew of no acknowledgement. Power cuts were the test bed's own.

| | Shared machine | Separate machines |
|---|--:|--:|
| Late alerts | 72 | 2 |
| Lone alerts at the farm, median, s | 0.197 | 0.004 |
| Lone pictures, median, s | 0.82 | 0.53 |
| A storm's slowest alert at HQ, s | 1.70 | 0.78 |
| Last alert from before the blackout, s | 14.6 | 8.5 |

The seeds and commits differ, and the machines' clocks were up to 0.06 s apart. Most of the lateness seems to have been the host's. The fleet itself has not run.

## One farm again

Seed 81401 played twice at full size with `--as-site`, on 16 cores of the shared machine.

| Engine | The host withheld | Result |
|---|--:|---|
| 901abdab | 32% | **It collapsed at the blackout.** The edges got 5 to 6 cores for the 90 s after their return. No record was completed in the next 480 s, though by the end they had 13 cores. It was stopped there. Sifting resends took 21% of their time, counting sensors for health 10%, and doubts in the ledger 8% |
| 553db2ed | Almost none | **No violation,** in 18,593 alerts and 136 M samples. The gateways had caught up 8.1 s after the blackout, and its last alert came after 9.5 s |

The second has the later work on [stage-1](bugs/stage-1.md), so the two runs don't tell its gain from the host's part. The first is [K45](bugs/K45.md). Its last two costs were cut afterwards.

## The fleet

One farm is clean, so **the question** at the top stands: are 14 clean on separate machines? And with 200 farms, do those of a host that is starved for part of the run come back, which they [did not in 0.6.0](two-hundred-farms.md#the-farms-that-fell-behind)?

### 14 farms

e369b093 played seed 81402 on 186 machines: edges of two cores, two hosts of four for each farm's generators, and one core for its link. Power cuts were the test bed's own, and the cut-off was the network's.

**All 30,652 alerts were right and complete, and so were 227 M samples. 101 alerts were late, by 0.11 s at most, so the goal of none is missed.**
All 101 were of one farm's storm, one of three at once. Three of that farm's edges had 11 to 13% of their time withheld in those ten seconds, and the median host 1% over the run. They were not traced further.

| Phase | Limit, s | Half; 99%; last, s | Why the last were last |
|---|---|---|---|
| Lone alerts at the farm | | 0.041; 0.30; 12.2 | Not traced. The check held none to be late, so they had a fault's allowance |
| Lone pictures | 0.3 | 0.49; 38; 77 | The blackout, and the link that was down for 90 s, by their size |
| Storms' pictures | 0.3 | 1.26; 24.1; 24.1 | One storm of five had the blackout |
| The wide picture | 18.9 | 96 | That link |
| After the blackout | | The last alert in 10.0, and the gateways in 14.3 | |

The edges used 49.9 cores for 22.7 M samples/s, and one at most 891 MiB. No process crashed. The check took eight minutes, and the run 186 core-hours.

Release 0.6.0's two runs had 257 and no late alerts, caught up after the blackout in 31 and 18 s, and peaked at 1,257 and 1,515 MiB.

### 200 farms

f0fe4587 played `many-farms` with seed 81501 on 18 hosts of 6 cores. The host with the most edges, 20, also ran 150 busy loops for 150 s, from the story's 56th second.

**Its farms came back.** All 14,852 alerts ended complete, 72 M samples were right, and no gateway was over 8.4 s behind. So that starving was milder than the one of 0.6.0's first run, and doesn't show that collapse to be mended.

| Violations | What |
|---|---|
| 174 of promise 7 | The slowest alert took 6.9 s. 150 were on the starved host, and 24 on one that had 38% of its time withheld just then |
| 178 of promise 2 | Shown as saved before the revision's time. The 176 that were looked up were all early by 50.1 to 52.7 ms, at one HQ machine. The check allows 50 ms between clocks, which were not set, and lay 0.17 s apart. So these are taken for the clocks' |

Lone pictures' p99 on farms that stayed was 0.56 s. The last record came 21 s after the return, which is 20 s over its floor. The run took 41 core-hours.
