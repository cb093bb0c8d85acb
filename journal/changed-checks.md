# Is each changed test as strict as it was?

A reader who wrote none of the changes went through every test, checker, oracle and file of test data that was changed or deleted after release 0.4.0 (0e656414).
Most only gained cases, or followed a new signature. These are the rest. Unless a row gives a run, its verdict comes from reading.

## Changed tests

| Test | Change | Verdict |
|---|---|---|
| Expected failures in `direct`, `log`, `receivers`, `uplink` and the simulation | Deleted | Each is now an ordinary test |
| `state`: `TestInputThatIsTooLateIsDeclared` | Deleted | As strict. Its two assertions are kept for 0.4.0's entries, and new entries must judge that input |
| `state`'s rig | Applies today's logic | As strict for that. 0.4.0's logic now rests mostly on the replay of recorded ledgers |
| `mqtt/held_test.go` | No longer asked that nothing is still held | **Looser. Put back** |
| `mqtt/session_test.go` | Wants a bare end, for one with a code | As strict: there is still no acknowledgement |
| `opcua`: an overflow, and a server that hangs | Have keep-alives, or a periodic item | Same expectations. A pause with neither is no longer a hole, and has a test of its own: see [anew-2](bugs/anew-2.md) |
| `presence`: `election.txt` | Is told of the new view | As strict: it wants that view used at once |
| `hq`: four tests of retention | A farm first tells the date | Same assertions. A new test wants nothing deleted without that |
| `log`: `bare_test.go`, `remake_test.go` | Damage other places | As strict. The first has all its old places, and the second had missed its aim |
| `stage`: the reference, `missing.txt`; `promise/oracle`; `audit/check/offline.go` | Follow changes to the language | Still exact. They changed along with the engine, so for these cases the scripts with stated times are the independent evidence |
| `promise`: `exam.json.zst` | Recorded again | As strict. Today's tests were run on the old recording too, and passed |
| `web`: `TestAnEditIsTriedOnVerdicts` | One "can't tell" is now "dropped" | Stricter |
| `e2e/receivers_test.go` | Starts its cluster itself | Same faults and assertions |
| `flow/turn_test.go` | Has eight rules whose fetches take 240 ms, for one whose take 900 | The same limit. **Looser. Put back.** Reviews then took 37 s of 90, so a long turn has its whole rest again, unless an edge came or went in it |
| Simulation: `connection_lost` | Passed if the gateway gave up a connection at any later time | **Looser. Now** within 15 s of its next message. It caught a stand-in gateway that never pinged |
| Simulation: `checkPredated` | Passed at a clear by hand of any farm and rule | **Looser. Now** only its own |
| Simulation: a false silence | Passes if the alert and the coverage both say `unjudged` | **Looser. Now** only if it was raised in a fault, with no hold and no outbox: see [unproven-silence](bugs/unproven-silence.md) |
| Simulation: `isListedOutOfStep` | A missed alert passes if its rule lists the span as `ambiguous` | **Looser. Removed**, so [seed-71850548](bugs/seed-71850548.md) is an expected failure |

## "No fix is possible"

| Bug | Verdict |
|---|---|
| [caveat-2](bugs/caveat-2.md) | **Does not hold.** Its test sends a 192 after the 0, so the input does tell, and the entry names a fix that was not built. It is now an open bug |
| [caveat-4](bugs/caveat-4.md) | Holds. `bdSeq` doesn't help: it is one higher in both worlds |
| [K11](bugs/K11.md) | Holds. Either answer breaks promise 4 in one world |
| [left-204](bugs/left-204.md) | Holds for the first alert's time. That its id can't be kept follows from how ids are made, which is a choice. It is now an open bug |
| [K59](bugs/K59.md) | Holds. The farm never has the sample, unless it breaks promise 10 |
| [wrench-2](bugs/wrench-2.md) | Holds. The two sites have stored the same catalogue |

## Checks that were loose in 0.4.0

