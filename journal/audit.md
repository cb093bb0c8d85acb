# An audit of the checks, and of the promises that nothing checked

A check that is changed after it fails may have been wrong, or may have been right. Each such change was judged afresh against the nine promises,
from the history of the test bed and of the fault tests in `ledger`, `archive`, `hq` and `transport`. Then the product was used from outside, on real processes.

## Checks that were relaxed

### Too lax, and made strict again

All were in the simulation. Without the excuses, 4 of the 40 kept seeds failed at once.

| Change | Why it was wrong | Afterwards |
|---|---|---|
| An alert may be missed when two faults overlap on four edges or more (15616, 17338) | A copy existed. The excuse also covered faults that cost no data | Mended: a task asks the gateway again |
| A `pending` alert may vanish (12003) | Someone had seen it | That seed is mended. The limit behind it is in `docs/promises.md` |
| `copies_lost` may stand for a budget (2693) | The record must say which | Mended |
| `source_silent` is allowed at a clock's step (16550) | The sample was sent | Mended |
| A doubtful alert may move by any time | It could pair off an invented alert | Now 15 s earlier or 30 s later. Only a `silent` alert may be later still |

One test in `hq` had its tolerance widened from 7 samples to 12. The old one was wrong, since 12 streams can each have one sample fewer. It now wants the exact count.
The first attempt at that depended on the phase of the clock, and had to be corrected.

### Sound

| Where | Change | Why |
|---|---|---|
| Checker, simulation | `source_silent` for a step whose source died, and for a gap at a window's end | True, and allowed only over the scripted span |
| Checker | No alert from a sample that died with its source in a blackout | No copy existed |
| Checker | Silence is counted afresh after both copies are lost | The alert is still required, by a stated time |
| Checker | An outage starts 1 s early; outside faults get 2 s | The batch in flight, and a schedule's accuracy |
| Checker | A first record may call a cut-off gateway's backlog silent | The last record must still have it. The words were untrue too, and are now "The farm got nothing from the source" |
| Checker | 50 ms between hosts' clocks for "shown before it was saved" | It compared two clocks. There is no margin on one machine, and the link's delay is 300 ms |
| Simulation | No time limit for farms of two edges, behind a replay on a slow path, or for an alert that waits for its source | None of these is snapshot work |
| Simulation | A blackout takes 55 s of memory, not 45 | A stage's look-back is in memory too |
| Simulation | `history_expired` after a turbine was unheard for 150 s | A stated limit |
| Simulation | `marker_not_arrived` for a dead source on a restarted farm | True, though it names the effect and not the cause |
| Simulation | Gateways are told of added edges; the outbox story cuts the link for longer | The runbook says to; and it is stricter |
| Simulation | The backlog story runs at 50 kbit/s, not 15 | Half a second of queue at 15 kbit/s holds no full packet. Slower links are now untested |
| `chaos` | Storms save each alert's own turbine | They must now be complete, where before either outcome passed |
| `e2e` | Late alerts don't fail the tests | They depend on the machine's load. `bench` still fails on them |
| `ledger` | Twice the wait after an old disk returns, and a minute to become whole | The test now also retires machines. The wait is a limit stated in `docs/storage.md` |

Nothing was relaxed in the fault tests of `archive` or `transport`.

## What checks each promise

| Promise | `bench` | Simulation | This audit |
|---|---|---|---|
| One id; no missing cause; contiguous; alerts are right | Yes | Yes | Yes |
| Saved survives every machine's death | One HQ machine at a time | Yes, with power loss | Yes, without power loss |
| Every alert ends in 5 minutes; alerting comes first; storms merge | Yes | Yes, but work takes no time | No |
| Partial is true and rare | Yes | Yes | Yes |
| Edits of rules and the catalogue change no snapshot | No | Yes | Yes, with removal, undo and a set that grows |
| Report-on-change sensors; bad and uncertain samples | No | No | Yes |
| NaN payloads, -0, infinities and denormals, bit for bit | No | No | Yes |
| Acknowledging, clearing and shelving under faults | No | No | Yes |
| Webhooks under faults: signed, once for each alert, none if shelved | No | No | Yes |
| Line protocol while edges fail | No | No | Yes |
| MQTT and Sparkplug B under faults; retention, backup and revocation under faults | No | No | No |

The rows that only this audit covers have no whole-system test in the repository.

## The runs

A throwaway program used only `windsnap up --console`, the public client and the HTTP API: 3 HQ machines, 5 edges and 12 turbines, with its own catalogue, gateways
and 11 rules. It kept every sample that it sent, and knew which alerts nine of the rules must raise. The load was light, about 37,000 samples/s.

Edges and HQ machines were killed, paused, cut off and wiped singly, and killed all at once, and the link went down for up to 55 s. Meanwhile rules and the catalogue were
edited every 13 s, operators acted on any machine, and the webhook refused one message in five. At the end every machine was killed, and every alert's samples
were downloaded again from each HQ machine, and once more with one of them dead.

| Runs | Version | Faults |
|---|---|---|
| 6 | `9e068c3` | None in one, one at a time in two, overlapping in three |
| 5 | `0298e9d` | One at a time in two, overlapping in three |
| 3 | `c1f11d9` | One at a time in one, overlapping in two |
| 4 | `1fa257a`, and one at `0298e9d` | Two edges lost within 0.7 s, every 12 s |

They had 8,292 alerts and 210 M downloaded samples. No raw sample differed, no complete snapshot lacked one in its window, and no download's samples changed after the restart.
No confirmed action was lost, and the webhook's counts matched. The only partial records were true: a sensor that the catalogue had gained and no gateway sent,
and three that reached back to before the gateways began.

Three more runs sent line protocol while edges failed: 161 alerts, none missed or repeated. All were complete, but for those across a blackout.

## What was found

| Finding | What was done |
|---|---|
| With two edges lost 0.5 s apart, one alert had a time 0.5 s late (`0298e9d`) | It looks like 15616. It did not recur, but the same test didn't show it on the old version either |
| A report-on-change stream lacks its starting value if it changes in the window's first second: 49 of the 8,292 alerts | Documented. Saving a second more of those streams would mend it |
| Changing a rule's limit clears its active alerts and raises them again | Meant, but no page said so. Documented |
| After a blackout, line protocol's snapshots are partial, where the table of faults said complete | The table is corrected |
| After every edge's disk is wiped, old alerts stay active at HQ, and 8 episodes in the 4.5 s without rules were missed. Open snapshots end partial | The runbook says so |
| A restarted edge's feed showed an alert without its acknowledgement for 0.3 s | Left: it was still catching up |
| A cluster from `up` can't sign a gateway's certificate | Documented, with what to do instead |

