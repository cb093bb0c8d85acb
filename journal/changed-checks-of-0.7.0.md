# Changed checks of 0.7.0

A model that wrote none of these changes read them, from 23f15de6 to c55e739b. It ran a few small tests, once each. All else is from reading.

`docs/promises.md` and `audit/` are unchanged.

## The thirteen checks that a review of 0.6.0 found eased

| Check | As strict as asked? | Today's code |
|---|---|---|
| 1. The tally of parked messages | Yes | The assertion holds at both paces, and [stale-tally](bugs/stale-tally.md) is mended |
| 2. Seeds 74600319 and 6000827 | **In part** | Both are listed. [starved-step](bugs/starved-step.md) is not mended, so the first passes only by its order |
| 3. A steady sensor's second run | Yes | It is excused only if no sensor of its gateway shows the step. The farm fails that: [steady-step](bugs/steady-step.md) |
| 4. `not_dated` on real processes | **In part** | It wants a scripted fault and 20 s, but a breach counts as lateness, which CI passes. There a slow farm still earns its own excuse for 2 minutes |
| 5. A far slow clock's doubt | Yes | 80 s and 20 s of proving, and only after waits for over a quarter of the first 40 s |
| 6. Stamps that went back | Yes | The network gives the arrival, and the gap must lie inside the span. That ends with the flush that went back |
| 7. The retry in `openSensors` | Yes | Only a farm's late answer is tried again |
| 8. A takeover's reads, and a storm's recording | Yes | One test bounds the bytes, for 9 and 90 turbines. The other loads the live class, and has a control |
| 9. Promise 7 on the real scheduler | **In part** | CI plays `starved`, `slow-edge`, `site-failure` and `after-overload` small, and wants right answers. **Nothing judges their lateness.** It plays neither `long-backlog` nor `stages`, which have open bugs |
| 10. Draws that changed under their seeds | Yes | The old draws have ranges of their own. Three of seven listed seeds fail in the old world, and are not in CI: [seed-72011202](bugs/seed-72011202.md) |
| 11. The headline | Yes | It is `all_lone`, and counts each alert from its true start |
| 12. `--until-lone` | Yes | The figures give it, with the pictures left open. `performance.md` marks the older runs, which kept no count |
| 13. `answers.txt` | **Not done** | The file is unchanged, CI doesn't compare it, and the journal has no comparison with it |

## Looser

| Test or check | What it now lets through | Smallest mend |
|---|---|---|
| `checkUnread` | With no fault, it allowed no `unread`. It now allows one where no value was there to test, which is right. It also allows one near a sample that was late or in doubt, and any first span once eight are listed. It is stricter in wanting blank times listed, and in comparing the points in those spans | Want both ends of a joined span to have had no value |
| `TestGatewaysThatResendAtQoS0PileUpNoWork`, new in this release | With the fix of [gauge-5](bugs/gauge-5.md) it got larger messages, half the time, and a least work of 60% of that time, from 67%. So no test has small resends, which that fix lets in more freely. Its earlier form still passes | Play both |
| The steady sensor's story | As an expected failure it needs one message, on any of three protocols, so any other broken promise in it goes unseen. The move itself is right: the check got stricter, and the bug is a known issue | A plain copy that passes over that message |
| CI's stories, in a fixed order | Every story is still played, with the same checks and two more. But only the quick tier and four seeds under the race detector still meet other orders, and nothing sweeps those. The review asked for both | Sweep with `-stories . -order 1000` before a release |

## Found looser, and mended since

| Test or check | What it let through |
|---|---|
| `TestAStormsMarkersAreRepeatedInTurns` | It was deleted when a new test took its file's name. It is back |
| `TestOnlyAdminsGetWhatAReceiverSays` | An error that quoted a webhook's secret address. It now wants the secret in neither text |
| `wentBackFrom` | Its span could run on through a whole backlog. Only a stamp that went back now extends it |
| `TestKnownASlowReadHoldsUpNoNotification` | It was in no list, so nothing played it. It is now a known issue |

## Eased with reason

