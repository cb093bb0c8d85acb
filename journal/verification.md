# Verification at headquarters

## The problem

"Complete" with a sample missing is the worst fault there is, and a false partial is a fault too. The verdict is
also the last step of time to picture. A storm has 6,030 alerts whose windows differ by up to 300 ms and share up
to 90,000 streams, so checking each alert by itself is 540 M stream checks after the last byte has landed.

Every figure here comes from a 32-core machine that was running other builds and benchmarks, with a load average
between 60 and 300. Wall times are therefore upper bounds, and only runs made side by side can be compared.

## A flaw is found once, and tested against each window

Each piece is decoded when it arrives and reduced to a summary: for each set of sensors that share times, the
stretches of consecutive samples. The summaries of a group add up to a track, and a track gives holes.

A hole carries a test of two times: a window is spoilt if it ends after the first and starts before the second. For a
lost sample they enclose the time at which it was due, so a loss one spacing outside a window spares it. For a restart
they cross, and only a window that holds both sides is spoilt. Report-on-change sensors needed a third time, because a
window that starts before the silence has its value in force.

Alerts with the same streams share a block. A block's holes reduce to a few distinct tests, so judging an alert costs a
few comparisons. A partial record refers to the block's stored list of holes, and applies the tests again when it is read.

Regularity is judged over a sensor's whole track and never from a run's own flag. Any two samples make a "regular"
run, whether the sensor has jitter or paused for a minute between them. The tests cut each story into pieces at random,
some with one row or none, and require the same verdict each time.

**The edges of a window, with irregular times.** No sequence number lies beyond the edge, so only the silence shows that the
first or last sample is lost. The limit was three usual spacings, which one loss seldom reaches. It is now the longest spacing that the
track shows, plus half their range. `TestALossAtTheEdgeOfIrregularTimes` drops the first or last sample of 100 windows at 10 Hz:

| Times vary by | Losses noticed | False partials |
|---|---:|---:|
| Up to 2 ms either way | 90 | 0 |
| An exponential delay, mean 2 ms | 77 | 0 |
| Up to 10 ms either way | 62 | 0 |
| Up to 30 ms either way | 7 | 0 |

The rest leave a silence hardly longer than the sensor's own. Closing that needs the farm to send one sample beyond each edge,
and so to wait for it, which would add up to a spacing to every picture. It was not built.

## Three ways in which a record was late

A review against the five-minute promise found these. Each has a test in `damage_test.go`.

| Cause | Seen | Now |
|---|---|---|
| A cause piece with no good copy | Recomputing failed and was retried for ever | The block's tracks are rebuilt from the samples, and the piece is a gap. It is tried again each minute |
| Causes that keep arriving | Each recomputation was out of date before it could be saved. With a slow disk the record was still absent 10 s after the promise | A due record uses the causes as its steps found them, and another revision follows |
| 90,000 records due at once (`BenchmarkOverdue`) | The last came at 314 s: writing them took 19 s, and the margin was 6 | They start 0.5 ms earlier for each that waits: the first came at 251 s and the last at 293 s |

## After a restore

Farms have used versions and rule ids that the backup lacks. They took no configuration until the numbers passed theirs, and then
an old alert could be judged by another rule with the same number, or an old shelf could quiet a new rule.

| Option | Why or why not |
|---|---|
| Adopt the farm's newer configuration | Loses nothing, but lets one farm write rules and users for the fleet |
| Jump past the highest version that a farm reports | A farm whose link is down may be higher still |
| Add a fixed stride | Restoring the same backup twice gives the same numbers twice |
| Go on from the seconds since 2000 (chosen) | Needs no word from any farm. The price is nine-digit rule ids, and it assumes under one edit a second on average between two restores |

## No leader on a farm's path

The first sketch had the leader own all state, with the other machines as proxies. A change of leader would then have
ended every farm's connection, at 600 ms a round trip. It was not built. Instead, any machine writes alerts and pieces, with a condition
on the row that it read, and the judge learns of them only from batches that are already durable. No verdict can be
early, two judges at once are harmless, and there is no lease. A test cuts the leader's power at eight moments around
the last piece: the verdict comes within 2.5 s of virtual time, on the same connection.

The price is one read of the index for each row in the serial apply step. In a profile of the storm's last step it was 36 of 83 ms.

## Time from the last piece to "complete"

`go test ./internal/hq -run xx -bench Verdict`, on a real disk, with a link that has no delay. Medians, in ms:

| Case | One machine | Three | Runs |
|---|---:|---:|---|
| Lone alert with a rolling mean | 6.7, 11.7, 8.1 | 9.0, 11.4, 10.5 | Three sets of 200 to 300 alerts |
| Storm, 6,000 streams | 100 to 212 | 180 to 249 | Nine and three sets of 2 to 10 storms; the 100 at the lowest load |
| Storm, 90,000 streams | 177 | 137 | One set of 2 |
| Storm, a rolling mean on each of 6,030 sensors | 367, 957 | | Two sets |

The sets were run as the code changed, and the 90,000-stream one while the codec was still plain zstd.
The number of streams does not show, which was the aim. What is left is the cost of 6,030 rows in the archive's one apply goroutine.