The audit's own first four runs reported hundreds of wrong values. They were its mistake: the client sends a float32 where that loses nothing.

With the strict checks, 599 of 600 new seeds passed before the last fixes (from 70,001; the other was the clock's step), and all of 396 at `1fa257a` (from 71,001).

## A second independent check

It covers the changes from `3b55698` to `849077e`: recall from gateways, paced replays, starved machines, a total's change, clears by hand and the field protocols.

### Checks that were changed

Five checks of the simulation were too lax, and are now stricter. No kept seed needed the wider excuses, nor did some 400 new ones from 220,001.

| Check | What it let pass | Now |
|---|---|---|
| An alert that is due again after a clear by hand | It could be missed during any fault, and for 15 s after | It is required if its episode outlasts the clear's delay |
| Silence that is counted afresh after such a clear | Any fault excused it | Only the loss of every copy does |
| Starvation | Two faults with stalls of 0.3 s lifted every time limit, and one limit grew with the delay that it judged | Stalls that short add only their own bound |
| A cut-off gateway's backlog on a stuttering farm | The whole stutter | Its last 15 s |
| `rebuilt` seals | Nothing checked them, so a farm could have marked them all | The farm must have had a fault |

The first version of the first row was wrong: in seed 210183 it took a flapper's next episode for the same one.

| Sound | Why |
|---|---|
| `TestDamagedIndex` leaves empty tables alone | They have no bit to flip. It fails if no other table exists |
| `TestBurstsSeldomWaitForASecondTry` sends 2,000 bursts, not 200 | The limit is still 1%. A true rate of 1.5% would pass about 4% of runs, where it passed 42% |
| The MQTT tests lock their connection | The client library requires it. No assertion changed |
| The recorder queues what the feeds show | The time is still taken on arrival |
| The checker works out the bounds for missing members | It wants exactly the alerts that `docs/stages.md` gives, no more and no fewer |
| An alert across turbines may move by what it skipped | The record must declare the skip, and the script must have caused it. It may not be missed or repeated |
| A gateway cut off with its backlog after a blackout (41861) | Such a rule goes on without a laggard by design. It remains a limit of promise 8 |
| Losing two edges must end complete; rules must wait for a gateway | Both are stricter |

Seed 201089 was taken out of the quick set while it still failed. That was sound only for a known breach. The system was then changed for it, in `9d302f4`.

### The runs

A new throwaway program used `windsnap up --console`, the public client, the HTTP API and `windsnap verify`, with 3 HQ machines and 5 edges.
Nine turbines sent the batch protocol, two line protocol and one MQTT: about 55,000 samples/s in all. Two of the nine fell silent now and then.

Its 11 rules had limits, rolling steps, a gate, report-on-change sensors, silence, a manual clear and the change of a farm's total. It worked out the alerts from what it had sent,
compared every downloaded raw sample, and recomputed the derived ones. Operators cleared alerts on any machine, and rules were edited or removed every few seconds.
HQ machines and the link failed throughout. At the end every machine was killed, and every record was read again with one HQ machine still dead.

Seventeen runs on earlier versions found these:

| Finding | Seen at | Afterwards |
|---|---|---|
| After a clear by hand on a slow farm, the new alert was committed as cleared, or never raised. A standing critical fault then had no active alert | `fccdab0` | Mended in `95e46cb`. `TestStandingFaultIsActiveAfterAClearByHand` covers it |
| With two edges lost, MQTT numbering went back, and an outdated value was restated. Three complete records had it | `90eae66` | Mended in `bc3aa98` |
| With two edges lost, ten complete records lacked a switch's change that came by line protocol, and its old value raised a false alert | `26b2103` | Mended in `ad63eba` |
| Acknowledged samples of the field protocols were listed as `source_silent` or `sequence_gap` when lost, and raised false `silent` alerts | `fccdab0` | Mended for periodic sensors, in those two |
| `verify` failed partial records that HQ had saved, over a report-on-change sensor that was no longer restated | `fccdab0` | Mended in `26b2103` |

The simulation had missed them all. It sends no field protocol, and it didn't ask whether an alert was active.

The last eight runs were at `849077e`, on new seeds, with 84 s of faults each:

| Faults of the edges | Runs | Alerts | Slowest plain limit's alert | Violations |
|---|---:|---:|---:|---|
| One killed, paused, cut off or wiped | 1 | 684 | 0.5 s | None |
| Stalls of up to 1.5 s, of edges or gateways | 1 | 762 | 2.0 s | None |
| Slow disks, stalled rules, a pause and then a cut-off | 1 | 697 | 5.3 s | None |
| Two lost while a gateway is cut off | 1 | 733 | 1.2 s | None |
| Two lost within 0.4 s | 2 | 1,377 | 1.6 s | Field protocols only |
| Three of the five lost | 1 | 697 | 6.9 s | Field protocols only |
| Blackouts | 1 | 701 | 8.3 s | Field protocols only |

Those times are of the batch protocol's turbines, and include the faults themselves. The 5,651 alerts had 98 M downloaded samples, of which 2.1 M were derived and recomputed.
No value differed, no complete record lacked a sample, no alert vanished or was invented, and no download changed after the restart. Each had a record within 47 s.
229 alerts were shown as pending, 55 had a `rebuilt` seal, and all 720 exports passed `verify`. The batch protocol's turbines had no violation.

What remains concerns MQTT and line protocol, after a farm has lost both copies:

| Promise | What happened | Count |
|---|---|---:|
| 8 | A rule whose `only while` reads a report-on-change sensor missed alerts until that sensor reported again. `docs/gateways.md` says so. A gateway that resent its values every 3 s missed none | 32 alerts |
| 8 | For the same reason, an alert never cleared | 3 alerts |
| 8 | A rolling step started afresh, so an alert's time was 0.9 to 1.4 s late. Two of these snapshots were complete, so a copy had existed | 3 alerts |
| 4 | A report-on-change sensor's gap was called `source_silent` or `source_restarted`, though the source had done neither | 174 records |

Not checked: full load, power loss, Sparkplug B, several farms, the bytes on the link, and missed alerts of the one rule that was being removed and restored.

## A third independent check

It covers `f897b8f` to `ec858a2`: telling silence from delay, stored report-on-change values, missing members and the shared beat. Unlike the first two, it ran under load.

### What is promised

| Source | Promise |
|---|---|
| The nine promises | One id; saved survives; a record in 5 minutes; partial is true and rare; no missing cause; contiguous; alerts within 1 s; one alert an episode; one snapshot a storm |
| `docs/promises.md` | Alerts resume 2 s after an edge fails and 16 s after a blackout, and reach HQ in 11.3 s. The batch protocol's snapshots stay complete |
| `docs/gateways.md` | A report-on-change value outlasts both copies if the gateway resends, and is never guessed. Lost samples are `copies_lost`, and no silence |
| `docs/snapshots.md` | The window has both ends, and the value in force at its start. A revision's samples never change |
| `docs/stages.md` | A total allows for missing members. A new fault in an episode that one keeps open is a new alert |
| `docs/ingest.md` | A declared silence is the source's, and a replay is not silence |

### Checks that were changed

| Change | Verdict |
|---|---|
| `6426769`: a blackout stops an alert's clock | Too lax: nothing bounded the time after it. `fa06b10` allows 16 s from the restart |
| `99b37e7`: a farm total's episode may end early | Too lax: it took the clear on trust. `fa06b10` wants calm data for the whole clearing time |
| `99b37e7`: a source that stops with no quorum; `0d36c3d`: recall beyond two minutes | Sound. Each is bounded by a stated limit |
| `24fecb3`: `copies_lost` up to 250 ms after a blackout's recorded end | Sound. The record's end is when processes were spawned |
| `7366363`: the recorder joins its feeds at the end; `0d82a3a`: a small story waits for its history | Sound. Times are still taken on arrival, and no limit moved |
| `85ce26e`: the exam's limit rises from 150 to 600 kW | Sound. The checker assumes that weather fires no rule |
| `3a018b1`: a kill comes 30 s later | It removes an overlap of two faults, from two-farm fleets only |
| `field/loss_test.go`: a gap starts 1 ns later, and an outdated note is tried with no quorum | Sound. With a quorum the ledger now has the value |
| Browser tests wait for what they assert | Sound. The same values are wanted |

Two older holes remain. `bench` accepts `copies_lost` for any span before a double loss. The simulation sets no time limit for an alert whose sample is close to a blackout.

### The runs

A new throwaway program used `windsnap up --console`, the public client, the HTTP API and `windsnap verify`, with 3 HQ machines and 5 edges.
Its 18 turbines sent the batch protocol (10), line protocol (4) and JSON over MQTT (4). Five fell silent, three were cut off and replayed, and all had two report-on-change sensors.
Eight rules had limits, a rolling mean, a merge with a failing member, a gate, silence and farm totals. It worked out their alerts from what it sent.

Built-in turbines gave the load, five more rules and one storm a run. On one 8-core machine, three clusters ran at once, each at 0.64 to 0.77 M samples/s, and used about 70% of it.
Two runs had the machine alone, at 1.7 and 1.8 M. Each run had 110 s of edge, HQ and link faults. Then every HQ machine was killed, one was wiped, and the downloads were repeated.
After each run, 15 faults were planted in its record, and all were caught.

There were 19 runs at `fa06b10` and 7 at `ec858a2`, on new seeds:

| Faults of the edges | Runs | Alerts | Slowest plain alert: batch protocol | MQTT and line protocol |
|---|---:|---:|---:|---:|
| One killed, paused, cut off or wiped | 6 | 20,531 | 0.7 s | 2.1 s |
| Two within 0.4 s, or repeated stalls of up to 1.5 s | 7 | 19,916 | 4.1 s | 6.0 s |
| Three of the five | 4 | 11,360 | 10.9 s | 16.5 s |
| Blackouts | 4 | 11,364 | 20.9 s | 15.8 s |
| A mix of these, whose times count above | 5 | 17,627 | | |

The times include the fault itself, and the 2 s that its field gateways took to leave a frozen edge. With no edge failing, the slowest took 0.35 s. With no fault at all, HQ had each alert within 0.6 s more.
Of the 80,798 alerts, 66,816 were in storms and 13,576 were predicted to the sample. 15,655 were downloaded, with 454 M raw and 22 M derived samples, and 3,430 exports passed `verify`.

No value differed, no restated value was outdated, no complete record lacked a sample, no cause was missing, and no id or download changed. No alert vanished or was repeated, and each had a record within 69 s.
No alert of the batch protocol's turbines or of a farm total was missed.

### What was found

| Promise | Needs | What happened | Count |
|---|---|---|---:|
| 8 | A gateway out of reach | A `silent` rule fired, or fired early. This is a known breach | 143 alerts |
| Time limits | At most one edge | A `silent` or farm-total alert took 3.1 to 10.1 s. It fits the longer wait for a source that has lately been pausing | 10 alerts |
| Time limits | Two edges, or stalls | Plain alerts took up to 6.0 s, and `silent` ones up to 8.8 s | 17 alerts |
| 4 | Two edges | A batch source's real silence was listed as `copies_lost`. Nothing that was sent was lost | 24 records |
| 9 | Two edges, or a blackout | A storm during or just after the fault made two snapshots | 3 of 26 storms |
| 8 | Field; three edges or a blackout | A silence that overlapped the fault raised no alert, or a later one | 9 alerts |
| 8 | Field; a silence at the loss | A gate's value was unknown, as `docs/gateways.md` says, so alerts were missed | 6 alerts |
| 8 | Field; three edges | Rules on a report-on-change sensor missed an alert, or dated it up to 4.4 s late, though the gateway resent all that was unacknowledged | 8 alerts |
| 8 | Field; two edges or more | A rolling mean's alert was dated from 0.1 s early to 1.3 s late | 6 alerts |
| 4 | Field; three edges | 0.1 s that was acknowledged only after the fault was listed as `copies_lost` | 26 records |
| 4 | Field; three edges | A report-on-change value was unknown until the quorum returned | 9 records |

Nine earlier runs, at `24fecb3`, showed two more. With three edges away, 13 records called an unknown value `source_silent`. And one `silent` alert of the batch protocol was missed,
when a blackout began just before it would have been raised and the source was back first.

Not checked: power loss, slow or full disks, Sparkplug B, several farms, rule edits, clears by hand, wrong clocks, a fading link and the bytes on the link.
The built-in turbines' values were not compared, and only one storm alert in 40 was downloaded. On the field protocols, `copies_lost` was accepted for nearly any span in the minute before two edges failed.

## A fourth independent check

It covers `9f64604` to `277a0d0`: storms and silences at a double failure, and field gateways as edges return.

### What is promised

The promises are those of the third check. This one looked hardest at these:

| Source | Promise |
|---|---|
| Promises 4 and 9 | A silence or reboot near a fault gets its real reason. A storm makes one snapshot |
| `docs/promises.md` | The batch protocol's snapshots stay complete when two or more edges fail |
| `docs/gateways.md` | An acknowledged sample is on two machines. A resend is dropped, and a backlog is not a slow clock. A report-on-change value outlasts both copies if the gateway resends |

### Checks that were changed

| Change | Verdict |
|---|---|
| `bfdf3da`: a second blackout may interrupt the count of a silence | Sound. The alert is still wanted, within the same delay of the count's end |
| `bfdf3da`: `source_silent` for what a starved gateway took with it | Withdrawn in `c4c3119`, as it was wider than its reason. It accepted all the time in which both stalls were in force before a reboot or death, and didn't ask what was acknowledged |
| `4e0e521`: a field story may want whole snapshots | Stricter, and unchanged for the other stories |
| `TestJoin` passes a new argument; the fake farm can be away or lack an edge | No assertion changed |

The other changes add tests, and two kept seeds. The checker of `bench` is unchanged.

### The runs

A new throwaway program used `windsnap up --console`, the public client, the HTTP API and `windsnap verify`, with 3 HQ machines and 5 edges.
45 built-in turbines gave 0.8 to 1.0 M samples/s and one storm of 3,015 alerts, timed at a fault of the edges.

Its own 34 turbines each had four periodic and two report-on-change sensors, in one component or in six. Of the 14 on the batch protocol, four fell silent near the faults,
and four rebooted and lost their buffers. Ten sent line protocol and ten JSON over MQTT. Those resent whatever had no answer in 2 s, to the next edge, and four kept ten messages in flight.
Six rules had limits, a rolling mean, a gate, silence and a farm total. It worked out their alerts from what it sent.

Four times a run, one, two, three or all five edges were killed, paused or cut off within 0.4 s, for 3 to 14 s. A lone edge was also wiped. HQ machines and the link failed meanwhile.
At the end every machine was killed, and each download was repeated with one HQ machine still dead. 25 faults were planted in each of ten records, and all were caught.

There were 40 runs at `9f64604`, up to three at once on 8 cores, but eight of those with six components ran four at once, which overloaded them.
There were 24 at `277a0d0`, on new seeds and with 8 cores each. Those had 103,148 alerts, of which 72,360 were in storms and 29,358 were predicted to the sample.
34,405 were downloaded, with 429 M raw and 6.4 M derived samples, and all 3,938 exports passed `verify`.

In those 24, no value differed, no restated value was outdated, no complete record lacked a sample, and no id or download changed.
No alert vanished, and each had a record within 58 s. The three runs that failed one edge at a time had no finding.
Leaving out `silent` rules, no alert of the batch protocol was missed, repeated or mistimed, and none of its samples was lost while its gateway had it.
Its slowest plain alert took 0.05 s with no edge failing, 0.7 s with one, 1.4 s with two, and 13.3 s with more, which includes the fault.

### What was found

Each cell gives a count, and in brackets the runs that had any. One missing span is in some 20 records, since windows overlap. All of these need two or more edges to fail.

| | One component: before, 24 runs | After, 8 runs | Six components: before, 16 runs | After, 16 runs |
|---|---:|---:|---:|---:|
| Storms with more than one snapshot | 7 | 0 | 6 | 0 |
| Batch: records with a silence as `copies_lost` | 1 (1) | 0 | 2 (1) | 0 |
| Batch: records with a reboot as `copies_lost` | 286 (8) | 52 (3) | 329 (8) | 266 (7) |
| Batch: records that lack what the gateway had held | 0 | 0 | 598 (2) | 0 |
| Batch: records that blame a rebooting source for a moment that it had sent | 0 | 0 | 4 (2) | 0 |
| `silent` alerts missed or mistimed | 26 (11) | 11 (3) | 24 (8) | 10 (6) |
| `silent` alerts for a shorter silence, or none | 0 | 0 | 8 (6) | 1 (1) |
| Field: turbines whose right clock was corrected | 3 (2) | 1 (1) | 6 (4) | 0 |
| Field: records that blame the source for what it sent | 29 (4) | 3 (1) | 21 (1) | 0 |
| Field: records that lack samples refused as `late` | 0 | 0 | 139 (5) | 0 |
| Field: records with a value unknown for over 2.2 s, though all was resent | 1,317 (12) | 281 (5) | 327 (8) | 61 (4) |
| Field: alerts missed on such a sensor or gate | 55 (11) | 13 (4) | 18 (5) | 1 (1) |
| Field: records with no value in force, and no span that says so | 0 | 1 (1) | 22 (1) | 0 |
| Field: records that lack samples acknowledged after the kills | 0 | 0 | 295 (5) | 419 (3) |
| Field: records with a `copies_lost` span that holds no sample, or under 2.2 s of a value | 3,882 (21) | 1,526 (7) | 3,483 (14) | 1,665 (8) |
| Field: records with a silence as `copies_lost` | 254 (10) | 100 (2) | 166 (5) | 0 |
| Field: a rolling mean's alerts with another time or value | 8 (7) | 6 (3) | 2 (2) | 6 (5) |
| Field: episodes with two alerts | 0 | 0 | 2 (2) | 0 |
| Field: records whose oldest look-back is `history_expired` | 2 (2) | 1 (1) | 3 (3) | 0 |

The other rows leave out the turbines whose clock was corrected. No page had that fault. `35f1939` mends it for resends of the last 16 s ([below](#after-the-clock-fix)). In seed 111, three edges were killed, and an MQTT gateway
resent its ten messages every 2 s with no answer. The farm took it for a slow clock, and added 3.9 s to its times until the next failure, 24 s later.
Three episodes gave two alerts each, eight more alerts were dated in the future, and one record had `seal_mismatch`. At `9f64604`, one such offset lasted to the end of the run.

596 of the 598 batch records are of one overloaded run. Three edges were killed in a storm, and the gateways had not been asked for everything when their two minutes ran out.
After the changes, every batch `silent` alert that was missed or mistimed was of a gateway that had rebooted. An unknown value lasted up to 28 s, also after a farm was only paused or cut off.
With two edges cut off, one alert of a field gateway that then stopped took 9.9 s. No other alert broke a time limit.

Not checked: power loss, slow or full disks, Sparkplug B, several farms, a farm split in two, rule edits, clears by hand, wrong clocks, a fading link and the bytes on the link.
The built-in turbines' values were not compared, and of a storm's complete records only one in 20 was downloaded. A field gateway's delay was counted from its last resend, and `silent` alerts had no time limit.
On the field protocols, `copies_lost` was accepted for any sample acknowledged in the 75 s before two edges were killed.

### After the clock fix

The same program ran 20 new seeds with `35f1939`, three at once on 8 cores, at 0.8 to 1.0 M samples/s. No seed was repeated or left out. Eight had six components.

| Edges that failed | Seeds |
|---|---|
| Three killed | 207, 215, 223, 231, 1207, 1215, 1223 |
| Three killed, paused or cut off | 202, 210, 1202 |
| One, two, all five, or a mix | 200, 201, 203 to 206, 1203 to 1206 |

They had 85,915 alerts, of which 60,300 were in storms and 24,327 were predicted to the sample. 28,628 were downloaded, with 367 M raw samples,
and all 3,278 exports passed `verify`. Each alert had a record within 76 s.

The program took any entry in a record's `clocks` for a corrected clock, and so reported 11 turbines in 5 runs. None was: each was a late change of a report-on-change sensor,
which is given a later time and listed there too. The same records were checked again, counting a clock only if a periodic sample had moved. That still finds the fault in the earlier record of seed 111.
Five of the six turbines in the table above (six components, before) have offsets that suggest late changes too, but their records are gone.

| | 20 new seeds | Seed 111, once more |
|---|---:|---:|
| Right clocks corrected | 0 | 0 |
| Episodes with two alerts | **2 (2)** | 0 |
| Samples with a value that was not sent | 0 | 0 |
| Records with an outdated value in force | **1 (1)** | 0 |
| False `complete`, changed ids, split storms | 0 | 0 |
| Field: turbines with a change dated late, by up to 5.3 s | 11 (5) | 0 |
| Field: records with a value unknown for over 2.2 s, though all was resent | 836 (9) | 87 |
| Field: alerts missed on such a sensor or gate | 34 (8) | 2 |
| Field: other alerts with another time or value | 9 (3) | 0 |
| Field: records that blame the source for what it sent | 17 (1) | 0 |
| Field: records that lack samples refused as `late` | 51 (1) | 0 |
| Field: records that lack samples acknowledged after the kills | 230 (6) | 0 |
| Field: records with a `copies_lost` span that holds no sample, or under 2.2 s of a value | 2,689 (15) | 193 |
| Field: records with a silence as `copies_lost` | 103 (5) | 0 |
| Field: records with `history_expired` | 5 (3) | 1 |
| Batch: records with a reboot as `copies_lost` | 337 (10) | 20 |
| Batch: records that blame a rebooting source for a moment that it had sent | 0 | 2 |
| Batch: alerts missed, leaving out `silent` rules | 1 (1) | 0 |
| `silent` alerts missed or mistimed | 26 (11) | 1 |
| `silent` alerts for a shorter silence, or none | 2 (2) | 0 |

Both repeats were on MQTT, with three edges killed. In 231, the kills came 0.2 s after the first alert, and the second is dated 0.3 s after it.
The missed batch alert was a rolling mean's, 2 s after its gateway rebooted with two edges away (201). One of the runs at `9f64604` had the same.

These are of kinds that the runs above didn't show, or hid among the corrected clocks:

- **A resent change was applied again (215).** A value had risen and fallen, and given its alert. Its resend was dated 3.9 s later, and gave a second alert, whose record has the outdated value.
- A late change appears in `clocks`, which `docs/api.md` gives as "turbines whose clock was wrong".
- One record has `seal_mismatch` with no clock corrected (231). A plain limit's alert was dated 0.2 s off when all five edges were killed (1203).
- A batch gateway had a `silent` alert too soon, when it rebooted with the whole farm cut off (203).
- With one edge wiped, a field alert took 2.02 s, just over the program's limit (200). That was the only finding with one edge failing.

No test became less strict. The withdrawn excuse leaves that check as it was before `bfdf3da`, and the new test of resends fails on the old `clock.go`.
The fix also ignores time in which the farm holds a gateway up, but the package's tests pass without that part.

Throwaway tests on the package's fake farm, in virtual time, showed that with `35f1939` a wrong clock could stay wrong, and a right one could still be moved:

| Case | Before `35f1939` | With `35f1939` |
|---|---|---|
| A clock steps back 5 or 8 s, and values vary | Corrected in 3 s | The same |
| That step, 1 s after another edge took over the numbering, or with a constant value at the same times | Corrected in 3 s | Not corrected in 60 s. The samples pass for resends, so 4 to 8 s of them are acknowledged and dropped, up from 3 s |
| The same, by 14 s | Corrected in 3 s | Corrected, but 13 or 14 s of samples are acknowledged and dropped |
| A right clock, and rounds of resends from 9 or 15 s back | Moved by that much | Not moved |
| The same from 26 s back, beyond the 16 s that the farm remembers | Moved by 25.9 s | The same |
| A right clock, and a backlog that stays 12 s old for 5 s | Moved by 12 s | The same, as `docs/gateways.md` describes |

### After the second change to the clock

`c5270b7` corrects a step back again, but **a right clock was moved once more, in seed 111**. The same program ran nine seeds once each, three at once on 8 cores, at 0.9 to 1.0 M samples/s.
Seeds 111, 303, 311 and 1303 killed three edges; 304, 300, 1298, 307 and 1310 failed one, two, three, all five and a mix.
They had 38,638 alerts, of which 12,860 were downloaded, with 168 M raw samples. All 1,519 exports passed `verify`, and each alert had a record within 54 s.

| Finding | Count (runs) |
|---|---:|
| Right clocks corrected | **1 (1)** |
| Episodes with two alerts, all on that turbine | **3 (1)** |
| Samples with a value that was not sent, and outdated values in force | 0 |
| False `complete`, changed ids, split storms | 0 |

With three edges killed, an MQTT gateway resent up to ten messages every 2 s, from under 7 s back. Its times were moved by 4.0 s until the next failure, 25 s later, and eight more alerts were dated in the future.
The record doesn't show which messages the farm took as evidence. Seed 111 has had the fault before `35f1939` and with `c5270b7`, and not with `35f1939`, in one run each.

Seeds 304 and 1298 had no finding. The other findings were of the kinds above, but for two, which are not diagnosed:

- A rolling mean's alert on a field gateway was missed, as one edge was killed and another paused (1310).
- Three records list 0.1 s of a batch gateway's report-on-change sensor as `source_silent`, when the gateway was neither silent nor rebooting (1303).

The throwaway tests gave this. The last row is new, and is a way to move a right clock that `35f1939` had closed.

| Case | With `35f1939` | With `c5270b7` |
|---|---|---|
| A clock steps back 5 or 8 s, and values vary | Corrected in 3 s | The same |
| A step of 5, 8 or 14 s, after a takeover or with a constant value | Not corrected, or after 13 s or more | Corrected in 3 s. Those 3 s are acknowledged and dropped |
| A right clock, and rounds of resends from 9 or 15 s back | Not moved | The same |
| The same from 26 s back | Moved by 25.9 s | The same |
| A right clock, and a backlog that stays 12 s old for 5 s | Moved by 12 s | The same |
| A right clock, and resends that keep an age of 4 s: in order at the source's pace, or just two, 3.5 s apart | Not moved | **Moved by 4.0 or 4.1 s**, as before `35f1939` |

`c5270b7` was then taken out, so the released engine is that of the 20 seeds above.

## The committed audit

The three programs above were thrown away, so nobody could rerun them. [`audit/`](../audit/README.md) is written to stay. Its author read the twelve promises and the docs, and none of the engine's code.

### Choices

| Question | Choice | Why, and what lost |
|---|---|---|
| Judge while running, or afterwards | Save a record, and judge that | A run takes 2.5 minutes and never repeats exactly. A record is 8 MB, and is judged again in 4 s, so a mistake of the checker costs no rerun |
| When a loss is excused | Never | No story uses up a budget or loses a second disk, and a test holds the stories to that. The earlier programs accepted `copies_lost` for 75 s before two edges died, which hid promise 10's breach |
| What the offline run reads | Samples that were acknowledged, or are in any download | A sample with no answer may rightly be kept or not. The downloads say which |
| When QoS 0 is taken | After two answered pings, 1 s apart | A write that succeeds only shows that the kernel has the bytes |
| `silent`, with arrival times unknown | Bound each arrival by its first send and its answer | An alert is then surely false, surely due, or left alone |
| A record for the tests | Built in code, with alerts and means worked out by hand | A recording would be megabytes, would need an engine with no fault, and would age with the API |

### Release 0.1.0's engine

Seeds 1 to 14 ran once each at `ab1502e`, which only moves 0.1.0's folders. Four ran at once, on a shared 32-core computer with a load average of up to 80. The audit's own longest stall was 0.11 s.
They had 87,320 alerts, of which 84,000 were in storms. The 3,687 downloads had 5.3 M raw and 0.38 M derived samples. **Every seed failed.** Each cell adds up two seeds.

| Promise and finding | `calm` | `one` | `two` | `most` | `blackout` | `starved` | `mixed` |
|---|---:|---:|---:|---:|---:|---:|---:|
| 4 `false-reason` | 0 | 0 | 55 | 69 | 386 | 0 | 191 |
| 4 `needless-partial` | 38 | 44 | 26 | 77 | 44 | 44 | 43 |
| 4 `refused` | 0 | 0 | 4 | 23 | 0 | 0 | 3 |
| 4 `source-blamed` | 0 | 0 | 23 | 139 | 42 | 0 | 92 |
| 4 `unlisted-gap` | 0 | 0 | 0 | 13 | 1 | 0 | 3 |
| 8 `invented-silence` | 26 | 30 | 29 | 26 | 30 | 25 | 27 |
| 8 `missed` | 13 | 11 | 12 | 21 | 9 | 7 | 21 |
| 8 `missed-silence` | 0 | 0 | 0 | 1 | 2 | 0 | 1 |
| 8 `never-cleared` | 0 | 0 | 0 | 1 | 1 | 0 | 0 |
| 8 `not-provisional` | 6 | 5 | 5 | 1 | 1 | 6 | 3 |
| 8 `wrong` | 7 | 5 | 6 | 11 | 5 | 6 | 9 |
| 8 `wrong-silence` | 0 | 0 | 0 | 1 | 0 | 0 | 0 |
| 10 `acknowledged-but-lost` | 0 | 0 | 6 | 35 | 66 | 0 | 20 |
| 11 `complete-without-markers` | 0 | 0 | 0 | 0 | 0 | 5 | 0 |
| 12 `action-dropped` | 0 | 1 | 0 | 1 | 0 | 0 | 0 |

Promises 1, 2, 3, 5, 6, 7 and 9 had no finding. What lies behind the rest:

- **Promise 8 fails with no machine failing.** A gateway is cut off, overheats and replays, and a rule that also tests `silent` never judges the backlog. That happened on the batch protocol too.
  A farm-wide mean goes on without such a gateway, is shown as final, and keeps a wrong value or time.
- **Promise 10 fails when two or more edges do.** After a blackout, the field protocols' acknowledged samples are `copies_lost`. In a trial run with two edges failing at a time, a Sparkplug backlog of 17.6 s was taken, and listed as `source_silent`.
- 187 of the 193 `invented-silence` are of a new `silent` rule, which counts from before it was added.
- After a Sparkplug node reconnects and replays everything, its report-on-change streams are partial, and alerts behind such a gate are missed.
- With a component's markers suppressed, its alerts were complete on time.
- Twice, an edge said that it had taken an acknowledgement, and headquarters never had it. In the case that was traced, the alert was still pending, and no machine ever showed the acknowledgement.

**Promise 3 fails with no quorum.** In `-seed 15 -story no-quorum`, three edges were dead for 330 s, and 5,045 alerts had no record within their five minutes. Most were the storm's.

As a control, `-seed 7 -steady-gateways` has no fault at all. At `54c1f16`, where a silence no longer counts from before its rule, it had no finding: all 6,260 alerts were as predicted, to the sample.

### The audit's own mistakes

- Its first control run passed with 15 more alerts than it had predicted. They were those of the new `silent` rule, and it had not asked when a rule began. The counts in the summary showed it.
- It wanted the value in force at a window's start even when the source was then silent, and called that a lost sample.
- It wanted a `silent` alert on time through a blackout. Nothing can arrive then, and `docs/stages.md` starts the count again. That is allowed only when every edge was dead.
- It took the generator's certificate to be for the whole farm. It is for that generator's turbines, so those on the batch protocol come first.

All four were mended before the 14 seeds.

## The rebuilt engine

The audit's first runs on the engine with logs, markers and reviews were made by a reader who had written none of it, and changed none of it. Faults were mended between runs, so each row gives its commit.
Two to four ran at once on a shared 32-core computer. "Load" is its load average at a run's end, and "light" is `-load 20`, a tenth of the usual samples. No finished run is left out.

| Commit | Seed and story | Load | Late alerts | Other findings, by promise and sort |
|---|---|---:|---:|---|
| `af1dee7` | 7 `calm` | 167 | 4,755 | None |
| `af1dee7` | 15 `no-quorum` | 106 | 1,576 | 4 `false-reason` (3), 4 `needless-partial` (2), 4 `source-blamed` (2), 8 `missed` (1), 8 `missed-silence` (6), 10 `acknowledged-but-lost` (9) |
| `af1dee7` | 8 `one` | 112 | 6,060 | 4 `false-reason` (3), 4 `needless-partial` (314), 4 `unlisted-gap` (71), 8 `invented` (1), 8 `missed` (7), 8 `never-cleared` (5), 8 `repeated` (2), 8 `still-provisional` (4,306), 8 `wrong` (1), 12 `machines-differ` (1) |
| `af1dee7` | 7 `calm`, steady gateways | 168 | 3,062 | None |
| `af1dee7` | 9 `two` | 118 | 17 | None |
| `af1dee7` | 10 `most` | 109 | 82 | 4 `false-complete` (9), 4 `false-reason` (26), 4 `needless-partial` (8), 4 `source-blamed` (77), 4 `unlisted-gap` (34), 5 `trigger-differs` (1), 6 `renumbered` (35), 8 `missed` (16), 8 `missed-silence` (5), 8 `wrong` (5), 10 `acknowledged-but-lost` (22), 12 `machines-differ` (2) |
| `f49f3b5` | 11 `blackout`, light | 81 | 0 | 8 `missed-silence` (3) |
| `73d6ad2` | 12 `starved`, light | 57 | 11 | None |
| `73d6ad2` | 13 `mixed`, light | 46 | 1 | 4 `needless-partial` (9), 8 `wrong-silence` (3) |
| `73d6ad2` | 8 `one`, light | 33 | 7 | None |
| `cddf401` | 15 `no-quorum`, light † | 123 | 12 | 3 `no-record-in-time` (6,079), 4 `source-blamed` (2), 4 `unlisted-gap` (2), 6 `renumbered` (2), 8 `missed` (1), 8 `missed-silence` (10), 8 `repeated` (2), 8 `still-provisional` (6,142), 10 `acknowledged-but-lost` (25) |
| `b34e2c9` | 101 `most`, light | 59 | 17 | 4 `source-blamed` (1), 8 `confirmed-then-withdrawn` (1), 8 `missed-silence` (1) |
| `7000554` | 10 `most` | 112 | 0 | 4 `needless-partial` (40), 8 `missed` (1), 10 `acknowledged-but-lost` (1) |
| `2d27a84` | 8 `one` | 58 | 7 | None |
| `2d27a84` | 102 `blackout`, light | 47 | 0 | 4 `false-reason` (1), 8 `repeated` (1) |
| `5258e25` | 15 `no-quorum`, light | 17 | 0 | None |
| `5258e25` | 107 `two` | 22 | 0 | None |
| `b952120` | 104 `mixed` | 16 | 8 | None |
| `7aa567a` | 103 `starved` | 14 | 0 | None |
| `1263629` | 106 `one` | 13 | 5 | None |
| `e2f9885` | 108 `most` | 17 | 0 | None |
| `62d74cc` | 109 `blackout` | 57 | 0 | None |
| `62d74cc` | 102 `blackout` | 50 | 0 | None |
| `62d74cc` | 111 `mixed` | 32 | 1 | None |
| `62d74cc` | 115 `most` | 19 | 0 | 8 `missed` (1) |
| `62d74cc` | 114 `two` | 19 | 0 | None |
| `62d74cc` | 11 `blackout` | 8 | 0 | None |

The 27 runs had 171,575 alerts, most of them in storms. Their 8,373 downloads had 12.0 M raw and 0.87 M derived samples. Promises 1, 2, 9 and 11 had no finding.
**The last 6, at `62d74cc`, had 37,400 alerts and two findings:** one alert 0.5 s late on a fast clock, and one `missed` that seems to be the audit's mistake. Seeds 109, 111, 114 and 115 were new.

† The whole computer stood still for 96 s in this run, which explains its findings under promise 3. Another run of seed 8 was cut short by that.

### What lay behind the findings

| Fault | Seen in | Cause | Afterwards |
|---|---|---|---|
| One edge's fault tipped a farm that was short of processor time into resending, and it never recovered. Edges grew to 2.8 GB | 8, 15 | An overdue entry was queued again behind its first copy, and logged twice | `7acd7bd`. Not seen again, but the computer was never as loaded again |
| **A complete record lacked 63 of 66 samples of a span** | 10 | Only a Sparkplug node's births got through, every 2.1 s. Farm and HQ both took that for a slow sensor | `d618726` |
| Late input waited for minutes, so alerts were missing or stayed provisional | 10, 15 | An edge compared all of a backlog with its log before it reported any | `2eb8170` |
| No `silent` alert stood for a silence without a quorum | 10, 15 | A ledger that stood still counted as a farm that heard nothing | `8b3aab4` |
| A gated alert was missed, and switches were unknown, after one edge's pause | 10, 13 | On waking it doubted a Sparkplug connection that a later birth had replaced | `44e5386` |
| A true, confirmed `silent` alert was withdrawn | 101 | Recalled batches counted as heard on time | `d36ff5f`. That seed was not run again |
| Two confirmed alerts for one episode | 102 | An old hole, far outside its look-back, kept an alert from being withdrawn | `5f45973` |
| Alerts on a report-on-change sensor or gate come up to 1.8 s after their input | Many | They wait for their own time if the clock is fast, but by under the 2 s that earns an offset | **Open** |
| A `silent` alert is missed between two blackouts | 11 | The 2 s that gateways get to reconnect also cover one that has been heard again | Not mended. That seed passed at `62d74cc`, but it turns on a second or so |
| A record got its missing samples minutes late | 15 | Revisions that only changed a gap's reason had doubled the pause between revisions | Not mended, and not seen again |

In seed 101, 17 alerts came 19 to 22 s after their edges' return, where 16 s are allowed. That was not diagnosed, and not seen again.
At a load of 167, calm runs had thousands of late alerts, so those runs say nothing of promise 7.

### Wrong guesses, and one change to the audit

- The second `no-quorum` run looked like a new deadlock. Its ledger had no edge's report in its last three minutes, and its build was from just before `2eb8170`. Reading the ledger first would have saved a profile that showed nothing.
- The audit counted a silence from 2 s after a blackout's processes were launched. An edge that is starting hears nothing, so it now counts from 2 s after the first acknowledgement (`8f82811`).
  That clears seed 13's three `wrong-silence`, which were 0.1 s over, and one of seed 11's three findings. The table has the counts from before.
- Seed 115's `missed` is of a farm-wide mean whose members had been silent in turn since its last alert. By [stages.md](../docs/stages.md#missing-members), that episode could not yet have ended.
  The audit's offline run has no such roll call, and should get one. This was worked out by hand.

The audit takes 20 s of still feeds for the end, which was too soon in seed 10.

## The second review, and a stricter audit

Every change to a check since `86e31fb` was read again by someone who had made none of them. Most were stricter, or mended a check that was wrong about what had been sent. These were not:

| Change | What was wrong | Afterwards |
|---|---|---|
| A re-dated backlog may withdraw a confirmed alert, and revise a complete record | The proof is an ordinary sample that the farm still awaited, so promise 8's exception doesn't cover it. Two of the story's four cases showed an alert as confirmed with no `without`, and withdrew it | **Open**, and listed as a known breach |
| The stories' Sparkplug node pings twice a second | That avoided a true, confirmed alert's withdrawal | Mended in the product, `ce31384` |
| `copies_lost` for samples that died with their gateway in a blackout | No disk was lost | The excuse is gone |
| The stories of chance in `flow` went from 100 to 48, and one late sample excused every withdrawal | Only 19 stories still checked that | 112 stories. Only later alerts of that turbine are excused |
| An earlier revision's value is not compared while any raw gap is open. `edges_away` is accepted at any time after a wipe | No promise forbids either, but both are wider than their reasons | Left |

The audit had two loose places of its own. It allowed 16 s after several edges' return, where the docs now give 3 s. And a fault excused an alert that was late before the fault began.
Seed 304 had no finding until both were tightened. It now also checks the reasons of open gaps, clears without a quorum, both values of a withdrawn alert, `numbered_by_windsnap` and a record's markers.
No clock in it is over 2 s off, so it shows only that nothing is re-dated wrongly. Only the simulation checks the re-dating itself.

### The runs

All were judged by the stricter audit. Those at `b63ac68` shared 18 cores with other work, and the rest ran two at a time on 14. No finished run is left out. Seed 323 was stopped at its start, to make room for the last row.

| Commit | Seed and story | Load | Late alerts | Other findings, by promise and sort |
|---|---|---:|---:|---|
| `b63ac68` | 304 `most` | 74 | 3 | None |
| `b63ac68` | 303 `two` | 106 | 3 | None |
| `b63ac68` | 305 `blackout` | 124 | 2,028 | None |
| `b63ac68` | 304 `most`, light | 118 | 1 | None |
| `b63ac68` | 310 `no-quorum` | 62 | 1,004 | 3 `no-record-in-time` (3), 12 `active-while-away` (1) |
| `b63ac68` | 302 `one` | 28 | 0 | None |
| `b63ac68` | 307 `mixed` | 82 | 1 | None |
| `267db2b` | 314 `mixed` | 37 | 0 | None |
| `267db2b` | 311 `most` | 16 | 0 | None |
| `267db2b` | 309 `one` | 11 | 0 | None |
| `267db2b` | 312 `blackout` | 17 | 0 | None |
| `267db2b` | 308 `calm` | 12 | 0 | None |
| `267db2b` | 313 `starved` | 12 | 0 | None |
| `267db2b` | 317 `two` | 26 | 0 | None |
| `267db2b` | 304 `most` | 20 | 0 | None |
| `36c2788` | 318 `most` | 20 | 2 | None |
| `36c2788` | 319 `blackout` | 15 | 0 | None |
| `36c2788` | 321 `no-quorum` | 15 | 2 | 3 `no-record-in-time` (1) |
| `36c2788` | 320 `starved` | 11 | 0 | None |
| `36c2788` | 322 `calm` | 17 | 0 | None |
| `41b2f14` | 310 `no-quorum` | 6 | 3 | 3 `no-record-in-time` (1), 12 `active-while-away` (1) |

**The last 14 had 88,798 alerts, and 4,346 downloads with 6.1 M raw and 0.46 M derived samples. No alert ended up wrong, and no sample was lost or changed.** Twelve of their seeds were new.
The product's findings in them all come of 330 s without a quorum.

| Finding | Seen in | Cause | Afterwards |
|---|---|---|---|
| Two first records came after 302 and 312 s | 310 | HQ set a pending alert's deadline afresh when the quorum's return brought a new connection | `cd4bf97`. Not seen when the seed was run again |
| A `silent` alert's first record came 304 or 321 s after its `raised` | 310, 321 | An edge found it with no quorum, and nobody was shown it until the quorum's return | **Open** |
| A `for 2s` alert in a Sparkplug backlog came 308 s late. It is also the `active-while-away` | 310, both times | It waited for the quorum, as did some alerts on switches and gates | **Open**, and listed as a known breach |
| Alerts that had waited for the quorum came 6 to 11 s after its return, up to 4.6 s over the limit | 310, 321 | Not diagnosed. The computer was not busy | **Open** |
| An alert in a backlog came 20 s after the quorum's return. After blackouts, alerts were up to 3.8 s over the limit | 304, 305 | The busy computer. Seed 304 took 4.4 s with a tenth of the samples, and 4.0 s on quieter cores | Not seen on those cores |
| Two alerts were about 1 s over the limit | 318 | The audit's mistake. Their input was last sent to a frozen edge, and they came 0.6 s after it woke | The audit should count from the waking |

Three things were seen that no check forbids. With no quorum and the link up, some records give `farm_unreachable`, whose words name both causes.
In seed 311 a farm-wide alert stayed provisional for three minutes, over two silent sources, though every edge was back after 35 s.
In seed 312, after a blackout, 1,500 of a storm's alerts were raised up to 0.3 s after their true time, provisionally, and were withdrawn about a second later.