| Test or check | Why it may be |
|---|---|
| `endsBeforeItCounts` | A silence need not be raised if its gateway is back before it has counted afresh after a blackout. The manual says so, and a new test wants the longer ones |
| A run's end waits for an open `not_dated` (a2aeb85e) | The run could end in the seconds before the farm's look. The record is still checked, though a slow look is only lateness, as in check 4 |
| The time allowed after an `overload` | Only the new scenario has that fault |
| `mesh/behind_test.go` | It allows 0.2 s where it was exact, since it now runs real meshes. Its rows are the same, and none is within that of another verdict |
| The test of a line that is cut short, new in this release | It went with its fix, which lost values of sound files. The bug is listed as open, with a script |
| `heldBack` | Each new line says why 0.6.0 loses nothing by it. Those reasons were not tried here |

## As strict

| Test or stand-in | Change |
|---|---|
| `TestInheritedCredentialsGuessNoAliasThatABirthSettles` | Its last message has a timestamp, and it wants the same. A new test wants the mark on one with none |
| `TestNumbersOutOfTurnLoseNoDataAndMarkOnlyGuesses` | One row wants more marks, on the same samples, and still exactly. That is the manual's new rule, and it marks right values too |
| `keep/cost_test.go` | An idle run's allocations, about 34, come off both the count and the budget. It has 55 of 66, where it had 85 of 100 |
| `TestRemovingTakesAValueThatABadOneContradicts`, the handover's test, the command line's webhook test, `events.test.js` | They follow mended behaviour, and want as much of it |
| `notify/board_test.go` | Its states last an hour, so that its counts stay exact. New tests have the expiry |
| `edgetest`, the updater's edge, `memnet`, `known/cases/faults/ws.py`, the tests of `story` | They gain what the real parts or new stories need |
| Tests in `client`, `series`, `source`, `influx` and `settings`, and `seeds_test.go` | Signatures and layout only. Each old range of seeds plays what it did |
| The lists in `quick_test.go` | They add only new tests |

## Stricter

| Test or stand-in | Change |
|---|---|
| The expected failures of twin-switch and twin-old-copy | Three are plain tests now, with the same stories. A new one shows what is left of the second bug |
| `GatherWhole` in `ingesttest` | It takes both results from one look, as the real sink does |
| `hungup_linux_test.go` | The edge is busy for 12 s, from 2.5 |
| The tests of releases, packages and pages | They fail if a process ends by itself |
| 0.6.0's folders, ledgers and `released.txt` | They now come from that release itself, so one call counts as new |
| `once_failed.txt` | Seven more seeds, and none fewer |
| Figures, headroom, settings and the command line's tests | More cases |

## A second reading, from d396e300 to 98fb27a9

An independent reader wrote none of these changes. It ran three simulated stories, three to five times each. All else is from reading. No test from before d396e300 was deleted, and `audit/` and `once_failed.txt` are unchanged.

