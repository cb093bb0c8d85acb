# Checks that can't be talked round

## The problem

Release 0.1.0 passed 2,500 new seeds of its simulation, and lost acknowledged samples with one fault or none. The checks were the reason.

- Expected alerts came from `stage`, the engine's own arithmetic, fed with the model's signals. A fault in `stage` was on both sides.
- About twelve functions (`mayLose`, `lostIn`, `goneForGood`, `unsent`, `owed`, `blind`, `doubtful`, `overrun`, `cameBackFromTheDead`, `followsAnEarlyEnd`, `movedBySkips`, `injectedDelay`)
  worked out from the script what the engine might have lost, and excused it. They were a model of the design's weaknesses, not of the promises. One imported the engine's history length.
- Nothing recorded acknowledgements, so "acknowledged and lost" could not even be stated.
- Seeds had one batch gateway a turbine. Line protocol had a few stories with a checker of their own, and MQTT had none.

## What we chose

**A log of what was sent.** The simulation has its own gateways, on all four protocols. Each notes every sample with its true time, stamp, number, and when it was sent and acknowledged.
That gives three classes: acknowledged (must be kept), never sent (must not appear), and in doubt. Every check is a statement about that log and the API's answers.
The script is used for three things only: whether two disks are gone, whether a budget is zero, and whether a time limit applies.

**Unknowns are searched, not excused.** Nobody outside knows which samples in doubt the farm kept, or at which instant an edit took effect.

| Option | Why not, or why |
|---|---|
| Accept anything near a sample in doubt | That is `doubtful` again: 15 s either way, and it hid real misses |
| Ask the engine what it kept | The check would then trust what it checks |
| Require that *some* choice makes the alerts exactly right | Chosen. A sample that any record shows is kept. For the rest, a gateway's start has one cut, since it sends in order or has one message under way. The search runs only after a mismatch |

**`silent` has two bounds.** A sample arrived between its sending and its acknowledgement. An alert must lie in a pause that there may have been, and a pause that there certainly was must have one.
We first took arrival literally. The new engine counts a sample that is under 2 s old as heard at its own time, so that its silences are a function of the log. The two differ only for a pause within 2 s of the limit. The check allows either.

**Wrong clocks.** The first draft let any sample of a stepped clock lie anywhere between its stamp and its true time, and so could check only plain limits.
The engine's design then fixed the answer: runs are merged by time, and only a clock over 2 s ahead gets an offset. So the log sorts by farm time, every rule is checked exactly, and the range remains only for that one case.

**Old seeds keep their stories.** Kinds of story start at seed 1,000,000, so the 81 seeds that once found faults still draw them.

## What the checks found in 0.1.0's engine

| Story | Violation |
|---|---|
| A gateway is cut off for 20 s and overheats, under `critical if above 70 \| warn if silent for 60s`, or a rule that groups two components | Batch and Sparkplug: missed. Line protocol and JSON: the backlog is refused as `late` |
| Every edge loses power 20 ms after an alert's sample | Batch: 29.6 s of acknowledged samples are `copies_lost`. The field protocols keep those, and give `copies_lost` for a span in which nothing was acknowledged |
| An alert just after a 5 s blackout | Field protocols: acknowledged samples lost, and the alert moved |
| `for 5m` with a 5 s blackout | Missed, on all four protocols |
| A clock 1.9 s fast is put right by a reboot | Acknowledged, dropped and missed |
| Three of five edges die with the leader | The farm shows the alerts, and HQ never has them |
| A pending alert returns 20,000 alerts later | Shown in a second snapshot |

Of the 81 old seeds, 27 failed in each of two runs, 213050 among them with the alert that had an excuse of its own. Of 200 new seeds with every kind, 141 failed:

| Violation | Seeds | Violation | Seeds |
|---|---:|---|---:|
| Acknowledged and lost | 72 | Wrong derived value | 20 |
| False reason | 51 | Neither there nor listed | 15 |
| Missed alert | 44 | Shifted in time | 13 |
| Refused | 41 | Step back not declared | 11 |
| Late alert | 30 | Episode ended wrongly | 10 |
| Invented alert | 24 | Wrong alert value, outdated switch, no record | 7, 3, 1 |

With the batch protocol alone, and no backlog or machine fault, 2 of 120 failed: one for a clock put right by a reboot, and one by a fault of the check.

Two faults were new, and need no failure at all:

- Under `group by` with no merging step, a member that turns bad ends the episode at once if the others have long been back, so the alert repeats. The detector decides on the sample, before the tick's roll call. A check that used `stage` could not have seen this.
- A catalogue edit followed within milliseconds by a change of a rule's tests leaves the old alert active for ever.

## Our own mistakes

- The audit passed the fast-clock story with no alert at all. It judged up to 5 s before its own time, and ran 5 s after the anomaly, so the expected alert was beyond its horizon.
  Only the story's own count of alerts showed that. It now waits 25 s, and most stories state their count.
