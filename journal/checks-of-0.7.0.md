# Checks on the way to 0.7.0

All ran on a 32-core virtual machine, beside other work, unless they say otherwise.

| Check | Result |
|---|---|
| The light scripts of 0.6.0's known bugs, on 23f15de6, before the fixes | 6 of 85 right |
| The three scripts of [witness-1](bugs/witness-1.md), ten times each, on 459a944e | 30 of 30 right |
| The 300 seeds of `answers.txt`, on 459a944e | All pass their checks, and 44 have other answers |
| `.ci/run` on c33853f3, with a load of up to 600 | Failed: formatting, a race in a test, starved clusters, the race detector's time limit, and seed 91000186, 65 ms late |
| `.ci/run` on 654b2581 | Failed only under the race detector: [a race](bugs/prober-race.md), and the time limit, since one process had all four stories of webhooks |
| `storm` at full size on six quiet cores, one unchecked run each of 23f15de6 and c55e739b | The slowest picture took 0.48 and 0.49 s, with 1.62 and 1.54 cores |

## The other answers

The record is of 6faf387b, so it is two releases' changes away. [Order alone](quick-tier.md#the-answers) changed 24 seeds of a record of two orders.
Seventeen first differ in an alert's time or presence, eight in its marks, seven in raw samples, five in derived ones and seven in gaps.
The five have more derived samples, and no longer say `cause_missing`. Most of the gaps move by under half a second, but seed 7's change from `source_silent` to `sequence_gap`.
The differences were only skimmed then. [They have since been read](sweep-of-0.7.0.md#the-recorded-answers).

## What new tests found

Three independent tests had an hour each: clients' records, the farm's limits, and the operator's tools. Three more had half an hour each with the fixes.
Those found twelve bugs that the fixes had made. Two fixes were undone for that, of [outside-4](bugs/outside-4.md) and [steward-4](bugs/steward-4.md). The rest are mended, [gauge-5](bugs/gauge-5.md) only in part.

## What the fixes cost

- An edge that owes answers for backlogs lets in new connections one at a time. A CONNACK can wait, and a first line write can get 503.
- A lane with a backlog has a sync for each entry.
- An import takes 10 bytes of memory for each value, from 4.
- A Modbus device that wakes slowly or needs pauses takes 3 to 6 s more to connect.
- MQTT states are sent again each minute.
- Retiring an edge needs `--lose-data` while a turbine that the farm reads is out of reach.
- The pages' banner is red while a farm's only rules wait for their windows or gates.
- A webhook that 0.6.0 stored, and that begins to page, may page an active alert twice.
- [seed-87000011](bugs/seed-87000011.md) is late in more orders than before.

## A sweep after the work on speed

About 880 seeds that nobody had played were spread evenly over 37 parts of the ranges. Twelve failed.

| Seeds | What | Now |
|---|---|---|
| [77937006](bugs/seed-77937006.md) | A switch lost with its new id, and so a missed alert | Mended |
| 87837000, 87637102 | A Sparkplug twin's rounded sample twice, after an edge's fault | [Mended](bugs/rounded-twice.md), and the second then meets a limit |
| [927437009](bugs/seed-927437009.md) | A wrong value of an OPC UA node that lags | Open |
| [911437008, 911437009](bugs/seed-911437009.md), [978437007, 978437100](bugs/seed-978437100.md), [24437014](bugs/seed-24437014.md) | Wrong reasons | Open |
| [243707, 206310](bugs/seed-243707.md) | Late only | Open |
| 77937015 | The story took a snapshot that windsnap adds for a late source for a second request | The test is mended |

Of the 514 stories, 364 were then played with `-order 1000`, and all passed. There was no time for the rest.

Seed 1000024's alerts are `unverified` in three orders of six, and in none of four on a later build. Its edges are starved, so the order decides whether a sample is read over 2 s late. The checks allow the mark only then.

These leads of 0.6.0 were followed too:

| Lead | Result |
|---|---|
| Six silences were "missed", by a gap in the check | The check was right. It is [sign-late](bugs/sign-late.md), and shows with a prompt gateway on line protocol or MQTT too |
| A returned sensor's alert on trends was not raised again | It is, with the next period: `TestDriftRingsAgainForASensorThatWasRetiredAndIsBack` |
| `without` names retired time, or a hole long before an onset | Nothing was changed. The farm does lack the first, and an episode could have begun in the second, as the promises say |
| 45 first records were `not_dated`, and 18 complete ones were revised with the same samples | Not followed: those runs were not kept |

## Not done

- The quick tier was not run 30 times, nor the stories 10 times. [Four of the thirteen eased checks](changed-checks-of-0.7.0.md) are not yet as strict as asked. Of that reader's looser tests, small resends are played again.
- Several new tests ran under a hundred times, and some were not seen to fail without their fixes. The door's use by the batch and line servers has no test.
- The known issues that say `untested` have no expected failure.
- `stages`, `after-overload` and `long-backlog` have [not ended at any large size](stages-and-overload.md). `site-failure` and `slow-edge` with `--twin` did not collapse at 36 and 27 turbines, but were not played without the fixes.
- The script of [brink-1](bugs/brink-1.md) no longer tells the two programs apart on this machine. A quarter of a core for three minutes does.
- A draft of one test listened on the real port 8086 of its machine for five minutes. It was not kept.

## Leads

- A lone edge with 36 turbines levelled off at 3.1 GiB, and had not caught up 150 s after its fellows' return.
- On Modbus, under starvation and partitions, a second revision lost a switch's and a code's sample. It may be [lever-poll](bugs/lever-poll.md).
- With one edge's clock ahead, two Modbus polls were not as sent, beside a gap that was not listed: [fast-polls](bugs/fast-polls.md).
- After a step back of 8 s, a steady code was marked as sent, at the wrong time. It was so before the fixes too. Nine stories of such a code, on three protocols and with flushes of 0.2 to 5 s, did not show it.
- A note that starts with a digit, typed outside its box, still saves a verdict on an alert that has none. While the keys are off, Space presses no button.
- SCADA files with a line such as "Page 1 of 2", or a footer of words, are refused since the fixes to imports.
- By reading, an edge that goes back to 0.6.0 during a port's trial passes it unchecked.
- A Modbus link never unlearns its pause, so two chance answers of "busy" could slow a healthy device until it connects again: [kept-pause](bugs/kept-pause.md).

## The second round of fixes

| Check | Result |
|---|---|
| The 85 light scripts of 0.6.0's known bugs, on b130184b | 83 right. outside-4 and witness-5 failed, and were worked on |
| About 880 new seeds, on changing code | 12 failed |
| 364 of 514 stories with `-order 1000` | All passed |
| `.ci/run` on 4ef442f5, beside other work | Failed: a lint, an estimate of memory, two stories, and `TestALargeSnapshotIsRankedATurbineAtATime`, whose request took over its 30 s under the race detector. Those tests now run later, when the machine is less crowded |
| All stories and once-failed seeds, on 078fd132 | Seed 91000331 [counted a sample twice](bugs/seed-91000186.md) |
| `.ci/run` on 06feded5 | Failed: that seed, a lint, and races in two tests' stand-ins |

Three independent tests had an hour each with b130184b, and made 14 finds. Two of those were one bug of the work on speed, [parts-as-signs](bugs/parts-as-signs.md).
Three more had half an hour each with the fixes, and found ten bugs that those had made. [An independent reader](changed-checks-of-0.7.0.md) went through the changed tests.

**Not done.** Most new tests ran tens of times or less, and several were not seen to fail without their fixes. Few of the new kinds of bug are drawn by seeds. The recorded answers were not compared, and no published figure was timed again.

**Leads**

- After a disk image of a lone HQ: seven courses stayed `unread`, and one webhook id had two bodies.
- After starvation, eight records once waited until their deadline as `not_checked`. In one overloaded run of twins, silences stayed active for six minutes.
- Some Modbus alerts differ from a replay. A Modbus switch stays known for 3 s after its device has gone.
- In two paired runs, a storm's pictures came 20 s or more later with the changes of [backlog-first](backlog-first.md).
- Seeds 70000001, 70000008 and 87500100 have late alerts, and 87637102 fails within [rounded-slow](bugs/rounded-slow.md). [seed-63000126](bugs/seed-63000126.md) names three narrow cases that are left.
- Not tried: hundreds of gateways at the door, long outages of the link, two links, many farms, the limit of 100,000 alerts, and the Go client.
- A second turbine's SCADA export that is appended with no header is taken for the first's, with only a note of an odd line.

The finders' scripts were run again on 68d6cbb9. Four still fail, and are known issues: an OPC UA backlog that never ends ([parts-as-signs](bugs/parts-as-signs.md)), two of slow Reads ([outside-4](bugs/outside-4.md)), and an edge that stutters ([lone-marks](bugs/lone-marks.md)). The first is new since b130184b.

## The third round of fixes, and the proof

Three independent tests had up to an hour each with 72f570da, and made 17 finds. Three more tried the fixes, and made 17, of which ten were new with those, and one more may be. [An independent reader](changed-checks-of-0.7.0.md) went through the changed tests, and [the promises](promises-of-0.7.0.md). **The last testers still found bugs.**

The checks below are of f0fe4587. The release has the program of e369b093, which lacks [three small fixes](bugs/held-silence.md#three-fixes-that-were-taken-out).

| Check | Result |
|---|---|
| The 336 light scripts of bugs that were mended before 0.6.0, on 72f570da, on crowded cores | 330 right. The other six were right on quiet cores, with later fixes. One of those, caveat-10, had lacked its mark `ambiguous`: a paced write restarts the 20 s that it needs |
| Those and the 85 of 0.6.0's bugs, on f0fe4587, on crowded cores | 420 of 421 right. In plug-25, three turbines of 40 had no alert 32 s after an edge's return. It was right when played again, and was not traced |
| Clients' records under drawn faults, three runs | Two held. The third found [client-step](bugs/client-step.md) |
| 3,000 new seeds, in two parts that may overlap by a few | **36 failed,** four of them only by lateness. Of the first 14, twelve fail on 72f570da too. See [the sweep](sweep-of-0.7.0.md) and [its last failures](bugs/seed-77966070.md) |
| `.ci/run`, with the audit | Passed on e369b093. On 62a11c49 all passed but seed 978000027 |
| The scripts that need eight or more cores, and those of 0.1.0 | Not run |
| The folders of all six releases, and of this one | All open |
| A fleet of 0.6.0 upgrades over the link, goes back and upgrades again, through two blackouts and a cut link | Every alert, id, download and webhook was right |
| The same under load on mixed protocols, with 813 alerts | Nothing was lost. One edge that had gone back to 0.6.0 stopped with that release's [witness-1](bugs/witness-1.md). One turn of `at most every` had no recording while edges still ran 0.6.0, as in an earlier run |
| [The fleet, and 200 farms](fleet-0.7.0.md#the-fleet) | Right, and not all on time |
| [Times against 0.6.0](speed-of-0.7.0.md) | Of 2e1c9a0c and 38d26d26. Later fixes are untimed |

The leads after a disk image of HQ were played again. Courses were `unread` only where their turbine had been out of reach. A message that is made again keeps its id and shows its alerts as they are then, which the manual now says.