| Test or check | Verdict |
|---|---|
| Pictures after the download (`promise/snapshots.go`) | **Slightly looser.** Contents are judged as listed when the check began, so a revision that comes during the check is not. Under `--until-lone`, most alerts with no record are not fetched, so a picture that can't be had goes unseen. A listed revision must now exist |
| Promise 9's limit | Stricter, but **only half mended.** `promise/linked.go:34` lacks the clip, so a linked snapshot with a steady switch still makes its farm's limit [endless](bugs/endless-limit.md) |
| The recorded exam | **Slightly looser.** Its one partial linked snapshot is now `collecting`, whose contents are not checked |
| `docs/promises.md` | **Changed.** An edge no longer counts as listening from when its disk failed, if it then stopped. So more time may be `unjudged` ([steward-8](bugs/steward-8.md)) |
| `TestAGapIsNotPutDownToEdgesThatHaveLongBeenBack` | **The claim is true.** Without the drain, the slow edge was `down` from 227 to 310 s in three runs of three, with over four minutes of turns booked. Why new connections, which have none booked, don't bring it back is not explained, and no test now plays that. [Its entry](bugs/stale-away.md) says that the second dial is not in the product, but a1227a5d put it there |
| `TestPicturesOfTwinsDoNotWaitForAnEdgeToBeGivenUp`, new | **Its workload was eased after a failure** (ea82adf7), and no entry says so. A picture of 2.2 s breaks no promise, only the goal of 1.5 s. With the switch put back, the frozen leader's case passed five runs of five, in 0.77 s at most. Put it back |
| `TestAChangeInTheWriteOfAStepBackIsMarkedAndThenMoved`, `TestChangesFollowTheirHeartbeatsStepBack` | Stricter. They want the right value where a mark would do, and at more times |
| The two tests of a chain against a group | As strict. Only the count of quick reads has a new source |
| `TestNoProofReachesBackToTimesThatWereShownTwice`, `TestTheQuickTimingOfABacklogIsThatOfTheLongWay` | Stricter on answers, since every span is compared. Their counts of proofs would now pass if every read took the long way |
| Ingest's gate, and the other edited tests | As strict. Only comments, signatures and added cases differ |
| Issues that left `known/INDEX.txt` | Each has an ordinary test. Two leave a rest that is in no list: [gauge-5](bugs/gauge-5.md) for batch and MQTT gateways with backlogs, and [twin-old-copy](bugs/twin-old-copy.md) with both first copies out of reach. Only tests in virtual time hold [verge-1](bugs/verge-1.md), and its script still failed with half the cores' time withheld. The new `old-port-drain` and `slow-hq-failover` have no test |
| New entries of `heldBack` | True, by reading cbaa4004. But a try on an edge of 0.6.0 counts alerts, which a newer headquarters labels as recordings. `KeepUnanswered` is gone with no entry, so a standby of 0.6.0 rescues nothing from a newer taker. That costs only time |

**Answering without a late holder.** No way was found to acknowledge a sample that is on fewer than two disks. Two leads were not shown:

- A standby still vouches for every entry (`source/fetch.go:125`), though a bypassed one may be only on other disks. If its calls to those fail after a takeover, it takes the hole for the source's.
- A late primary may stay primary, and lose a diverted offer with its connection. The gateway's next sign of life could then reach it before the standby's copy of a change.

After that reading, the linked snapshots' limit was clipped too, and the frozen leader's story of twins has its switch again. It had been taken out after that story took 2.2 s in three runs of four.

## Changes after those readings

Their author wrote this part. The next reading covers them.

| Test or check | Change |
|---|---|
| Checks 4 and 9 | `TestSmallFarmsAreOnTime` plays six small scenarios in turn, and fails on any lateness, a `not_dated` of the farm's own making included. It needs idle cores, so it is a step of a release, and CI skips it. It doesn't play `stages`. Only its `slow-edge` has been run, once, on two cores of a busy computer, and passed. |
| Check 2 | Unchanged: [starved-step](bugs/starved-step.md) has had no fix from this change |
| Check 13 | **Still not done.** A release now calls for the comparison, but `answers.txt` is as old as it was |
| Pictures after the download | A revision that comes during the check is judged too, by a second download. A planted fault fails without that. Under `--until-lone`, most pictures with no record are still not fetched |
| `checkUnread` | A joined span must have had no value at both ends |
| The recorded exam, and the steady sensor's story | Unchanged |
| `auditRefits` | It wanted one snapshot by hand in all. It now wants one that a person asked for, and audits windsnap's own too |
| `wentBackFrom` | **Looser.** After stamps have gone back, a doubt may run on through a message that was sent before their flush was answered, if it was read over 2 s late. It went by the sending alone, and so faulted seed 63000001, whose edges are starved. The time is the network's, and a new test bounds it |
| `moments` | The simulation's gateway [left out samples](bugs/seed-87750009.md) that it noted as sent |
| `TestWhateverGoesWrongTheAlertsEndAsInACalmRun` | Stricter: it checks `without`, and has three more stories |
| `fitfulLink` | The stand-in also says which packets were answered. Its expected failure is a row of the plain test |

## A third reading, from b130184b to 06feded5

An independent reader wrote none of these changes. It ran about ten tests, and three seeds. All else is from reading. No seed left `once_failed.txt`.

### Looser