- The oracle raised again after a clear or an edit only at the next sample. The docs say by the next tick, which matters when the value has just come back, and for a switch. 3 of 80 seeds showed it.
- A clock event has no length, so the test for "has a wrong clock" was always false.
- The first sweep of the new engine showed two more. A clear by hand of an alert that is later withdrawn holds for the episode that was really open, and we had ignored it.
  And the oracle let a group wait for a missing member as soon as the others were back, where the episode must be one that would have ended.
- The watcher of an edit asked a retired edge, which never shows the new rule.

While most seeds fail, a fault of the checks can hide behind the engine's. So we swept the kinds that the old engine handles, and read each failure. The rest could only be read through.
`TestChecksCatchForgeries` guards the other direction, with 21 forgeries on two protocols.

## A second reader's verdicts

Somebody who wrote none of these changes held each against the promises, and against release 0.1.0's tests.

### Too lax, and made strict again

| Change | Why it was wrong | Now, and what that found |
|---|---|---|
| Refills became stories of edges that return | 0.1.0 ended complete when two edges died for good, and gateways can still be asked | Restored, beside the new stories. `TestRefillDelaysNoAlert` failed in 6 of 6 orders: see below |
| The story of a gateway that drops a switch's change was deleted | Nothing else had it | Restored in part. The value must be unknown in the gap, and the gate stay shut. The gateway now reports again afterwards: the old value holds again otherwise, as `docs/gateways.md` warns, where 0.1.0 kept it unknown |
| Hearing times were good to 2 s, and an alert could be dated from a late sample's own time | `silent` is judged on arrival | 250 ms. A sample dated after its arrival still counts at its own time, so a clock 1.9 s fast dates its silence that much later |
| 10 s more for an alert on a backlog | Reviews pause for 2 s at most | 3 s |
| Any fault of a farm's machine lifted promise 7 | 0.1.0 allowed 1 s more for one edge's fault | The same again |
| The simulation never asked whether a confirmed alert was withdrawn, or a complete record revised | Promises 4 and 8 limit both | Allowed only for a field protocol's switch, a second run over the same times, or an alert that names missing input |
| After an edit, derived samples near the new rule's start were not compared | It hid a farm's total of 525 kW for 1,848 | Compared. The changed rule now reads 30 s further back |
| `TestNoOutbox` gained a hold of zero, and took either reason | It no longer showed that the outbox mattered | Some span must be `outbox_full`, and with a hold the record must be complete |
| The log's budget test passed on empty logs | | They must keep something |
| The scenario checker let repeats under 1 s apart be missed | Promise 8 allows that above a *stated* rate, and the farm states none for limits | Removed |
| It let a provisional alert's complete record be revised | Promise 4 has no such exception | Removed |

### Sound

| Change | Why |
|---|---|
| Slower gateways in the slow replays | Only what was not acknowledged is sent again, so the old speed made no slow replay. The stories assert that it is slow |
| A silence may be seen 10 s later after a replay | Those are the rule's own 10 s, which count from the last arrival. The old limit wanted the alert before the silence had lasted |
| The stages' reference holds an episode at the sample on which a member turns bad | `docs/stages.md` says so, and the oracle, which shares no code with it, agrees. The mirror case was still wrong in both: a member that returned hot repeated the alert (seed 1000174) |
| Two ids for a storm | Promise 9's own exception. It needs exactly two, one of which had 19.7 s of alerts |
| 12 more bits a sample on line protocol | Its jitter alone has 11. The simulation counts resends exactly |
| `TestNewFaultInAnOpenEpisode` wanted one more alert | A second alarm code is a new fault. It went with the old ledger, and the stages' tests of codes have the case |
| `TestCoverageCountsWhatNoFarmReports` | It wants more words, and no fewer |
| The install tests ignore how long a sync takes | That is the test machine's load. A folder that can't be written still fails, and the limits have their own test |
| `TestFailingAndFullDisk` lets the log take entries | Rules go on without a disk. It still wants them unsynced, so unacknowledged, and whole after a power cut |
| The audit wants no starting value from a source that was silent | No sample was sent |
| It lets a silence count afresh after a blackout | Nothing could have arrived, and it needs every edge dead |

### Added excuses

- A span that a farm declares unjudged may lack alerts, as promise 8 says. To declare one is a violation unless the budget is zero.
- While a farm has no quorum, its alerts may lack everything as `no_quorum`, and stay provisional and active. A second story brings the quorum back after six minutes, and wants them all complete.
- A confirmed `silent` alert may be withdrawn if an edge was out of reach during the silence (seed 5638). That edge had heard the gateway and acknowledged nothing. The other choice was to confirm no silence while any edge is away.
- A window that runs on past its stopped source gets 8 s more during an edge's fault (seed 149: 6.3 s, since each move of its lane starts the wait again). Release 0.1.0's check gave it no limit.
- An alert in a span that is declared unjudged has no time limit, and its episode may end early there.
- The seeds that once failed are played in one order of goroutines, so a failure can be played again. That is sound, but covers less than plain `go test` did: sweeps must vary `-order`.