| | What passed | Now |
|---|---|---|
| 1 | Any late alert in CI's scenarios | **Still so** on real processes, where a busy computer decides. Seeds now hold each alert to its time at headquarters too. The late alerts of `dips` are [frozen-taker](bugs/frozen-taker.md) |
| 2 | Seven deleted expected failures | Back |
| 3 | A false `without`, and any withdrawal after one | Seeds check both, which found [left-doubt](bugs/left-doubt.md). The audit checks the final `without` of periodic sensors, but not that of a silence: it at first blamed two of those in seed 9304, from around a frozen edge, and they were not traced. **Still so** in the scenarios' checker |
| 4 | A missed alert, where field clocks are out of step | **Still so.** The alerts of the samples as dated are checked exactly, and only those by true times have this excuse |
| 5 | The revision of a complete record, once a clock is found fast | Only in the two stories of [K11](bugs/K11.md), one of which is its expected failure |
| 6, 8, 13 | The batch partition, `silence-twice` and `faded-link` | Mended, and strict again |
| 7 | Three stories set their own time limits | Each is also played without that, as an expected failure of [clock-11](bugs/clock-11.md). They are late by 1, 4 and 59 s |
| 9 | The revision of a complete record, for a step back into its window | Removed, with the fix of [seed-71650030](bugs/seed-71650030.md) |
| 10 | Any alert, during any stall | Removed, which found [seed-1000002](bugs/seed-1000002.md). Seed 71990102 is also late by 2.5 s, after a fast clock is put right in a reboot, and was not traced |
| 11 | `source_silent` for a switch in a clock's leap, and `not_dated` for a shuffled backlog | The first stays: a real pause gives the same input, and the record says that the clock may have stepped. The second **stays** where stamps have gone back |
| 12 | `not_arrived` for 130 s after a blackout | Only until 30 s after that stream's backlog |
| 14 | CI plays no `slow` case | **Still so.** It does play the audit, with no machine failing, and fails on all but lateness |
| 15 | 1.5 s for pictures as headquarters' machine fails | 1 s again |
| 16 | A resend within 5 s of its acknowledgement, or of a hello | Within 0.1 s of its acknowledgement |
| 17 | Three allowances of the scenarios' checker | `unansweredFrom` and `countsFromArrival` go by what the gateway logged as acknowledged, which is all that is known from outside. `trendBytes` **stays** an upper bound, but the simulation checks promise 9 piece by piece |

The checks of `without` and of the time to headquarters run only under the seeds command. In `go test` the order of goroutines is left to chance, so a rare failure there could not be played again.

The changes of this last table have had no second reader.

## From 76032ac1 to 8eec6509

Another reader, who wrote none of these, judged them by reading alone. `docs/promises.md` is unchanged. The stand-in gateways' new ways of sending were not read.

| Test or check | Change | Verdict |
|---|---|---|
| `steppedInto`, `isListedOutOfStep`, a slow clock's extra 100 s | Deleted | Stricter. Row 4 above is mended, and seed 71850548 is an expected failure |
| Expected failures in `influx`, `hq` and the simulation | Deleted | Their bugs are mended, and have ordinary tests |
| `lost_disks_test.go`, `takeCoverage` | A lost disk's time need not be `unjudged` | As strict. Every such span is still bounded, and excuses no missed alert |
| `checkHoles` | Passes exchanged twins with no declared overlap | **Looser,** and as strict as promise 6: it wants one sample for each time, and a mark on each that is misdated |
| `ontrends/random_test.go`, `TestAnAlertNamesTheRowsThatItLacked` | Follow a change to the language | Still exact, but changed along with the engine |
| `wantLimitKept` | Machines race for the last place, and not for all 20 | The same limit, with less load |

| Argument | Verdict |
|---|---|
| [frozen-taker](bugs/frozen-taker.md) | Holds. Its test plays only the world with a fault |
| [wire-12](bugs/wire-12.md) | Holds. A restart within a node's first few numbers can pass for a resend, and then has no mark |
| [wrench-2](bugs/wrench-2.md), [office-20](bugs/office-20.md), [clock-11](bugs/clock-11.md), [seed-71850548](bugs/seed-71850548.md) | Hold, and one test plays both worlds of each |
| [caveat-50](bugs/caveat-50.md) | Holds, but was **listed too narrowly:** another order of the resends is enough. Put right |
| [cable-7](bugs/cable-7.md) | **Its second world was wrong,** since `bdSeq` shows a broker's restart. It holds with a full queue. Put right |
| [cable-4](bugs/cable-4.md) | Holds, but an acknowledged sample is dropped in one world, which was **not listed.** It now is |
| [spanner-3](bugs/spanner-3.md) | Holds, but a silence is missed in one world, which was **not listed.** It now is |
| [caveat-2](bugs/caveat-2.md) | Holds until the dialect shows, and is now listed. **It does not hold for zeros that are then over an hour old:** the input tells, and the refutation could reach as far as the logs |

Three new durations decide an answer: that hour, the length of a bridge's opening in cable-4, and the 3 s of spanner-3.

That reader loosened two checks, for [seed-71310051](bugs/seed-71310051.md) and [seed-71310145](bugs/seed-71310145.md), and moved seed 213050 to [K1](bugs/K1.md).

`halfAway` and the open `marker_not_arrived` were read by someone who had not changed them. Each passes more than it did, and only answers that are true: time that no diary outlasted, and a seal that late input has outdated.

## From 62804fc7 to the release

Each was judged by reading, by somebody who did not write it.