| Test or check | Verdict |
|---|---|
| Silences that wait out a hold, in all three checkers | **Too loose at first, and mended in 2d7a0542.** `mayBeHeld` added up all gateways' short waits: with none over 0.5 s, it allowed a hold of 55 s. Any gateway's wait also excused any turbine's silence. They still go by turbine, where the promise goes by gateway. The simulation's and the test bed's take waits of 0.7 and 0.5 s for the promised 1 s. The mend was only read |
| `wentBackFrom` | Looser, with reason. The stamps must truly have gone back, the network gives the time, and the span can't run on. That is the manual's `not_dated`. Seed 63000001 passed at f492755c with either check, so only the new table test holds it |
| `TestAHeldValueGoesByAnImportThatNamesOrDropsItsMark` | The test was wrong. An import at 80.93 s gives alerts at 82 and 102 s, which is right for one that must cross the link. It wants the same alerts, as exactly |
| `opcua/reads_test.go`, new | **Its workload was eased.** Its serial server allows four sessions, from two. With three, notifications waited 3 s. That is [outside-4](bugs/outside-4.md), which is listed again, with no test. Its last 0.4 s go unchecked, for a sample that waits for its message |
| `TestAPulseThatOnlyAnEdgeThatIsCutOffSawDoesNotHoldThroughWhatItMisses`, new | It now sees a value that holds on, and so its killed case is an [expected failure](bugs/lone-pulse.md). **It no longer forbids an open sample after 20.5 s.** It should do both, and now does |
| `.ci/steps` | The web server's tests meet the race detector on a less crowded machine. They assert the same. The commit doesn't say what failed |
| `readers_feed_on_themselves.py` | Looser, with reason. Promise 8 goes by the samples kept, and it wants the alert at the first hot poll |
| `disowned`, and seed 22196 of dating | The old checks were wrong. The manual makes two names two gateways, and a look has a resend's values |

### Expected failures that were dropped

| Bug | Verdict |
|---|---|
| [seed-91001610](bugs/seed-91001610.md) | **Dropped while it still failed,** at f492755c with `-order 4`, by 93 ms. All 41 orders passed at ce7ffa5b. It is listed again, with no test |
| [stalled-build](bugs/stalled-build.md) | Its plain test has other input. The old story still failed, and is back as an expected failure |
| held-silence, plug-27 and rounded-overtaken | Each has a plain test as strict, but left a rest that was in no list. Those are listed now, as are the rests of lone-marks, fast-polls and parts-as-signs |
| The others | Each has a plain test or seed that wants as much. old-port-drain and small-words had no expected failure |

### As strict, or stricter

- `checkValue` wants no value where the record lists a switch as unknown since before its window. It then accepts nothing else.
- `checkUnread`, the pictures after the download, the stories of chance, shown-again's story and the test of twins' arrivals are stricter.
- The tests of `IsNew` and `waitsBehind` went with their mechanisms, and their successors have the same aims. `fitfulLink` takes `hasEnded` from the expected result, so `TestOnlyAnAnswerVouchesForTheOtherEnd` is what holds the link's part.
- The new entries of `heldBack` were not tried against 0.6.0.

### The manual

**Promise 8 is weaker for silences.** One that falls due while its gateway is held back waits, and raises nothing if it ends meanwhile. Coverage lists that time. This ends false silences, but the wait has no bound, which is a known issue.

Promise 7 is stronger, and the limit on a fast clock's backlog is gone. Known issues still break the new words of promise 7.
`turbines.md` has two new costs: no polls from an edge whose clock is far off, and `--lose-data` after a lost quorum. Neither stands in for a fix.

### Rows held to be no bug, or two worlds

| Row | Verdict |
|---|---|
| [seed-72011202](bugs/seed-72011202.md), [seed-87750009](bugs/seed-87750009.md), [seed-63000001](bugs/seed-63000001.md) | Agreed: the check or the test's gateway was wrong |
| [office-20](bugs/office-20.md) | No bug, since the manual already said that each end counts what it has heard of. But "Mended" is the wrong word: only the manual and the test changed, from 20 to 20 at each end |
| [plug-23](bugs/plug-23.md) | **Not ended.** The input is the same, but the old value is shown as known, which is true in only one world. It is back among the wrong answers |
| The limit of [plug-32](bugs/plug-32.md) | Two worlds, but **not ended.** A backlog whose failure and return come over 2 s apart leaves a failed value as good, with only `estimated` times. It has no known issue or expected failure |
| [rounded-slow](bugs/rounded-slow.md) | Agreed. The record says what is true in both worlds, and its expected failure stays |
| The rest of [pry-5](bugs/pry-5.md) | Agreed that the input is the same. The samples repeat what the server said |
| The rests of [twin-old-copy](bugs/twin-old-copy.md) and [wallclock-5](bugs/wallclock-5.md) | Later evidence parts their worlds, so they are rightly open |