### What the stricter checks found

| Seed or story | Fault |
|---|---|
| 15616 | A restarted edge's first call was answered on the connection to its dead process, and an alert waited 10 s |
| 2195, 202126 | An old disk passed for a whole one. With one more edge away, its holes were blamed on the source: a false `silent` alert, and a wrong seal |
| `TestRuleWaitsForASlowGateway` | Holes that a review had seen filled still counted against waiting alerts, so superseded ones were confirmed |
| 1000002 | After its lane had moved, a late change was taken to fill a hole, so headquarters kept the old value |

On real processes, at a load of over 100, steps had `seal_mismatch`. We first suspected the reviews, and could not reproduce it in the simulation, where work takes no time.
The likely cause was that an edge sifted every entry of a backlog before it reported any. With 20 ms for that, the exam passed, though at a load of about 60.

### Recalls on a slow path

One answer could be 256 kB, which on the story's 60 kbit/s path held live batches up until the gateway left for another edge, again and again.

| Asked at once | Result |
|---|---|
| The whole hole | Nothing was refilled |
| 4 s, oldest first | Complete, and alerts took 4.1 to 5.6 s |
| 0.75 s, in parts of 15 s, the newest first | Complete, and under 1 s. By our estimate, oldest first would not reach the window before the gateway forgot it |

Seed 10 found that recalled pieces of 1 s moved a confirmed `silent` alert by 0.3 s, since each counts as arriving at its end. They are now 250 ms long.

## Samples without times, and switches on Sparkplug

We had left both out, as having no one right answer. Each has one in a narrower story.

An untimed sample's time is its arrival. The log could have given it a range, from its sending to its acknowledgement, but then only plain limits can be checked.
On a path with no jitter, the arrival is exactly 100 µs after the write, so the log takes that, and every check stays exact. A resend is a second sample.
We first allowed such a sensor pauses of 2 s with no gap listed, as the edge does. Headquarters lists them anyway unless a bunch follows, so the allowance went.

A Sparkplug switch passed six faults when its node also had periodic sensors. Alone on a node that sent no pings, it showed a conflict between two promises.
The edge doubts the value from the last packet that it heard. So a reboot at 40 s withdrew a confirmed alert of 20 s, which the switch had gated, and which the samples kept do cause.
Doubting only from when the loss is noticed would keep the alert, and would restate a dead node's value for 1.5 keep-alives. That is not decided.
The stories' node pings twice a second, and `docs/gateways.md` states the limit.

We also drew both into 130 seeds, by hand. Three of the 60 untimed ones failed, on what is listed around uneven arrivals, so no seed draws them yet.
One of the 70 on Sparkplug found a loss that any field protocol had. A switch's changes were on an edge that was out of reach, and on a disk that then went back to an old copy.
A hole shows that for a periodic sensor. For a switch, reads were wary only with two edges away, so the farm withdrew a true alert, and called records complete.

| Option | Outcome |
|---|---|
| Be wary for 25 s after a disk is lost, if an edge is away | Not built. An edge that stays away for longer leaves the wrong value for good |
| Be wary whenever a disk was once lost and an edge is away | Not built. Each later outage would blind the switches that move |
| Leave out what arrived before the loss, while the new disk still waits to copy from an edge that is away | Chosen. It ends when that edge returns or is retired, or the sensor reports |

The price is that the switch is also unknown when the edge that is away never held it. The first version still restated an old value for a second, which a new feed had read again from its own log.

Reading that code showed a second way. With two edges away, a live feed restates whatever value its own log last had, and that went straight into records, which ended complete and wrong.
Such a feed's spans are now read when they are pulled, and so are open gaps. Rules still go by the old value, since a lone edge would otherwise raise no gated alert.
In the story, that gives a false provisional alert, which is withdrawn when the holders return.

## Cost

A passing seed takes 2.3 s of processor time under the `seeds` command, on a loaded machine. In a profile of 20 seeds, the checks took 5% and the gateways 8%.
A failing seed takes about twice as long, since it waits out promise 3's five minutes.

## Not checked

- How late an alert is on a starved farm, or after a blackout. Release 0.1.0's checks had limits for some of those.
- Good, bad, good with one value and time. The promises don't give one right alert for that.
- The oracle's roll call covers only a `group by` with no merging step.

## An independent review of the last round's changes

It held each changed test, checker, expected failure and known issue against the promises. It asked whether the old one was wrong, and whether the new one is as strict.

