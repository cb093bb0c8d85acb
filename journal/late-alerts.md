# Why a storm's alerts reached headquarters late

## The problem

In one `whole-farm-lossy` run of three, 50 alerts took over 1.3 s from the farm's feed to headquarters'. That run's record was gone, so its own cause is not known.
Looking for it, and at later `chaos` runs, found five causes. Each was mended.

## The wrong guess: loss

The obvious cause was a lost packet that needed a second trip. But 6,030 alerts pack into about 80 kB, and repairs cover them.
In virtual time at 2% loss, with bulk starting right behind, the slowest part of 100 kB took 0.40 s over 400 seeds, and of 200 kB 0.69 s. None needed a second trip.
`go test ./internal/uplink -seeds 200` sends real alert records through the uplink and the transport: the slowest of 200 storms took 0.36 s.

So each message was logged on real processes: its alerts' age when sent, its crossing, and the time to store it.

## 1. Copying out the whole farm starved the alerts

The first alert's cut made every edge copy 30 s of all its streams, while the other 6,000 alerts were being committed. That was 2.5 of the edges' 6.0 CPU-seconds in the next 1.5 s, and 0.8 more went on collecting garbage.
On six cores of a busy machine, the last alert reached the uplink after 0.49, 0.55 and 2.74 s. The scheduler's pause for storms had covered only encoding.

A cut of 20 M samples or more is now copied a second later. Memory is freed only by that same sweep, so nothing is lost by waiting, but such a window reaches the disks a second later.

Slowest alert from its batch being sent, on eight cores of a quiet machine, with the two builds in turn:

| Seed | At the farm, before | After | At headquarters, before | After |
|---|---:|---:|---:|---:|
| 9201 | 0.45 s | 0.12 s | 0.91 s | 0.50 s |
| 9203 | 0.37 s | 0.05 s | 0.76 s | 0.42 s |
| 9205 | 0.40 s | 0.11 s | 0.76 s | 0.44 s |

The pictures took 139 to 140 s with either. A fourth run, seed 9122 on six overloaded cores, took 0.39 s and 1.10 s with no violation; its link use fell to 79%. These builds lacked the fix of part 3.

## 2. Pending alerts stayed at the farm

A farm shows an alert after 0.5 s without the ledger, but the uplink sent only what was committed. In one overloaded storm, alerts took 2.9 s from one feed to the other, and under 0.9 s of that was after sending.

The uplink now sends pending alerts too. Headquarters already took them, but kept the first copy's fields. The ledger may commit another edge's finding of the same alert, with another scope,
so the committed copy now replaces the pending one. Judging, other farms' cuts and webhooks wait for it; a pending alert doesn't yet know whether it is shelved.

## 3. An idle link kept a low rate

In a `chaos` run, 1,534 alerts took up to 1.7 s with no fade in force. Headquarters received 110 to 170 kB/s during the storm, rising to 450 kB/s over four seconds.
That connection had been nearly idle since it was dialled. Presumably its one probe was misread, as a stall of either machine would cause, and only a backlog started another. A fade that ends on an idle link does the same.

An idle farm now probes again while its rate is under 70% of the highest, after a pause that doubles from 1 to 16 s. In `TestAnIdleLinkForgetsALowRate`, 100 kB of alerts took 0.96 to 0.98 s before and 0.54 to 0.55 s after.
A link that really is slower than 3.5 Mbps pays 0.4% of its idle time for this.
Sending alerts at the highest known rate, whatever the estimate, was not built: a modem with a small queue would drop most of them.

## 4. The recorder stood still

In another `chaos` run, all 13 feeds and the health polls stopped together for 0.8 s, at sighting 289,611. Go regrows that slice at 289,373, which copied 100 MB under the lock that every watcher took.
The product was not late. The first fix handed the batches to a goroutine that appended them, and it didn't work: seed 1027 stopped all feeds for 1.1 s again, and 1,039 alerts
were recorded as late whose `raised` times were on time. The edges and the relays in the recorder's own process ran on. Copying a slice can't be interrupted, so most likely the collector
waited for it, and every goroutine that allocated waited for the collector. The batches are now joined only when the run is over. Two earlier "late storms" (1024, 1027) look the same.

