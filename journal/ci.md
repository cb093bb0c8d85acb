# How CI went from 24 minutes to ten

**The problem.** `.ci/run` took 24 minutes on 32 cores, so changes landed without it. It is about 9,000 processor seconds, which 32 cores could do in under five minutes.
The rest was waiting: seven phases ran in a row, and the browser's files ran one at a time, in up to 848 s.

The phases were in a row for a reason. A starved generator or link is a fault that a test in real time is not told of.

## What was tried

All on 32 cores of an AMD EPYC virtual machine that had other work too, so each figure is one noisy run.

| Change | By itself |
|---|---|
| The browser's files side by side, on one build | 181 s, for 178 processor seconds beside Chromium's |
| The four steps in real time beside each other and beside the rest, which gets `nice` and keeps off 8 cores | They had all ended at 327 s, and none failed by starvation. The whole run took 644 s |
| One step that compiles what several need | 19 s with a warm cache. Without it, nine processes would each compile the seeds' runtime |
| The simulation's tests dealt out to a process for every three cores | From 616 s to 150 s. One process had used under three cores of 24 |
| The race detector's step starts at once, and its two slowest packages are dealt out | Before, it began at 130 s and took 513 s: `edge/flow` 433 s, `hq` 410 s and `web` 339 s |

Tests in real time are not pinned. They find the free cores by themselves, and may take others in a burst.
Under 24 cores there are two lanes, of which the computing one has the lowest priority, and then the rest in turn.

Go's suites still link their own copy of the program. That takes seconds from a warm cache, and keeps `go test ./...` free of settings.

## Where the time goes now

One run from a fresh clone, with empty caches of builds and tools, beside other work: 625 s. With warm caches and a load average of 400, another took 599 s. None has been timed on an idle machine, or a small one.

| Step | Began, s | Wall, s | Processor, s |
|---|---|---|---|
| tools, bundle and build | 0 | 101 | 1,508 |
| units | 101 | 109 | 476 |
| releases | 101 | 137 | 286 |
| browser | 101 | 171 | 221, beside Chromium's |
| packages | 101 | 228 | 117 |
| clusters, then known | 101 | 257 | 1,109 |
| seeds, then replay | 101 | 331 | 1,084 |
| simulation | 101 | 413 | 1,687 |
| races | 101 | 523 | 2,823 |

Lint stopped early in both, at a fault. Whole, it has taken 967 processor seconds.
The race detector's step ends last. A share of `edge/flow` takes 362 s, and `web` 325 s. To go lower, deal out subtests too.

## A browser test that failed under load

The last test of `week.test.js` killed edges 2 and 3, and waited for headquarters to say that it had no contact.

The first guess was that an earlier overheat raised an alert at the last edge, which changes those words. It was wrong: 8 runs with the overheat moved about all passed that test, as did 10 under load.
Then a failing test was made to print its page, and the next failure showed the cause. Edge 1 usually leads. Left alone, it may keep its link, and headquarters then says, truly, that the quorum is lost.
With 6 s between the kills, 5 runs of 6 failed. The test now kills a follower and then the leader.

## Known cases that no longer show

A deterministic case used to pass as "not shown". Once it had to show, three of the seven seeds turned out not to, since any change to the code gives a seed another order of goroutines. A story or a unit test is a better case.
