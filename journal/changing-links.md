# Following a link in low orbit

**The problem.** The transport's constants were chosen for a round trip of 600 ms. At 50 Mbps and 40 ms, payload filled 95% of the line in order, 86% with 5 ms of reordering, and 46% with 15 ms.
The line itself was 99% busy, so the rate was right. Half of what it carried had already arrived: a packet counted as lost once it was overtaken by 1/16 of a round trip, which is 2.5 ms.

**The limit.** Headers leave 94.7% of a packet. Less 1% of loss and 0.7% of handovers, that is 93% on `low-orbit`'s link. An alert needs 28 ms on average.

## What each change gains

The transport alone, in virtual time, with bulk always waiting: `go test ./internal/net/satlink -v -run 'Reorders|BecomesLong|Handover' -seed N`.
The first three columns are seeds 1 to 3. Each row has the changes above it.

| Change | Payload at 50 Mbps, 15 ms | Payload in low orbit | Alerts' median; ends' p99 there | Its own case, seed 1 |
|---|---|---|---|---|
| None | 45 to 46% | 59 to 67% | 74 to 90; 165 to 282 ms | |
| Learn how far packets overtake | 93% | 92 to 93% | 73 to 77; 172 to 288 | |
| A queue of 15 ms on a short path | 93% | 92 to 93% | 41 to 46; 167 to 186 | |
| A level queue is a longer path | The same | The same | The same | From 40 to 300 ms: 32% became 88% |
| Ask again after half a round trip | The same | The same | The same | An idle link's message in a handover: 775 ms became 210 |

Seeds 11 to 13, which nothing was tuned on, gave 92 to 93% in low orbit, with a p99 of 124, 162 and 261 ms. The path that becomes long gave 77 to 88% on seeds 11 to 14.
The standard link stayed at 92.2%, 375 ms and 509 ms. When its path grows by 200 ms, it now carries 3.63 Mbps in the next minute, where it carried 3.07.

Overtaking is learnt from the acknowledgements as they are, so it works with a peer of 0.3.0. A packet that was rebuilt from a repair looks just like one that was overtaken, by up to a third of a round trip. So nothing is learnt across a repair.

On real processes, in one run on a busy machine, `low-orbit --turbines 24 --seed 11` had no violation, a lone p99 of 0.21 s, and the whole farm in 1.0 s. [Before](harder-scenarios.md), it had 598 violations.
The scheduler and the edges changed meanwhile too, so that gain is not the transport's alone. Payload was 6% of the line while pictures waited: at that size, little is left to send when a window ends.

Both scenarios were then played once at full size, with a load average of 70 to 140 on 32 cores. Every alert was complete, and every sample right.

| | Lone pictures' p99 | The whole farm; its floor at the full line rate | Alerts over their second | `link_use` |
|---|---|---|---|---|
| `low-orbit` | 0.35 s | 40.4 s; 23.5 | 1,508, by up to 3.4 s | 37% |
| `two-links`, on one connection throughout | 0.43 s | 17.6 s; 14.3 | 278, by about 0.1 s | 54% |

In `low-orbit` the line was busy for most of the storm's first 58 s. It then idled for 11 s while mainly one edge encoded, at a quarter of a core. Only the primary encodes a lane, at about 1 µs a sample, so one starved edge sets the end.

## What failed, and what was left

- **A window from the last 80 ms of deliveries**, when the queue is long, should have caught a handover to a slower satellite sooner. The p99 became 131 to 202 ms, but the median rose to 45 to 62, and payload under changing delays fell by up to 3 points. It is `experiments/transport/window-from-deliveries.patch`.
- **Longer acknowledgements** looked necessary, and were not: 128 packets are 29 ms at 50 Mbps. By that arithmetic, 15 ms of reordering costs payload again from about 90 Mbps.
- Where the round trip changes between 40 and 200 ms at each handover, payload is 88 to 92%.