## 5. A fade that nobody had noticed

In seed 3029, on 14 turbines, a storm came 2.9 s into a fade from 4 to 1 Mbps, and took 2.4 s to reach headquarters. The link had been all but idle when it faded.
The next backlog went out at the remembered rate for a whole round trip, and filled the modem's queue. Promise 7 excuses a sudden fade, but the checker excuses only its first 4 s,
and snapshot work had made this queue. So the sender was changed, and not the checker.

In virtual time, with a backlog that starts 4 s into such a fade (`TestBacklogFindsAnUnseenFadeWithoutDelayingAlerts`, 30 runs):

| Option | Slowest alert, s | 3 MB after a rest on a sound link, s |
|---|---|---|
| As it was | 2.3 to 3.0 | 6.6 to 6.9 |
| After 2 s without proof of the rate, bulk has 150 ms of it in flight, plus twice what was lately carried | 1.4 to 1.7 | |
| No growth once the queue is long | 1.3 to 1.55 | 7.0 to 7.3 |
| No probe beside it. It changed little: an alert started the probe | 1.3 to 1.55 | 7.3 to 7.7 |
| The probe counts against the same limit | 0.9 to 1.25 | 7.3 to 7.6 |
| **And 80 ms at the full rate is proof** | 0.9 to 1.26 | 7.1 to 7.4 |

On real processes, with the two builds in turn, it cost `wide` 5%: 7.0, 7.1 and 7.2 s before, and 7.4, 7.4 and 7.8 s after.

We blamed the growth twice before printing the sender's state, which showed a probe sending 143 kB in the first 0.1 s.
Pairs of full packets in the heartbeat would find the fade with no cost in time. They were not built: they cost 1 to 2% of an idle link, and a shaper's allowance for bursts hides the fade from them.

A storm in a fade is also just bytes. A third of its 79 kB were the nanoseconds of each alert's `raised` time. In milliseconds it takes 52 kB, or 0.42 s at 1 Mbps.

## All five together

`5673159` against `7662a56`, in turn on 32 quiet cores, three runs each. The later build also has the fixes of [overload.md](overload.md) and [reconnecting.md](reconnecting.md).

| | Before | After |
|---|---|---|
| `whole-farm`: slowest alert at headquarters, s | 0.63, 0.70, 0.83 | 0.40, 0.42, 0.44 |
| `whole-farm`: picture, s | 136, 136, 137 | 136, 136, 137 |
| `mid-upload`: slowest picture, s | 4.1, 4.3, 5.6 | 1.5, 1.7, 1.7 |
| `mid-upload`: slowest alert at headquarters, s | 2.3, 4.1, 4.1 | 1.2, 1.3, 1.6 |

## The first cause again

On a quiet machine, one `peak-failure` had 202 late alerts, and another 2. The first guess was an edge's return. But a fault meets only twenty alerts, and the story begins with a storm of 6,030, with no fault at all.
That run's record was gone. In a new one, the storm's last 108 alerts took over 1.05 s from their sample to the farm's feed.

The source stages had no pause like that of part 1. They began to copy the whole farm at the storm's first alert: 5.5 of the edges' 18.6 CPU-seconds in the first 5 s.
An edge that has a million samples or more of the past to record now waits 2 s. Channels with markers for a step don't wait, and nor does a pull, which records its own span. The logs have the samples meanwhile.

Seed 91005 at full size, stopped after the storm. One run each, on seven cores of a busy host, so the times are noisy. They are seconds from the storm's start:

| | Over 1.05 s from their sample | At the farm: median, last | At headquarters: median, last |
|---|--:|--:|--:|
| Before | 108 | 0.72, 1.59 | 1.55, 2.11 |
| After | 0 | 0.53, 1.05 | 1.29, 1.82 |

The slowest from one feed to the other took 1.09 s before and 1.16 s after, of 1.3 allowed. What the pause costs the storm's own picture was not measured.

## What is left

Headquarters needs about 0.3 CPU-seconds to store 6,030 alerts. On cores shared with a whole farm, storing one message took up to 0.53 s.
