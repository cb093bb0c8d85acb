# Headquarters for 200 farms

The question was what gives way first at 200 farms and 6,000 turbines. All runs were on a 32-core AMD EPYC virtual machine with a load average of 30 to 400, so times are pessimistic. Each figure is one run, unless a range is given.

## Real processes

`many-farms --farms 40` had 141 processes. Before its links returned, they took:

| | Processes | Cores | Memory, GB |
|---|---|---|---|
| Edges | 58 | 5.0 | 9.4 |
| Generators and links | 80 | 2.9 | 7.0 |
| Headquarters (HQ) | 3 | 0.5 with adding the rules, and 0.15 afterwards | 0.3 |

The disk had 5.5 GB, of which 3.7 are the logs' reserves. So the full size needs about 43 cores, 85 GB and 28 GB of disk, and it was [run later](#the-full-size-on-several-machines).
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

## The full size, on several machines

**The question.** With all 200 farms and 6,000 turbines as real processes, and processors to spare, what gives way when 100 links return at once and a machine of HQ dies? Do the two unexplained delays above come back?

**The answer.** Headquarters held in both runs. What gave way was a farm of three edges on a host that was short of processors.

Each farm had its edges, generator and link on one host of 6 cores, with a dozen other farms. HQ's three machines had 4 cores each. Both runs were checked, and times are in seconds.

| | Goal | Seed 69201, commit 20daefff, 15 hosts | Seed 69202, commit bdc322ff, 18 hosts |
|---|---|---|---|
| Alerts; complete | | 12,855; **12,648** | 12,916; all |
| Violations | 0 | **1,243**, all on one host | 0, in 64 M samples |
| Lone pictures' p99 on farms that stayed | 1 | **1.63**, and 0.48 on the other 14 hosts | 0.53 |
| From the return to a farm's last alert at HQ: half of the farms; 90%; the last | | 2.0; 3.0; 3.4 on those | 2.0; 2.8; 3.4 |
| To its last record | 30 over its link's floor | 8.7; 18; **36** on those, and **not by the end** on that host | 13; 20; 23, which is 22 over |
| Cores of the edges; of HQ | | 25; 1.2 | 26; 1.2 |
| Peak MiB of an edge; at HQ | | 1,554; 458 | 274; 536 |

**The return is bound by HQ's processors.** Its leader was 86 to 90% busy for 16 s, a fifth of it in the network's tunnel, while the slowest farms' links were under 15% busy. Decoding pieces was 24% of its profile, and no other work was as much.
One farm in the first run took 36 s. Its host was 80% busy, and its edges twice gave up their work to each other as slow, which may be what took 62 s above.

### The farms that fell behind

In the first run, 14 to 59% of one host's processor time was stolen, for eight minutes. Its farms of one edge fell at most 21 s behind, with 7 violations. Its three farms of three edges fell 375 to 542 s behind.
Once the processors were back, those farms' own work kept them 97% full. Their gateways took 110, 215 and 350 s more to catch up, and their rules had not when the run ended, 520 s after. So 70 alerts had not been raised, 207 were not complete, and 314 were late. Two storms were split over several snapshots.
No saved sample was wrong. The checker counts 430,868 acknowledged samples as lost, since the records lacked them when the farms were stopped. Whether all would have come is **not proved**.

One of those farms has 51 turbines, and makes only 17,000 samples a second. As the processors came back, each edge had 3,000 to 8,000 reviews and catch-ups waiting for a turn. Its edges had taken 12.7 M samples, for about 3 M that were acknowledged.
**One edge had 314 connections at its gate.** A gateway leaves after 3 s with no acknowledgement, and the edge closes its side. But it had read up to 128 kB ahead, which is 200 of these batches, and each still waited up to 1.5 s at the gate, and was logged.
So every move made the gate fuller, and the next move likelier. The resets in mid-handshake of the first try were there too.

A closed connection was made to bring no more backlog (`TestABacklogLeavesTheGateWithItsGateway`), and [later](bugs/chaos-last-batches.md) only no more resends. To measure the first alone, `many-farms --farms 8` ran on hosts of 6 cores, with 100 busy loops beside it for 90 s, on seeds 69301 to 69303, unchecked.
Its largest farm then caught up in 31 and 26 s before the change, and in 16, 21 and 12 s after it. In the third run before, it never fell behind. With 40 loops, only one run of six did, which was before. Each run had its own host, so this is only a hint.

None of those runs stayed behind, so **the collapse was not reproduced, and is not shown to be mended.** In the second full run one host lost 45% for a while too, and no gateway fell 2 s behind. The rest is [the cliff](the-cliff.md).
