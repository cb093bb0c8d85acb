# Floods in the ledger

**Problem.** Every edge applies every alert of a storm, in order, so a lone alert waits behind it ([K61](bugs/K61.md)). The storm's 3.4 MB also fill the log, so every edge then stopped for a snapshot, at the same entry.

`BenchmarkFlood` has 54,000 alerts in ten entries. These are milliseconds for which later entries wait, on two cores of a shared host:

| | Before | After | By |
|---|--:|--:|---|
| A snapshot | 281 to 328 | 10 | The large parts are copied, and encoded beside later entries |
| Raising them | 279 to 305 | 224 to 248 | Sensors that one message trips share the work on their cut |
| Headquarters' acknowledgements | 61 to 73 | 45 to 65 | They no longer go to the feed |

The encoding still takes 0.3 to 0.4 s of one core. So a farm's full log waits 5 s for the burst to pass, and its edges take turns. That lets the log grow by up to 8 MB more.
Doing the same at headquarters failed a test, since its index becomes durable at a snapshot. It takes them at once.

## The whole way, traced

A full-size `flood` was profiled with its story shortened to 20 s, on a host with two to three times more work than cores. So its times show where alerts wait, and not for how long they would.
The slowest lone alert was found at once, and then took 4.1 s:

| Until | Seconds | Why |
|---|--:|---|
| The farm's feed showed it | 2.2 | It was behind the storm in the ledger, and then in the feed. The leader also spent 1.0 CPU-second copying every unsent alert after each entry, under the ledger's lock |
| Headquarters had it | 3.3 | It went in one list with the storm's, at their rank |
| Headquarters' feed showed it | 4.1 | It was behind the storm again. A Go client took 17 µs an event, which is a second for the storm |

The guess had been that one record for each rule was the cure. But the ledger's own work is the smaller part: 0.4 CPU-second an edge. Of headquarters' 31 CPU-seconds, 13 were the 500 readers' lists.

| Change | What it gains by itself |
|---|---|
| A storm's findings are one record for each rule, with columns for turbine, sensor, value and times (`records.Storm`) | Raising 54,000 takes 186 ms for 254, and 0.8 MB of the log for 3.4. One run each |
| The same on the link | 2,000 alerts with equal values are under 600 bytes. Each took about 6 before. Noisy values still cost what they hold, and were not measured |
| The uplink looks only at alerts that have changed | All of the uplink took 0.6 CPU-second around the storm, from 1.4 |
| Rules with few alerts go in a message of their own, and first in an edge's entry. All edges together propose 20,000 findings at most | Not timed. Ten edges could put 200,000 ahead of a lone one |
| Lone events overtake a storm's in the feed. The cursor then has two numbers, so that resuming stays exact | A lone alert is in the next batch of 256, where it was behind up to 60,000 |
| The Go client decodes a few batches at once | 6,030 events take 69 to 81 ms, from 72 to 91, on three busy cores. That is within the noise, and idle cores were not tried. The test bed uses that client, so this shows in any engine's figures |
| Headquarters works a rule's sum out once | It was 2.1 of the 31 CPU-seconds |
| The archive keeps the values that were lately read, or set on a condition | Reading the index takes 0.8 CPU-second for 2.2, in `hq`'s `BenchmarkFlood`. Ends are stored a quarter sooner |
| A large batch is applied as it was written, on its writer's machine, and keys that are never read skip that cache | With the last row, the work that later batches wait for is 1.1 CPU-seconds for 2.15, and all of it 7.3 for 10.1. Two runs each |
| The archive applies commands while a snapshot's flush goes on, for up to 2 s | Not timed. A flood fills its log about twice |

**What failed.** Handing decoded rows to the writer's own machine, with a cheaper sort of a batch's keys, gained nothing that two runs could show. With the cache added, new alerts were stored up to 14% *slower*:
it looked up each of a row's twelve list entries while all later batches waited. The last row but one mends that.

**Lone pictures** were up to 108 s late in the shortened story, whose lone alerts were six times as dense. In the real one, those after the storm had not come 18 s late, when the run was stopped. Two causes were found in the code, and shown in virtual time:

| Cause | A lone picture, before | After |
|---|--:|--:|
| Lone pictures go before hurried causes only if they need under a quarter of the link. Those that overlap were each counted in full | 116 s | under 1 s |
| Causes were hurried at a guess of a byte a sample, and stayed so when their tasters had shown half of that | 42 s | under 1 s |

## Left

- A second full-size run, with all but those two, the bound on findings and the large batches, was on a host that was busier still. Its lone alerts in the storm took 2.7 s to headquarters, and the storm's last 10.8 s, from 8.3. Neither is a result.
- Headquarters still has a row and twelve list entries for each alert: about 10 µs that later batches wait for, and 65 in all. So 60,000 take a second at best, after the link's 0.3.
  One entry for a run of alerts would end most of that, but every search and 0.3.0's machines read those lists. It was not built.
- Each edge still has a record and a feed event for each alert in memory, at 3.4 µs, and its collector takes as long again.
