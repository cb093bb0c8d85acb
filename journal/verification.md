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

**Known limit.** With irregular times, a sample lost at the very edge of a window looks like jitter unless the next one is stored too.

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

The second row is `BenchmarkBacklog`: 100 farms return at once with 900 alerts each. They are all acknowledged in 8.7 s.

The next step for storms is to store one record for a whole batch of verdicts, announce that, and fold it into the rows afterwards.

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