| Test or check | Change | Verdict |
|---|---|---|
| `install/ledger_again_test.go` | Waits 3 s while its edge is stopped | Same assertions. See [flaky-ledger-again](bugs/flaky-ledger-again.md) |
| `mqtt/bridge_test.go` | Wants the mark `may_be_replay` on one sample | The same samples, and an exact mark |
| `opcua/steady_test.go` | A value that was sent twice is still asked for | It had wanted [socket-7](bugs/socket-7.md)'s bug. The old expectation stays for `on change` = `no` |
| `grid/measure_test.go` | A swell that lasts is "not known", and was "0" | **Looser** for that input, which is also that of [glass-3](bugs/glass-3.md)'s sag. A swell that ends still wants 0 |
| `hq`: three tests of a lost rule | Want no empty first revision | Two are stricter. The third wants its partial record only once the farm has answered |
| Simulation: `hadLateInput` | A change that the farm has moved counts as late input | **Looser** for an earlier revision's `value_mismatch`, as it was for periodic samples. The last revision has no such excuse |
| Simulation: `gateway_changed` | Had no case, so every such mark failed | It is allowed only after new credentials |
| Simulation: the last audit | Dates samples before it checks the feeds | The same check |
| Audit: a polled answer, a timely sample, a wait for clearing | Follow what the manual already said | Still exact. One case of the last has another count, and three new ones lie on both sides of that limit |
| Audit: its end | Waits out the manual's pause before a revision | The same deadline |

## From 0.5.0 on

Judged by somebody who wrote none of them. The checks of gateways, clocks, imports and Sparkplug were not among those read.

| Test or check | Change | Verdict |
|---|---|---|
| `checkAmbiguous` (6dab7dcc, not listed before) | Accepts spans in which one of a rule's gateways was late | **Looser,** and only where the stand-in's own log has a late sample. Listing a span excuses an alert only if two late samples with one stamp changed places there |
| `bestFit` (2e7aa6a6, not listed before) | Also tries that the farm had all that was sent | As strict. Each gateway had that guess already, and the fit must still be exact |
| `wantSwitchAfterNewLedger` | Looked at 170 s, and no longer at 120 s | Was **looser.** It now looks at both. See [whole-disks](bugs/whole-disks.md) |
| `assemble/trickle_test.go` | Passed by a new reason's name, and with a tenth of the samples gone | Was **looser.** Tightened: see [seed-23800043](bugs/seed-23800043.md) |
| `grid`: slow power | Any number of notes, and a stop was optional | Was **looser.** It wants the exact number, and a stop just where a sample shows one |
| `grid`: four outcomes | "kept producing" became "lost power, then resumed" | They had wanted [view-4](bugs/view-4.md). Still exact, and power that is only low has a new row |
| Pages: `watching` | Allows a clause about shelves | It is a wait, and still wants every turbine watched |
| Pages: drafts, a stale form, no leader, a trial | Follow [view-8](bugs/view-8.md), [view-14](bugs/view-14.md), [view-3](bugs/view-3.md) and [view-11](bugs/view-11.md) | The same final assertions. The recorded exam was not read |
| `opcua/steady_test.go` | An old server time gives 10 samples, and gave none | It had wanted [field-3](bugs/field-3.md). Exact, but **a promise has moved:** with an empty `on change`, a frozen source behind such a server no longer rings as `silent` |
| `modbus/refusals_test.go` | Closing frees the one connection | As a device does. The same assertions |
| Simulation: `checkRecord` | Passes `farm_restarted` marks | Only in the new seeds from 926,000,000, and inside a blackout. Those also forbid a gap where an edge still read |
| Scenarios: starved and crawling edges, `BacklogWithin`, `--until-lone` | New allowances | None applies to an older scenario. With `--until-lone`, promise 3 is not checked for a storm's picture |
| `ontrends`: `byHand`, `random_test.go`; `stage`: the curve's reference | Follow the new handling of holes and slow winds | Still exact, but changed along with the engine. The tests of a healthy turbine are the independent evidence |
| `ontrends`: `site`; `web/trends_test.go`; `cli/trends_test.go` | Another way to a new id; a rule that is now exact; a note's words | As strict. Each inexact case and count remains |
| `export/rig_test.go` | The alert's value comes from the function that `verify` uses | Circular for honest exports. Seven kinds of rule on real processes verified, and failed with other samples |
| `stage`: the reference's limits | Now has ["At a limit"](../docs/stages.md#at-a-limit), written from that page and the stages | It had lacked that, and failed three right runs of 500. A value near a limit must now match either way |

## Gateways' records

Read by somebody who wrote none of it.