| Change | Before | After |
|---|---|---|
| Write verdicts in order of key, and sort list entries (two pairs of runs side by side) | verdict 170, 178 ms; storing the alerts 338, 377 ms | 146, 149 ms; 283, 279 ms |
| Keep no list of holes for a block that can complete none of its alerts | 16.1 kB for each waiting alert | 4.8 kB |

The second row is from 100 farms that return at once with 900 alerts each and no samples. They were all acknowledged in 8.7 s.

## A lone alert beside a crowd

Every queue on the way was first come, first served: the ledger, and the processors that decode and recompute. Now at most three
large batches are in the ledger at once, a farm has four places in the queue for decoding, and the judge's work for a crowd
queues apart. In these benchmarks another farm sends lone alerts throughout. Old and new ran side by side, with six processors
each and a load average near 55. "Slowest" is the benchmark's p99, of few alerts.

| Case | Before | After |
|---|---:|---:|
| Storm: slowest lone alert, to "complete" | 325 ms | 85 ms |
| Storm with a rolling mean: the same | 678 ms | 70 ms |
| `BenchmarkBacklog`, one machine: slowest acknowledgement of a lone alert | 2,185 ms | 250 ms |
| The same, to "complete" | 8.2 s | 0.69 s |
| Three machines in those six processors, to "complete" | 12.3 s | 3.2 s |
| The backlog itself on one machine: all acknowledged, all complete | 6.6 s, 9.7 s | 6.8 s, 9.7 s |

`BenchmarkBacklog` has 100 farms reconnect at once, each with 900 alerts and the samples of 30, over links with no limit.

The storm itself gained less. Batches without pieces skip Pebble's batch index, conditions are read on several processors, and alerts are
written in the order of the lists. In two pairs of runs:

| Storm of 6,030, medians | Before | After |
|---|---:|---:|
| Storing the alerts | 181, 233 ms | 139, 224 ms |
| Last piece to last verdict | 95, 157 ms | 79, 121 ms |
| With a rolling mean: first piece to last verdict | 1,735, 2,404 ms | 1,748, 2,335 ms |
| With a rolling mean: last piece to last verdict | 370, 643 ms | 1,216, 1,577 ms |

The last row looks like a loss. The benchmark sends each piece when the one before is acknowledged, and pieces no longer wait behind
recomputing, so the last one comes sooner and the total is the same. That case is bound by processors: about 0.3 ms to recompute
an alert and 0.2 ms to compress it, besides decoding the causes. Faster zstd saved 0.07 ms for 18% more bytes, and was left out.
Half of the apply step is now Pebble inserting a dozen keys for each alert. The next step would be one record for a whole batch of verdicts.

## Readers and memory

`BenchmarkLoneWhileReading` has eight people fetch a whole turbine's snapshot through the API, on six processors. A lone alert took 5.9 ms
to complete with no readers (p99 15 ms), and 5.5 to 6.1 ms beside binary, JSON, CSV or Parquet readers (p99 9 to 14 ms).
That rests on the API's limit of half the processors for readers: twelve that bypassed it made it 33 ms (p99 214 ms).

`BenchmarkMemory` found a Go heap of 140, 199 and 188 MB after 100,000, 200,000 and 300,000 completed alerts. Pebble's cache,
of up to 256 MB, may lie outside that heap.

**A wrong guess.** Judging 6,030 alerts again after every message looked free, since it is a few comparisons each.
In a profile of storm uploads the judge took 17.6 s of CPU against 10.6 s for the whole archive, and lone alerts
wait behind it. A block now remembers the first group that still lacks the span common to all its alerts, and
until that group arrives it is looked at once a second.

## Search

Each alert is in about ten lists ordered by time: its farm, turbine, rule, snapshot, and one for each state that is worth
searching for. Entries hold the facts that never change. A search needs no statistics: in each round it follows whichever of its
lists gets furthest back.

`go test ./internal/hq/index -run xx -bench Search -benchtime 40x -alerts 5000000` has 50 people each run one random
combination of conditions a second, straight after loading:

| Version | p50 | p99 | Slowest |
|---|---:|---:|---:|
| The lists take turns, and every candidate's row is read | 4.4 ms | 239 ms | 1,063 ms |
| Candidates are first intersected with the other lists | 3.9 ms | 40 ms | 96 ms |

The first version lost on queries such as "partial, active and shelved": three lists of 25,000 with next to nothing in common.

## Bugs that tests found

- **A final gap that was filled after all made no revision.** The judge had forgotten the alert, since nothing more was due. A
  randomised test that compares the judge with checking each alert from nothing found it in one seed of twelve.
- **The first connections after a start could be dropped.** The archive's first report says "start afresh", and it comes with the first write,
  after the machine had called itself ready. A machine now opens for work only after a write of its own.
- **`zstd.EncodeTo` killed the second virtual-time test in a process.** It makes shared channels on first use, and those belong
  to the first test's bubble. Package `squeeze` makes them at start-up.
- **Adding 500 rules took 36 s.** Each edit stored, decoded and sent the whole configuration. An edit now stores only itself, and a farm gets at
  most one configuration a second.