## A fourth reading, from 72f570da to 9cbc65d5

An independent reader wrote none of these changes. It ran eight seeds, and two stories of its own. All else is from reading. `.ci` and `audit/` are unchanged, and no seed left `once_failed.txt`. The mends below were only read.

### Looser

| Test or check | Verdict |
|---|---|
| `hear`, in the check of silences | **Too loose at first, and mended.** A sample that was taken in a hold counted at its own time whenever it came, which could hide a missed silence. It must now be sent in the hold too. CI played none of the seeds that draw holds, and now plays two |
| `heldWaits` | Looser, with reason. One gateway's short waits add up while it falls behind, as the manual now says. It is stricter in going by gateway, where it went by turbine |
| `connection_lost` before a bridged birth | **Too loose at first, and mended.** It excused a mark with any start. `ledToABirth` allows one only from the last message, as the manual does |
| `takenUp`, for [starved-not-dated](bugs/starved-not-dated.md) | **Agreed: the check was wrong.** The stamps must still have gone back. The network says when an unanswered message was read, and the farm's own log can add only 0.5 s. The seed passes at 68fd877b. Its old trace was not played again |
| `linkedSincePassing` | As strict in the end: the cut must still close by its deadline. No test has the new case |
| `TestAThousandsMarkIsNotTakenForAnythingElse`, new | **It lost a case when its fix was narrowed.** An unquoted `1,500` before a missing last value was stored as 1 kW again. That is now an expected failure: [keeper-3](bugs/keeper-3.md) |
| `TestAnotherExportsTitleRefusesTheFileThoughItsHeaderIsGone`, new | It no longer has files with a column of turbines, in which each line names its own |
| The expected failure of [seed-78000289](bugs/seed-78000289.md) | **Looser.** It wanted only lateness, and now passes over a needless `unverified`, which only its entry has. At 9cbc65d5 its listed order doesn't fail at all |

### Expected failures that were dropped

| Bug | Verdict |
|---|---|
| [seed-63100032](bugs/seed-63100032.md) | Its own order passes. **Seed 92000517, which the same known issue covered, still failed** by 47 ms. It is listed again |
| [seed-978437100](bugs/seed-978437100.md) | **It still failed in one order of four,** with a `not_dated` that the check finds groundless. It is listed again |
| [plug-27](bugs/plug-27.md) | **Its rest was no limit.** A new change that lies before its sensor's last is no resend, yet the farm missed it under every `--order`. That is mended for 3 s after the move. Later ones still miss their alerts, so it is back among the wrong answers. Only its early dates are two worlds |
| [seed-243707](bugs/seed-243707.md) | Its expected failure stays, under seed-71310343 |
| [seed-91001610](bugs/seed-91001610.md) | The order that failed passes, and a plain test has the cause |
| held-silence, lone-marks, sign-late, twin-signs, lone-pulse and rounded-overtaken | Each has a plain test with the same story, which wants as much. The first three have new expected failures for their rests |
| seed-24437014, seed-911437009 and seed-927437009 | Their seeds are in `once_failed.txt` |

### As strict, or stricter

- The serial OPC UA server allows three sessions where it had four, so the third reading's easing is half undone.
- The lone pulse's test allows an open door only where it truly was.
- The tests of holds keep their old rows, with the same spans. The other edits are signatures and added cases.
- The two new entries of `heldBack` were not tried against 0.6.0.

### The manual

Promise 8 is stronger for silences: one rings at its own time once its gateway has brought that time. But a hold is wider, since short waits count, so more time may be `unjudged`. The known issues have the silences that are still missed.
An alert may also end `unjudged` if the farm has forgotten its time. That is truer than the withdrawal which it replaces. [Promises of 0.7.0](promises-of-0.7.0.md) has the rest.
