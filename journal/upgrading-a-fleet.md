# Upgrading a working fleet from 0.3.0

The question: does a fleet that follows the changelog's steps under load lose anything, and do 0.3.0's gateways, commands and API clients go on working?
The tests with the real 0.3.0 had one turbine, and upgraded it before it had a past. They all passed while no used farm could connect.

## Method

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

## Keeping messages readable

| Option | For | Against |
|---|---|---|
| More stories with the real earlier release | Shows meanings too | Covers only the fields that a story fills. One was added |
| A stored message with every field filled | Uses the real decoder | Shows one direction only |
| **The type of every value, by its path of keys, kept for each release** | Both directions, every field, in 0.1 s | Can't see a changed meaning. Chosen |

A single comparison of the two releases' other types, of HQ's records and the API, showed no second such change.

## A cost that stays

A farm on 0.3.0 drops fields that it doesn't know, so its digest can differ from HQ's, and HQ then gives every rule a new version. The last run had two such rounds, one as each farm was upgraded. No alert ended for it.
