# Headquarters for 200 farms

The question was what gives way first at 200 farms and 6,000 turbines. All runs were on a 32-core AMD EPYC virtual machine with a load average of 30 to 400, so times are pessimistic. Each figure is one run, unless a range is given.

## Real processes

`many-farms --farms 40` had 141 processes. Before its links returned, they took:

| | Processes | Cores | Memory, GB |
|---|---|---|---|
| Edges | 58 | 5.0 | 9.4 |
| Generators and links | 80 | 2.9 | 7.0 |
| Headquarters (HQ) | 3 | 0.5 with adding the rules, and 0.15 afterwards | 0.3 |

The disk had 5.5 GB, of which 3.7 are the logs' reserves. So the full size needs about 43 cores, 85 GB and 28 GB of disk, and **it has not been run**.
Nor did that run end: at a load of 300, the gateways of one farm of three edges kept leaving them, many in mid-handshake, and had not caught up after three minutes. Whether a quiet machine shows that is not known.

Smaller fleets ran to their end on three cores, and every alert was complete:

| Run | Violations | Lone pictures' p99 on farms that stayed, s | The last record after the return, s |
|---|---|---|---|
| `--farms 10`, with those cores full from the return on | One alert, 0.2 s late | 2.1 | 62 on one farm, for a reason that was not found, and 3 to 14 on the others |
| `--small --farms 12` | Two, by [a spare's padding](bugs/spare-padding.md) | 0.40 | 3.6 |
| `--small --farms 20`, with that mended | None | 1.5 | 9.6 |

## HQ alone

`BenchmarkManyFarms` has three machines in one process on three cores, 200 farms on pipes, 500 rules, and a farm that sends lone alerts without a pause. Half of the farms have 300 open alerts each. No samples of those cross: [that](hundred-farms.md) is measured apart.

| Change | Measure | Before | After |
|---|---|---|---|
| A connection reads only its own farm's rows, in turns. Farms share one pass over each list | 199 farms connect at once | Over 100 CPU-seconds. Connections were lost, and it never ended | 2.4 CPU-seconds; the slowest lone verdict 0.49 s |
| The configuration's digest is worked out once | The same | 2.4 | 1.5 to 1.7; 0.42 to 0.50 s |
| Its message is packed once | A new rule, less 1.55 s in which the pipes decode it | 1.9 CPU-seconds | 0.6 to 0.8 |
| Coverage is decoded only when it changes | One look at health, which each new rule and each page takes | 60 to 84 ms | 5.5 ms |
| Each farm's judge reads its own open alerts | The slowest lone verdict as the leader dies | 0.78 s | 0.48 to 0.50 |

The first was the wall. Every connection decoded every active and every open alert of the fleet, so a returning crowd cost its size squared.

**Wrong guesses.** We expected the one Raft group, the one judging machine or the rules' traffic to give way first. In the profiles of 40 real farms, the ledger's disk was 9% of an almost idle HQ. So nothing was sharded.
Sending only a configuration's changes was not built. A farm still gets all of it, at most once a second: 406 kB to decode, and 7.6 kB on the link for these rules, which are more alike than real ones.

## Search in 22 M alerts

`BenchmarkSearch -farms 200`, on an index of 6 GB in the page cache. Storing that many takes hours here, so its tables were written directly, without the lists by snapshot. That flatters it: a real index has several levels.

| | p50, ms | p99 | Slowest |
|---|---|---|---|
| Every list is tried in every round, 1,000 searches | 3.9 to 4.1 | 115 to 124 | 175 |
| They race in one round of 16 | 3.5 to 3.8 | 60 to 71 | 102 |
| The same, with 2,000 more searches | 3.9 | 82 | 133 |

The benchmark never asks for `unjudged` alerts. Those had no list, so that search read every row. They have one now.
A scheduled backup passes over the whole index, which had not ended after 150 s. It no longer copies or encodes each key, and was not timed again at this size.
