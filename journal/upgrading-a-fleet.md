# Upgrading a working fleet

## From 0.3.0

The question: does a fleet that follows the changelog's steps under load lose anything, and do 0.3.0's gateways, commands and API clients go on working?
The tests with the real 0.3.0 had one turbine, and upgraded it before it had a past. They all passed while no used farm could connect.

### Method

The scenario player, the audit and their checkers were those of 0.3.0, with one change: a killed machine was stopped by a signal, and came back about a second later as 0.4.0. So every gateway and client was the earlier release's.
HQ's three machines went first, and then each farm's edges. All runs shared one computer of 32 cores with a load average of 100 to 220, so the times are not results.

| Run | Fleet | Gateways | Outcome |
|---|---|---|---|
| Scenario, seed 9101, before the fix | 2 farms of 10 edges and 12 turbines, 500 rules | Batch, line protocol, Sparkplug | **HQ hung up on both farms** until their own upgrades: [upgrade-9](bugs/upgrade-9.md). Even so, all 1,810 alerts ended complete, and 46 M saved samples were right. 255 findings, all of late alerts |
| Scenario, seed 9103 | 2 farms of 3 edges and 6 turbines, 200,000 samples/s | The same | All 965 alerts complete, and 31 M samples right. Two alerts were late, at 1.5 s and 2.7 s. The slowest picture took 5.3 s, and gateways were up to 9.7 s behind |
| Scenario, seed 9105, on the final engine | The same, on four cores | The same | All 966 alerts complete, and 32 M samples right. 24 findings, all of late alerts. The slowest alert took 15.5 s, and the slowest picture 30 s |
| Audit, seeds 9102 and 9104 | 1 farm of 5 edges, on four busy cores | Those, and JSON over MQTT, with outages and skewed clocks | 6,235 and 6,248 alerts. 1,101 and 8,597 findings, all of late alerts. The second's began before the upgrade |
| Set up by `init` and `join` | A farm of 3 edges, and one that joined on 0.3.0 after HQ's upgrade | Line protocol, JSON over MQTT | All 37 alerts complete, with every acknowledged sample. One stayed active throughout, and did not ring again. The late farm ran a rule with a new step [only after its upgrade](bugs/upgrade-8.md). 0.4.0 restored 0.3.0's backup |

In the scenarios after the fix, 29 commands of 0.3.0 worked at each stage, among them all four exports and `verify`. The last run added those that change things.
With `fleet offset --set 0` on 0.3.0, a source that was 20 minutes late kept its times. Its neighbour, without that step, was moved by 20 minutes.

The first run's farms were still up to 137 s behind a minute or two after their upgrades, and its slowest picture took 417 s. That looks like `K45` and `backlog-5` in the [known issues](../README.md#known-issues). It was not repeated on a quiet computer, so the cause is not proved.

### Keeping messages readable

| Option | For | Against |
|---|---|---|
| More stories with the real earlier release | Shows meanings too | Covers only the fields that a story fills. One was added |
| A stored message with every field filled | Uses the real decoder | Shows one direction only |
| **The type of every value, by its path of keys, kept for each release** | Both directions, every field, in 0.1 s | Can't see a changed meaning. Chosen |

A single comparison of the two releases' other types, of HQ's records and the API, showed no second such change.

### A cost that stays

A farm on 0.3.0 drops fields that it doesn't know, so its digest can differ from HQ's, and HQ then gives every rule a new version. The last run had two such rounds, one as each farm was upgraded. No alert ended for it.

## From 0.5.0

Every run shared a busy computer, so only the answers are results.

### The folders of five releases

The kept folders of 0.1.0, 0.4.0 and 0.5.0 were written 191, 22 and 13 commits before those releases. So they did not prove that the releases' own folders open.

| Try, for each of the five | Outcome |
|---|---|
| Its last commit wrote the simulation's folders, and 0.6.0's test opened them | All seven fleets had every answer and sample |
| Its real program ran three HQ machines and three edges, with six alerts saved and six unsent. All were killed, and started as 0.6.0 | All twelve were complete, and their exports verified. So did the earlier program's. In one export of each, the values were the same, with more digits than 0.1.0 and 0.2.0 wrote |

The two stored fleets had nothing of what 0.6.0 adds, so a third has a case, linked snapshots, events, a gateway's record, settings and a package. None has a spool, or a program that came over the link.

