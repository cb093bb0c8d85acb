# starved-step: a clock's step back on starved edges is dated late

**Found by** the seeds that once failed, at ff7ef83b: `go run ./internal/testbed/seeds 74600319`. That seed's [earlier bug](seed-74600319.md) is another.

**How it shows.** A Sparkplug gateway's clock steps back an hour at 25.7 s. All edges are starved from 25.9 s to 67 s, one has a slow disk, and two are cut from each other.
An alert of 54.9 s is due by 70 s, and comes at 71.1 s. In other orders it comes at 83.6 s. Every answer is right.

**What is known.** The alert comes 50 ms after the look that moves its samples. Six earlier looks since the step had changed nothing.
The stamps had followed on since 45 s, but the lags of their arrivals wandered by 0.7 s. In order 6 the lag is steady from 67 s, and the next look begins at 83.5 s, 15 s after the last.
It was not traced why those looks found nothing, or why that one is called for so late.

**A wrong guess: that new speed work had put something off.** The seed had passed at f1944a03. It also passes without a5caf868, and without 8c924142, which has nothing to do with dating. Each only moves the order.

| Commit | Orders in which that alert is late |
|---|---|
| f1944a03 | 3, 12, 16, 18, 20 and 21, of 1 to 24 |
| 3ed4f3aa | 0, 6 and 12, of 0 to 12 |
| c17f8bc7 | 23 and 25, of 0 to 29 |

So the bug is older than that work. The latest came at 86.6 s, on f1944a03.

In order 42 the watch called for the deciding look at 70.5 s, already after the alert was due. A second's rest and the wait for a tick added 1.1 s, and that wait is now gone.

**Open.** The seed still fails in 2 orders of 6. The expected failure plays order 5. Any change to the engine can move it.

Order 5 passed shortly before 0.7.0, with no fix made for it. No other order was tried then.

At 712dcdad it was late in 4 orders of 20, by 6 s in order 10, which the expected failure now plays. No fix was tried. CI plays the seed in order 0, so about one change in five to the engine turns it red.