| Test or check | Change | Verdict |
|---|---|---|
| Simulation: `gateway_changed` | No longer allowed | Stricter |
| Seeds from 72,000,000 on | A gateway's new credentials name it | The checks are as strict, and **the world is easier**. That is the step which the manual now asks for, but no seed draws a site that leaves it out. With the names taken out again, 72000001 to 72000014 pass, and the author saw 72011198 and 72011202 fail. So [seed-72011202](bugs/seed-72011202.md) ended because its world is gone, and its 45 ms were never traced |
| `mqtt/witness_test.go` | Another name's value is unknown, and was unsure | As exact, in both worlds. Stored logs keep the old expectation |
| `influx/sources_test.go`: the spellings of 0 | Deleted | **Looser. Put back**, for both dialects |
| `influx/dialect_test.go`: six tests of guessing | Replaced | As strict for declared and for new credentials. **Looser for inherited ones**, as the product is: a 0 that came before their first 192 stays good, with its mark |
| `mqtt/bridge_test.go`: a dead gateway's replay | Needs `old` | As strict once declared. **Looser for inherited credentials**, whose replay now counts, with its mark |
| `mqtt/bridge_test.go`: what a bridge had queued | Needs `new` | **Looser, and hides a loss.** With nothing declared, a queued change was kept, and is now dropped. That was [bridge-undeclared](bugs/bridge-undeclared.md), since mended |

## Sparkplug's tests (a48d07d7)

Judged by reading, by somebody who did not write the change.

| Test | Change | Verdict |
|---|---|---|
| `TestANodeThatSendsNoBirthAfterAGapGoesOnByItsLast` | Deleted | **Looser:** nothing then held that such a node goes on alerting, and it no longer did. `TestWhatAnAliasMeansAfterALossGoesByTheGatewaysRecord` holds that again |
| `TestDataByAliasIsUnsureFromAGapUntilTheNextBirth` | Deleted | Its first row had a stricter successor. **Looser** for its other three, with no timestamps: a lost, an overtaken and a repeated number. All four are in `TestNumbersOutOfTurnLoseNoDataAndMarkOnlyGuesses` |
| `TestDataAfterAGapWaitsForTheNextBirth` | One row wants its data parked | As strict. Both lists of values are still exact |
| `TestSparkplugSequenceAndDeaths` | Reordered, and data with no NBIRTH is not refused | As exact, but **it would pass if that data were dropped.** `TestDataBeforeAnyBirthIsKeptOnMQTT5Too` would not |
| `TestDataThatComesBeforeItsBirthIsReadOnlyByTheSameAliases` | Counts refusals by the edge's counters | As strict: the same numbers and values, and the first edge is now stopped |

## Times, in 0.6.0

The first three were judged by somebody who did not write them.

| Argument or check | Verdict |
|---|---|
| [K11](bugs/K11.md): a complete record is true in both worlds | **Did not hold.** The record is now partial. Three cases are left, and are open |
| [clock-11](bugs/clock-11.md): nothing could part the worlds | The worlds hold, and the farm says only what is true in both. **A declaration could part them,** so it stays open, as a delay |
| `mendedBy`: alerts and revisions from before an admin's offset has been applied | Sound for alerts: promise 8 names that exception, and those that stand get the whole audit. **Too wide for revisions:** it dropped them from every check, and so would have passed one that was saved in the middle of a move. They must now have only what was sent, nothing twice, and no gap if complete |
| `hidingAFastClock` | Gone. No story may now revise a complete record for a fast clock |
| `not_dated` with an empty span | New, and only in a revision that another has replaced. One of its field sources must have had a backlog, and not been live for 20 s since |
| `tookItsTwinsPlace` | **Looser,** for the newest samples of a shuffled backlog ([seed-71700199](bugs/seed-71700199.md)) |

## The last of 0.6.0

Read by somebody who wrote none of them. The repairs in this table have had no second reader.

| Test or check | Verdict |
|---|---|
| `awaitPausedRevisions`, `errorsIn` | As strict: [seed-74600264](bugs/seed-74600264.md), [seed-74600958](bugs/seed-74600958.md) |
| `tookItsTwinsPlace`, and a false silence with no budgets | Looser, and can't be otherwise: [seed-71700199](bugs/seed-71700199.md), [unproven-silence](bugs/unproven-silence.md) |
| `lastAnswers` | Was **looser.** When only a sensor stopped, it took its gateway's later answers for the last batch's, so a silence that was counted from 2.5 s too late passed. It now stops at the first answer that covers the stop |
| `timing_reason` in `TestEveryReleasesFoldersOpen` | Was **looser:** only those words show an alert's stored lag. That is compared again |
| [pry-3](bugs/pry-3.md)'s undeclared case | As strict. It has the same samples, and exact qualities, marks and refusals |
| [pry-5](bugs/pry-5.md)'s test | Stricter |
| `mqtt/moved_test.go` | As strict. Three tests are of a node's own connection, and now have its will. The fourth still looks after the break that it is about |
| A Sparkplug birth may withdraw a confirmed alert | The promise is no weaker. Nothing shows such a birth's absence, and the alert had stood falsely |
| Simulation: a sample's quality | The check was wrong. Seed 72000102 draws a power of -999.9, which is a [mark for no value](../docs/catalogue.md#no-value). A mark must now be kept as bad, and nothing else may be. The reader wrote that from the manual |

## Their repairs

Judged by reading, by somebody who wrote none of them.

