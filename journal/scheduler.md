# The uplink's scheduler

## The problem

Time to picture starts when the window ends. A lone alert's picture is about 260 kB, half a second of the link, and a storm's is 7 MB. If nothing is left
to send when the window ends, the picture takes one crossing: 0.3 s. So the window should be shipped while it is happening. But small pieces compress worse
and each has a header, and a lone alert must not wait behind the three minutes of a whole farm.

## Who decides the size of a piece

| Option | Verdict |
|---|---|
| Holders cut and encode pieces on a fixed grid, into their outboxes | Both holders must cut alike, or a failover sends data twice. A storm would be encoded twice, all at once, on machines that are alerting. The size is fixed before anyone knows whether the link is busy. Not built |
| **Holders record raw runs, and the leader asks for a span when the link has room** | Chosen. An idle link gets short pieces and a busy one whole minutes. Encoding happens once, at the link's pace. Any holder can serve any span, so a failover sends nothing twice |

## When to ship

Three builds, each run once on an 8-core virtual machine of its own, with seed 12.

| Pieces end | `single` picture p50, p99 | Link bits a sample | `storm` picture max | Link bits a sample |
|---|---:|---:|---:|---:|
| Only at the window's end | 0.50, 1.51 s | 9.6 | 13.6 s | 6.35 |
| Every second | 0.32, 0.46 s | 17.1 | 0.95 s | 7.90 |
| **At the alert, then ever closer to the end** | 0.32, 0.44 s | 10.4 | 0.93 s | 6.70 |

The chosen stops are 30, 8 and 1.5 s before the end for a light picture, and 30, 12, 5, 2 and 0.7 s for a heavy one. They give the speed of the second row
for 8% more bytes than the first. The second row sent so much that the promise checker took it for sending samples twice.

The last request is made 40 ms early and waits at the holder, and the batch that closes a window skips the heartbeat's queue. What remains above 0.3 s is mostly
the gateway's own 100 ms batch.

## Order

A job's rank is the end of its window plus four times its picture's time on the link. Among lone alerts that is earliest deadline first, so one's first
30 s never delays another's last second. A whole farm ranks 16 minutes later, so every lone alert overtakes it, and after that none does: nothing starves.
Pure shortest-first was not tried, since a flapper would starve everything larger.

The last two seconds of a picture that is on time go in the transport's Tail class, with repair packets. The rest is Bulk.
The leader keeps a second of the link's time ready. That costs nothing, because the transport chooses packet by packet.

## What went wrong

- **Snapshot work delayed a storm's own alerts.** The first alerts made a cut, and the edges spent 2.7 CPU-seconds encoding while the later ones were still being committed.
  With ten edges on eight cores, the slowest alert took 0.58 to 0.83 s. A heavy cut now waits until it has stopped growing for 0.6 s, and the slowest takes 0.06 to 0.09 s.
  Another farm's cut waited so too, after as long on its way. It no longer does, which should take 0.6 s off `wide`, since that fills its links. That was not run.
- **Redialling every 100 ms** would have cost gigabytes a day at a farm whose certificate had expired. Refusals now back off to 20 s.
- **Many light pictures are a heavy one.** In `chaos`, a grid fault fires a rule with the default scope on all 90 turbines. Each picture is as small as a lone alert's and has
  an earlier deadline, so a lone alert waited behind all of them. A job now weighs as much as all that its rule wants in that snapshot.

## Serving deadlines

In `alert-rate`, 15 lone alerts a second had pictures with a p99 of 12 to 20 s, on a link that an ideal sender would not have filled. These are single trials, on seed 7102.

| Trial | p50 | p99 | Bits a sample |
|---|---:|---:|---:|
| As it was | 1.54 s | 11.97 s | 11.4 |
| A rule's alerts are a crowd only within one second. 93% of pulls had counted as heavy | 0.42 s | 11.53 s | 11.9 |
| And a span has the rank of the most urgent alert that needs it. One piece had waited 28 s | 0.41 s | 0.57 s | 11.9 |
| And pure deadline order, no slivers, shared messages, more stops and a quicker codec | 0.39 s | 0.54 s | 10.7 |

The trial chose a rank when it pulled a span, which does nothing for an alert that comes after that. What was built differs:

| Option | Verdict |
|---|---|
| Pull it again, as for a snapshot by hand | Samples would cross twice. Not built |
| Keep pieces in the uplink, and feed the link a little at a time | It needs a fast timer on a busy leader, and what has been fed can still starve. Not built |
| **The link promotes a message that waits**, when a more urgent job finds its span taken | Chosen |

Promotion comes too late for a lone window's end that has already left as a later alert's bulk, with no repairs. So a later job leaves that window to its own job, which also saves slivers.
Pure deadline order was left out, since causes would no longer go first on a slow link. Shared messages and a storm's finer stops are not built.

What was built has not yet matched the trial. Its three full-size runs were on a busy machine. Before the change the p99 was 37 s, on four cores. After it, the p99 was 50 s in a run whose gateways fell 30 s behind.
A later build, on the four cores and another seed, had 312 of 1,804 pictures as its story ended, where the first had 1,488. Much else had changed, and the cause is not known.

**Hurried causes.** A storm's causes went ahead of all related streams once they needed half of their remaining time. In a test where they need two thirds, a lone picture came 134 s after its window.
Lone pictures that are on time now pass them, while they need under a quarter of the link and the causes under 1/1.4 of their time. That picture then takes under 1 s, and the causes are still in time.
A first try counted what was left by whole passes over a job's groups. That stood still for minutes, and gained nothing.

**One edge at a time.** A heavy job's groups went by turbine, so a second's worth of pulls waited for one edge's encoder. They now go by kind.
In `low-orbit --turbines 24` the whole farm had taken 77 s. It took 4.9 and 8.4 s afterwards, on other seeds, with the quicker codec and changes to the transport. This change was not timed alone.

## Alerts of 205 ms

A detector could ask for both disks before the standby's copy had left. That copy then waited for two beats. On a small farm the p99 was 110 ms, and with the race widened, sending the copy first took it from 210 to 18 ms.
That would copy each entry under the edge's one lock for arrivals. Instead the request is remembered, and the copy is hurried as it leaves. In a test that forces the race, 190 ms became under 25.
