# seed-78000289: a Sparkplug node's alert is a few seconds late after its gateways were starved

**Found by** a sweep of the seeds with Sparkplug bridges: `go run ./internal/testbed/seeds 78000289`, at 6110264c. With `-order 1` it also fails at 119bc725, and most other orders pass.

**How it shows.** The edges are starved of their gateways for a minute, and a gateway is late too. Alerts come 1.6 to 3.3 s after they are due. Every answer is right.

**Open.** It was not traced. At ae1ca7da it passed in orders 1 to 6, so its expected failure may not show.

At 712dcdad it failed in 1 order of 12, which is order 4. An alert came 0.8 s late, and a sample that was answered 1.98 s after its time was `unverified`, which the check doesn't allow. Neither was traced.
At f0fe4587 orders 0 to 17 all pass, with nothing mended for it, so no order is known to show it on that code.