| Check | Verdict |
|---|---|
| `lastAnswers` | Stricter. Its table has a right and a wrong case of a stopped sensor |
| `timing_reason` | Stricter. The lag is one word, with its unit |
| `keptQuality` | As strict, in both directions. It knows only the manual's marks of 16 bits and its nines, so another mark would fail a right run, and pass no wrong one |
| `mayAwaitDates`: a mishap that ends while all edges are away | Looser by just that absence, in which no wait could begin. The wait's length is the same |
| `mayAwaitDates`: a wrong clock's backlog | Looser for the 30 s after a backlog's last sample, which the wait for its dates needs. **Too wide:** it took a clock that only went wrong later. It must have done so by then |

## The link's bytes count linked snapshots

A farm may send about one copy of its snapshots (`promise/storms.go`). It now takes some of its own accord, which the list of alerts leaves out, so the long exam sent 1,023,930 bytes against a limit of 821,358.
The check now lists those too, and allows each span once, at the same bits a sample (`promise/linked.go`).

## `farm_down` just after the edges start

Each line with that reason had to begin before the fault's end, which is when the edges' processes are started. It could last 6 s longer.
A record has one line for all of a kind's sensors, and another from there to one sensor's first sample. In two of six small `blackout` runs, such a line began under 1 ms after the fault's end, and over 15 ms before any edge logged its start. So the record was true.
The check now goes back over adjoining lines with the same reason that have the sensor. It passes nothing that it would have refused as one line, and `promise/down_test.go` has six forgeries.

## That one, and the three of seed 71400045

Judged by somebody who wrote none of them, with wrong answers planted for each. [Their file](bugs/seed-71400045.md) has the three.

| Check | Verdict | Test |
|---|---|---|
| `farm_down` | As strict. Lines that adjoin one another through a source's own silence are refused from 6 s after the edges' start, as one line is | `TestAdjoiningLinesDoNotStretchFarmDownOverASilence` |
| `unprovedBacklog` | Was **looser.** Every sample of a clock over 10 s slow passed for a backlog, so none could prove it. `not_dated` passed for a source that had been live for minutes. One that ends 40 s of prompt samples with one error is now no backlog | `TestChecksTakeASlowClockForABacklogOnlyUntilItIsLive` |
| `checkMachines` | Was **looser.** Nothing looked at an excused cut again, so it might never close. It now has a snapshot's deadline | `TestChecksExcuseALinkedSnapshotsCutOnlyIfItCloses` |
| `mayBeUnsure` | Was **too wide.** One overtaking sample excused a mark of any length. Each marked sample must now have been under way between the gap and the next birth | `TestChecksAllowAnUnconfirmedAliasOnlyFromAGapToABirth` |

## Those three repairs, and that of the link's bytes

Judged by reading, by somebody who wrote none of them.

| Check | Verdict |
|---|---|
| `unprovedBacklog` | Stricter. It only takes samples out of a backlog, and its callers only excuse a reason |
| `checkMachines` | Stricter. It excuses the same cuts, which must now close. As before, it asks nothing of any cut while some snapshot is not complete, a linked one included |
| `mayBeUnsure` | Stricter for a mark's length. **Looser in one way:** a mark may now have only samples that followed the overtaking ones before the next birth. Their aliases are as much a guess. If no birth comes, nothing ends that |
| `promise/linked.go` | Stricter. It allows bytes only for what a download has, and compares those samples. It takes a linked snapshot's span from the snapshot, so one that is too long passes. So does a download with no snapshot in its manifest, or another's id, which an alert's would not. No test plants a wrong linked snapshot |

## `not_dated` on real processes

The scenarios' check had no case for that reason, since no story has a wrong clock. But on a starved computer, small `site` had gateways two minutes behind, and small `blackout` 15 s.
Their records then said what the manual promises: that a backlog's times were yet to be proved, and that one had leapt over the dark time. So the records were true, and the check was not.
It now takes the reason while the gap is open, if by its own log a field gateway delivered samples over 10 s late within the last two minutes. A span must also be a true silence. `promise/undated_test.go` has eight forgeries.
One detail was inexact: it said that the backlog "has yet to end", also while the farm only had yet to look at it. It is reworded.

## Rounded times

Judged by somebody who did not write them.

