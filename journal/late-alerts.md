# Why a storm's alerts reached headquarters late

## The problem

In one `whole-farm-lossy` run of three, 50 alerts took over 1.3 s from the farm's feed to headquarters'. That run's record was gone, so its own cause is not known.
Looking for it found four causes. Each was mended.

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
The product was not late. The watchers now hand their timed batches to a goroutine that appends them.

## What is left

Headquarters needs about 0.3 CPU-seconds to store 6,030 alerts. On cores shared with a whole farm, storing one message took up to 0.53 s.