### Too lax when the review ended, and since mended as it asked

| Change | Verdict | Why |
|---|---|---|
| The audit counts from a frozen edge's waking (K102) | Right for one turbine, too lax under `group by farm` | Such a rule goes on without a laggard. A planted alert that came 19 s late passes if one turbine's message is in a frozen edge. It should not count for those rules |
| The simulation's five minutes (K92) | Stricter, but for one case | A fault that begins after they have run out now begins them again, if HQ still lacks the alert. It must begin within them, as before |
| No value is compared in an unjudged span (K9) | Right, but too wide | Promise 8 excepts that span. The change also skips alerts from before the story's origin, which seed 240271 does not need |
| An alert that is provisional when its ledger is begun again is confirmed | The test is right, and the known issues lack a row | To stay provisional broke promise 8. So does a false alert that now stands, as [ops-6](bugs/ops-6.md) admits |

### Too lax, and made strict again

| Change | Verdict | Why |
|---|---|---|
| The manifest's test failed writes with `EIO`, and no longer with a full disk | Has both now | An index that gave up at once on a full disk passed the whole package. It now fails |
| The known issues lost a failed change that is carried out later | Back, narrower | It stays for the pages, and for other programs |
| They lost rules that run as an earlier release read them | Back, narrower | It stays for a text that is now refused, and until a rule's farms are upgraded |
| K11's row named only steps of under 3.5 s | Mended | Any step is unseen while another gateway sends that kind |
| The case of an open quote wanted an alert at the right time, and no longer exactly one | Use the original | That hid a second alert for one episode. With [late-write](bugs/late-write.md) mended, the original passed 4 of 4 runs |

### Sound

| Change | Verdict | Why |
|---|---|---|
| `awaitsCause` and `awayAfterWipe` (K87, K88) | Stricter | Each excuse needs more than it did. Neither has a forgery of its own |
| `canSurprise` and `misdated` excuse less (K84) | Stricter | The late sample must now be found |
| The fuzz's excuse for a withdrawal (K103) | Stricter | On the earlier engine it fails seeds 131, 272 and 863. The old check passed 863 |
| `seenToStop` (K9) | The old one was wrong | It counted restatements that were never sent, and a pause under the 3 s of `docs/gateways.md`. It moves what is expected, and adds no tolerance |
| The oracle and the stages' reference ring when a `for` runs out, and for a code after a gap | Stricter | They want alerts that were missed |
| The stages' restart is given its episode's value | As strict | The ledger has that value. Seed 135 failed before this too |
| `wasInDoubt` covers the failure of a Sparkplug node's own edge | Needed | A change may have died with that edge, and the record says so. Without it a story fails on 0.6 s. It allows 6 s, which is more than that story needs |
| The limit on a message of notes | As strict | It is back at 4 MiB and 200 kB |
| MQTT's and line protocol's servers are tested in virtual time | As strict | No assertion changed. MQTT's also pass at three other phases of the second |
| The install tests wait out two refusals of HQ | The old ones were wrong | Promise 12 lets a machine refuse. The wait is bounded, and the first other answer is judged |
| They, and the case of an offset after a new ledger, pass `--lose-data` | Stricter | A farm that can't be asked now refuses, and a test wants that for a stopped edge too |
| An empty HQ's test wants no welcome | Stricter | It keeps its other checks |
| The tests of rules that hold use a short window on a group | As strict | Such a rule holds by itself, where the flag was set by hand |
| The test of a refused recipient has new words | As strict | It counts the same thing |
| COMTRADE's reader need not give a negative zero | The old one was wrong | The format's `a·x + b` has none |
| The tests of a backup and of a second group pass a serial and credentials | As strict | Only their set-up changed |
| The launcher waits 5 s for metrics | As strict | That is no promise's limit, and the links keep their 200 ms |
| The seeds' runtime can interrupt goroutines | Stricter | Orders under 1000 are not interrupted |
| CI runs real clusters first, and HQ's tests in real time before its parallel ones | As strict | All still run, with their own limits and loads. Starvation remains a known issue |
| The race step has normal priority, and the browser's step 1,800 s | As strict | One is a share of the processor, and the other a watchdog |
| Six cases left `known` | Mended | Each old script passed on real processes, and the replay's in both modes |
| K9's and K14's seeds left it | Sound | They are now always played |
| K11's and check-4's cases show what is left | Sound | Both old scripts passed on real processes |
| The case of a hold in an upgrade gives a refused hold again | The old one was wrong | A refusal confirms nothing. Each confirmed hold must still last |
| The case of an import that narrows a rule takes a refusal that names the rule | As strict | The original took a note that named it. The control must still import |
| The other changes to the known issues and `docs/promises.md` | Promise no less | Each row that went has a fix. An alert on an old value with two edges away is provisional, as promise 8 asks |