| Check | Verdict |
|---|---|
| `declaresRounding`: `source_restarted` | Stays. Records do list that of times that are filled twice, as the manual now says, and must still have each sample |
| `declaresRounding`: `source_silent` | Was **too wide:** a span of a second could hold a time with samples. It must now lie between two whole seconds |
| Drawn values have only single returns | It avoids a true fault: two values that return in a row were taken for a resend. A full second now keeps them ([rounded-slow](bugs/rounded-slow.md)), which a unit test holds. Seeds from 87,750,000 on have the model's own values |
| `mayLack`: a span between two rounded times | Stays. Every stamp is a whole second and the span has none, so it can't hide a lost sample. Records list the same spans, and the manual now says that alerts may. It does let a span begin among a second's samples, which are nanoseconds apart |
| `offline.points`: the order within a rounded second | As strict. It wants the order taken, where it wanted that of the first sending, which put a birth's sample first. But where the farm dates the samples, it took the farm's order. `checkOrderWithinSeconds` now wants the order taken in each record |
| `liesBetweenRoundedTimes`, with a wrong clock | Was **too wide.** It also took any span between two whole seconds, which could hold dated samples, or nine of a right clock's. That hid a true fault. A span must now hold no sample's time, and `checkRoundedSilences` wants no silence to hold a sample of its record |

## Four more of 0.6.0

Judged by reading, by somebody who wrote none of them.

| Check | Verdict |
|---|---|
| `promise/undated.go` | Stays. A span must be a true silence of a gateway that was far behind. An empty one may name any group while one of the record's was, as headquarters lists all if none is unverified. It hides no sample, and must be revised |
| Silence counted from a rule's start | Stricter for an early alert. The start is the farm's own word, held between the rule's submission and its coming into force. With no alert it is the latest of those, so a silence that only an earlier start completes may go unraised |
| `withoutSteady` | Was **too wide.** Once a value had stood for a second, and for the first value, it dropped repeats however close, so a doubled sample passed. One within 0.5 s of the last now fails |
| The reference evaluator's `excused` | As strict. It is still compared exactly, and follows the manual: only lost spans count as heard, never for an episode whose last alert is a silence. A rule's start and a gate's opening don't |

## A far slow clock on slow disks

**Looser.** `longLive` wanted any slow clock proved after 40 s of prompt samples. In seed 71310121 one stepped back an hour, on disks whose syncs take 200 ms, and its doubt ended 91 s later.
That is what the manual says of a gateway that waits for the farm ([seed-93000813](bugs/seed-93000813.md)), so the partial revision was true. The check now allows 90 s, only if the clock is over 10 minutes slow and the gateway's own answers took that long.
Its test refuses the reason after that time, with quicker answers, and for a smaller step.

A second reader found it right, but **too wide** in one way: a wait after the first 40 s put a clock that had been proved in doubt again. Only one within them now counts.
One such wait is enough, as it is for the farm after a step back. The check's own 20 s come on top, so it allows 110 s where the manual says 100.

## The tighter checks of rounded times

Judged by reading, by somebody who wrote none of them.

| Check | Verdict |
|---|---|
| `liesBetweenRoundedTimes` | Stricter. It newly takes a right clock's span of under a second around a whole one, but only if no sample has a time in it, so it hides none |
| `checkRoundedSilences` | Stricter. It reads only `source_silent`, so a `source_restarted` span may still hold samples, as the manual says |
| `checkOrderWithinSeconds` | Stricter. A stamp's values must be among those taken, in that order, so a doubled one fails too. It leaves a lost one to `checkKept` |
| `withoutSteady` | Stricter. A copy that is dated 0.5 s or more after a steady sample still passes |

## An unjudged silence among stories of chance