### Under load

The audit, its gateways on all seven protocols, its Go client and its checks were 0.5.0's. It backed HQ up, restarted its three machines in turn as 0.6.0, and then the five edges, within 7 to 21 s. Gateways had their usual outages.

| Seed | Alerts | Lost, missed or wrong | Late; the most over its limit | Other findings |
|---|---|---|---|---|
| 6601 | 6,288 | 0 | 3,431; 18 s outside the storm | |
| 6602 | 6,305 | 0 | 25; 39 s | |
| 6603 | 6,292 | 0 | 17; 39 s | One `false-all-clear` |
| 6604 | 6,284 | 0 | 2,800; 45 s | Four `needless-partial` |
| 6605 | 6,304 | 0 | 25; 43 s | |
| 6623, the same restarts with no upgrade | 6,292 | 0 | 27; 30 s | Nine `needless-partial` |

- The latest alerts were mostly of the rule that also tests for a minute's silence. The last four runs had two cores for everything, and 0.5.0 alone was late too. The cause was not traced.
- 6604's four list a Sparkplug switch as unknown for the 2 s before its next birth. 0.6.0's audit allows that.
- 6603's heartbeat followed a restatement of 6,000 alerts, which the starved audit was still reading. It dates a heartbeat by the edge's clock, and an alert by its arrival. A feed sends no heartbeat inside a restatement.

A second fleet was installed from 0.5.0's Debian package, with three HQ machines and two farms, and followed the changelog. All 228 alerts were complete, and 21 commands of 0.5.0 worked at each stage. It then took a next release over the link.

The changelog had `upgrade_keys` added after the package, whose restart is what reads it. And `doctor` once failed just after the last edge, rightly, while samples got their second disk. The steps now allow for both.

## From headquarters

### Pictures, against a failover

`BenchmarkPicturesInAFailoverAndAnUpgrade` in `packaging` has three farms of three edges, at 4 Mbps, 600 ms and 0.5% loss. It kills each edge in turn, and then upgrades all. The figures are the slowest picture whose window ended from 1 s before a stop to 3 s after.

| Run | Turbines a farm; an alert each | Alerts, all complete | Nine kills: median, worst | Nine restarts: median, worst |
|---|---|---|---|---|
| Shared cores | 3; 1.1 s | 1,152 | 0.37 s, 1.89 s | 0.46 s, 0.69 s |
| The same, built to wait only 2 s for a gap | 6; 0.55 s | 1,371 | 0.40 s, 0.54 s | 0.36 s, 0.45 s |
| Four cores, which other work took during the upgrade | 6; 0.55 s | 2,355 | 0.36 s, 0.50 s | 0.81 s, 1.52 s |
| Beside that | 6; 0.55 s | 2,337 | 0.36 s, 1.64 s | 1.46 s, 2.48 s |
| Those cores, nearly quiet | 6; 0.55 s | 2,295 | 0.52 s, 0.79 s | 0.43 s, 1.21 s |

In the third and fourth, all six farms were slow together, by up to 2 s also while no edge stopped. So they show little. No alert was missed in any.
With an alert each 15 s, restarts found the gaps between windows, and none of 51 pictures took over 0.44 s.

The 1.21 s is of a window that ended 20 ms after a follower began to stop. Its cause was not found, and the other eight were within 0.52 s.
So a restart usually costs what a kill does, but it is not shown that none costs more. An edge doesn't hand its lanes over before it restarts: its fellows find out as they do of a death. That is the next thing to try.

### Formats that wait

No release follows 0.6.0, so no test can watch a new format wait for `final`. The updater's tests show that `Store.Formats` rises only then.

| Option | Verdict |
|---|---|
| Have the last release open what a story has written | Needs a next release, and covers only the fields that the story fills |
| The shapes of the link's messages, by reflection | Can't reach the mesh's calls, or other packages' own records |
| **List from the source every key, version and name that an edge writes or sends, and fail on a new one** | Chosen. Each must then be listed with the test that shows it held back. A planted field, version, file and service were all named |

It can't see a changed meaning, or a layout of bytes whose version was not raised.

### Settings beside faults

Of 40 new seeds from 63,100,000, none had a wrong answer, and [one](bugs/seed-63100032.md) a late alert. Only seeds from 63,000,000 to 63,999,999 draw changes of settings.