**Looser,** and [judged below](#the-last-of-060). `TestWhateverIsLostEachAlertIsDecidedAndEnds` wanted every alert that stands confirmed, and seeds 169, 185, 313, 457 and 553 left one `unjudged`.
The [promises](../docs/promises.md#an-alerts-standing) give that standing to a silence whose input a budget drops before it is confirmed ([unproven-silence](bugs/unproven-silence.md)), so the test was wrong.
It now takes that only for a silence that is cleared, had only been provisional, and has a `hold_full` hole of its own turbine in what bears on it.

## A resend behind a birth

**Looser,** and [judged below](#the-last-of-060). `unlessWentBack` also allows `not_dated` up to 2 s after a sample came behind a Sparkplug birth, if no copy had come before ([seed-63000001](bugs/seed-63000001.md)).

## The last of 0.6.0

Judged by reading, by somebody who wrote none of them. All stay, and none lets a lost sample or a wrong alert pass.

| Check | Verdict |
|---|---|
| `unlessWentBack`: a resend behind a birth | Looser, as the manual is: to the farm those times did go back. It excuses only a reason, since a kept sample in a final gap fails first. A resend whose copy came before the birth was sent, as in [seed-71003214](bugs/seed-71003214.md), still fails. But the first arrival is the word of the farm's own logs, a copy that comes while the birth is on its way counts as behind it, and a gap need only touch the span |
| `isUnjudgedWithCause` | As strict as the promise. The hole is the story's own, and the alert must be a cleared silence that went straight from provisional to `unjudged`. Any other alert must still be confirmed |
| `verify` on the previous release's export | As strict. It wants the new line once, word for word, and all else as before |
| `openSensors` | What the page shows is checked as before. It asks again for 90 s after any problem, and not only a farm's late answer, so a page that fails now and then would pass |
| A rule that is changed behind a dialog | As strict. The wait brings about the race that the test is for, and it wants the same refusal |
| Trends' `step` of `7m` or `50m` | Follows the manual, which now rounds those up. `TestTrendsTakeEpochTimesAndAnyStep` wants the exact step, and four other refusals take their place |
| `snapshot download -o x.csv` | That is now a table, so the refusal is tested with `.parquet`. The table is tested through the API, but no test of the command asks for one |
| The pages' selectors | As strict. They follow new labels, and a dotted line. Alerts' ids have one length, so a link's prefix names one alert |

## A forged miss

**As strict,** judged by somebody who didn't write it. `forgery.miss` now also takes out the linked snapshots of the alert that it hides. That changes a forgery, and not the checker.
Its two planted faults still need promise 8's "was missed", which no linked snapshot can bring. Without the line, only the excused miss fails, and rightly: its forged run has a snapshot of an alert that was never raised, with samples of a dead turbine.
No planted fault tests that a linked snapshot's alert is listed, before or after.

## Samples that lay unread

**Looser,** and then made stricter by somebody who didn't write it. `unprovedBacklog` took a periodic sample's sending for its arrival, so it faulted a true `not_dated` of a starved farm ([late-not-dated](bugs/late-not-dated.md)).
If a sample was sent in time and acknowledged over 10 s after its stamp, it now takes the first arrival in the farm's logs, provided that is no later than the acknowledgement. A late acknowledgement alone excuses nothing: `TestChecksTakeASampleForABacklogOnlyIfTheFarmReadItLate`.

**Verdict.** To go by the reading is right, but one false `not_dated` could pass. A sample counted from its sending, so it excused a record that was saved while it still lay unread, when the farm could have no doubt of it.
It now counts only once it was read: `TestChecksAllowNoDoubtOfASampleThatIsStillUnread`. That holds for any backlog, so there the check is stricter than it ever was.
What is left is that the arrival is the word of the farm's own logs. A farm that stamped it too late would pass, but only where its acknowledgement was over 10 s late too.

## A revision behind a left-over doubt

**It gives more time,** and is [judged below](#before-the-release-of-060). A story ended without a look at complete records' samples, and its last audit then wanted at once a revision that the manual lets wait ([seed-91001664](bugs/seed-91001664.md)).
Earlier audits now download such a record too, if a field sample of its window has come since it was saved, until 75 s after its farm's last fault. The last audit is as it was, and still fails that seed without the farm's fix.

## Input that only a hidden edge had

**Looser,** and [judged below](#before-the-release-of-060). In seed 91001700 a gateway sent some samples to a muted edge, and forgot them in a blackout. The farm alerted on time without them. When that edge came back, they moved the alert by 0.1 s, and the check wanted the new one 4 s before.
Such an alert is now due 3 s after that edge's return. The samples must be in its look-back, kept and never acknowledged, and the alert whose place it takes must have been shown in time: `TestChecksWaitForAHiddenEdgeOnlyIfItAloneHadInput`.

## Change a limit, and when a rule was watching

Judged by somebody who wrote none of them. All stay.

| Check | Verdict |
|---|---|
| `relimit_test.go`: `clear below 95` now moves | As strict. It follows the manual, and still wants the whole text, with the gate's 95 left alone |
| `versions.test.js`: a message's 95 now moves | As strict. It still wants every rule's exact text, with the gate, `for 95s` and the unticked rule as they were |
| `TestACaseSaysWhenItsRuleWasWatching` | Stricter. The old input can't tell a silent turbine from trends that are on their way. Both "not watching" spans are still wanted, now beside a peer's row. It fails if every hole counts as arrived, and if none does. It passed if an imported row counted, so it now has one |

## Before the release of 0.6.0

Judged by somebody who wrote none of them. Each tightening has a planted fault, and has had no second reader.

| The audit's check | Verdict |
|---|---|
| `farm_down` until the first acknowledgement | Was **too wide.** A farm that acknowledged nothing could call itself down for ever, though edges that hear each other are listening. It now has 10 s at most |
| A Sparkplug switch before an unsent change | Was **too wide.** It asked for no birth, so any span that ended at a change passed. The record now has the births, and one must lie between the change and its acknowledgement. The span's start is still not bounded |
| A cut-off gateway is heard until its last answer | Stays. A client knows no more of an arrival, and a silent source's were judged so already. It bears on `missed-silence` too: a request that is answered late in the cut leaves that silence unjudged |
| `twin-switch` | **Looser,** for a known issue. It now needs both bridges lost, and a record that lists the gate as unknown. Such an episode is not judged at all. Its planted miss had gone with that narrowing, and is back |
| Crawls, in `unread`, open reasons and delays | As strict for the earlier faults. A twin's alerts get as long as any field gateway's, though the manual promises more |

| Other checks | Verdict |
|---|---|
| `frozen_edge.txt` | As strict. An edge must now keep asking. An answer to a question from before the freeze still proves nothing |
| `mayAwaitALeftOverDoubt` | Stays. It can only make a story wait, and the last audit wants the same. A revision that is needlessly late passes in those 75 s, as it does for a partial record |
| `strandedUntil` | Was **too wide.** It took an edge that was dead when the sample was sent. It still doesn't know which edge the sample went to |
| `hadForerunner` | Was **too wide.** A farm could withdraw the forerunner early, and show nothing until the edge's return. The new alert is now also due 3 s after that withdrawal |
| The 413 in place of `TestTextPastTheLimitIsRefused` | As strict for gzip, and at the real limit. The old one also had plain text, whose limit of 50 MB had no test. It has one now |
| `TestATwinStaysWithItsMessage` | Stricter. It has the same 72 stories and answers, and dates them as the farm does |
| The scenarios' checker on all cores | As strict, by reading. A group's runs stay in order on one goroutine. Markers are checked before their channels are dropped, and no later check reads what a picture loses. A silence is judged on ticks, so the last sample of each gives the same answer |
| `checkNumbering`, of a group that is wholly awaited | Stays. One open line must have all its sensors and its whole window, so the record has no numbers to speak of |
| Stored answers: `link_up`, and a wait for `/events` | Stay. The first is no stored fact, and the second must still give the same answer |
| `TestWhatABegunMessageLacksWaitsForNoOtherOfItsClass` | As strict. Its first case wanted any lost part to go first, which was itself the fault. It now wants that of a message promoted in flight, and `TestALossPromotesNoMessage` the reverse |
| `memory_test.go`, `leftover_test.go`, `owed_test.go` | Stricter |

| Filing | Verdict |
|---|---|
| [twin-old-copy](bugs/twin-old-copy.md), as late | **A wrong answer.** A short silence raises no alert at all |
| [rounded-overtaken](bugs/rounded-overtaken.md), as a needless revision | **A wrong answer.** An alert is confirmed with no `without`, and then withdrawn |
| [seed-62004019](bugs/seed-62004019.md), as a limit | Stays. Its test now also shows that both histories have the same stamps, values and arrivals |

## Eased checks, put back

A review of 0.6.0 listed thirteen.

| Check | Now |
|---|---|
| 1. The tally of parked messages | The assertion is back in `memory_test.go`, and [stale-tally](bugs/stale-tally.md) is mended |
| 2. Seeds 74600319 and 6000827 | Both are listed again |
| 3. A steady sensor's second run | Excused only if none of its gateway's sensors shows the step. The farm fails that: [steady-step](bugs/steady-step.md) |
| 4. `not_dated` on real processes | It wants a backlog that a scripted fault began, and a gateway that has not been live for 20 s since. What only the older check passed, a slow computer can cause, so it counts as lateness: benchmarks report it, and CI leaves it out. The rest still breaks promise 4 |
| 5. A far slow clock's doubt | 100 s, and only if its gateway waited for over a quarter of the first 40 s |
| 6. Stamps that went back | The gap must lie inside the span, which ends with the flush that went back. The logs only say which copy the farm took: the network says when it was read. A first try let an empty gap pass, since that lies inside anything |
| 8. A storm's alerts before its recording | `TestAStormsPastIsRecordedOnlyAfterItsAlerts` loads the live class, and has a control |
| 9. The real scheduler | Partly. CI plays `starved`, `slow-edge`, `site-failure` and `after-overload` small, and fails on all but lateness. `long-backlog` and `stages` [fail on crowded cores](stages-and-overload.md#the-small-sizes), so they are not in it |
| 10. Draws that changed under their seeds | The old ones have ranges of their own, from 64,000,000 and 70,000,000. The second fails: [seed-72011202](bugs/seed-72011202.md) |
| 11. The headline | It is `all_lone`, with held alerts counted from their true start. Their own row still counts from the gateway's leaving, as its goal does |
| 12. `--until-lone` | The figures say so, with the count of pictures left open. `performance.md` marks the rows of such runs, which kept no count |

`TestAnEntryCostsNoMoreWhenTenTimesAsManyWait` takes an idle run's allocations off. Those were 34 of its 85, so its budget went from 100 to 66.

CI plays the stories in a fixed order of goroutines. That adds the two checks which only such runs have. It no longer meets a bad order by chance, so other orders have to be swept.

One allowance is new, for `stages`. Silence counts afresh after a blackout, so one whose gateway may be back before it has lasted long enough need not be raised. It could bear on a small `chaos` too, where the older check would have wanted an alert that the manual forbids. `TestASilenceThatOutlastsABlackoutInStagesIsDue` wants the longer ones.

A scenario's run now also waits, within its overtime, for a record that is open as `not_dated`. It could end in the seconds before the farm had looked. How long the doubt lasted is still judged, as lateness.
