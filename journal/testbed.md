# The test bed

Every figure and every end-to-end check depends on the test bed, so a fault in it looks like a fault in the product.
These are its decisions, and the times that it misled us.

## Stories are data

A story (rules, anomalies, faults, due alerts) is a pure function of its name and seed, with times counted from an origin.
So the stock-parts baseline can replay it with no cluster, and a unit test runs the engine's stages over each story's signals
and finds exactly its alerts. That test takes seconds. Finding a wrong story on a cluster takes minutes.

- **Lone alerts come at uniformly random times.** Keeping 200 alerts more than a second apart in 240 s would make them nearly periodic, which hides queueing.
  The price is that neighbours merge: seed 1 gave 89 snapshots in one run and 117 in another. Each alert still has its own window and its own time to picture.
- **Five turbines raise six in ten,** so windows overlap: seed 1 saves 19.7 M samples, against about 44 M for 200 separate pictures.
- **Chaos's storms save their own turbine.** At first they saved the whole farm, like `storm`. One dead source then made all 402 storm alerts of a small run partial,
  truly, and a real loss could have hidden among them.

## Cutting a node off

| Option | For | Against |
|---|---|---|
| A network namespace for each node | Real packet loss | Needs privileges or user namespaces, and the player must move inside too. Not built |
| A relay for each pair of nodes | No lookup | The ledger replicates one address for each member, so every peer dials the same one. Not built |
| A relay for each port, which asks the system who dialled | No privileges, and no change to the product | Linux only. TCP stalls, and does not lose packets |

We use the third, and only in scenarios that cut a node off, so that no other figure includes a relay.

The first version listed `/proc/net/tcp` under the relays' lock, for each new connection during a cut. It passed its unit test.
On a machine with thousands of sockets, cutting off one edge stalled every flow of the farm: its gateways fell 54 s behind, and it looked like a failover bug.
The edges' logs gave it away, since two edges that were not cut off had lost each other. The relay now asks `sock_diag` about the one socket, outside the lock.
The same run then had gateways 1.1 s behind.

## No process left behind

Each node holds the read end of a pipe, and exits when the launcher's end closes. That needs no Linux-only parent-death signal.
A frozen node can't read. But each node has its own process group, and the kernel hangs up on an orphaned group with a stopped member. A test kills the launcher with an edge paused.

## Ports

Asking the kernel for a free port and closing it races with other clusters and with outgoing connections, and a killed node's port is free for as long as it is down.
So ports come in blocks of 64 below the ephemeral range, and a launcher owns a block by listening on its first port. The claim ends with the process, so there is no stale lock.

## Figures

- An infinite time is `1000000000`. JSON has no infinity, `null < 1.5` is true in JavaScript, and a script that greps digits would read `1e999` as 1.
- The link can't tell payload from repair packets, so `link_use` takes payload from headquarters' count. `link_busy`, from the link, is beside it as an upper bound.
- CPU is taken over the story only. Starting a farm and adding 500 rules cost each edge about 11 CPU-seconds in the first runs, more than a whole storm story.

## Bugs in the test bed

- `outcome, due = due[i].Outcome, slices.Delete(due, i, i+1)` read the outcome after the deletion, so each alert was judged by the next one's expectation. It reported true partials as violations.
- A run ended as soon as every alert that it had seen was saved. When an overloaded farm was a minute late with its only alert, the run ended first and reported the alert as missed.

## What the first runs found in the product

- The rule of `ingest` was refused as needing too much memory. The limit counted the 40 s that edges keep anyway.
- An edge that missed a farm's first view took over a minute to go live, at full size and with no data yet.
- Adding a rule took 60 to 80 ms, since each edit stored the whole configuration.
- With the machine saturated (load average 300 on 32 cores), a farm's views changed dozens of times and no batch was acknowledged for 79 s. Every alert still ended complete.
- After a blackout in the first full `chaos`, the `silent` rules raised alerts on a dozen healthy turbines, most of them dated before the blackout. The plain comparison of that time passed them,
  since the story does not predict the example rules' alerts. They were found by reading the feed.

## A shared machine gives no tails

`busy` gave a lone alerts' latency p99 of 3.1 s beside a six-farm run, with the slow ones all in the minutes that the two overlapped. A quarter of an hour later it gave 0.025 s, at a load average near 40.
The codec and other parts had changed in between, so the load is not proved to be the whole cause. But `fleet --farms 6` at a load average of up to 400 had every alert complete and right,
and nearly all of them late. Report latency only with the machine's load beside it.

## On arm64

Derived samples are recomputed at headquarters and compared bit for bit, so a fleet that mixes processors depends on both giving the same bits. Under `qemu-aarch64`:

| Run | Result |
|---|---|
| `chaos --small`, seed 41: arm64 edges, amd64 headquarters and checker | 4.4 M saved samples and 43,819 recomputed ones were right, as were all 461 alerts. 387 were late: an emulated edge is about ten times slower |
| `storm --small`, seed 42: arm64 headquarters, amd64 edges | No violation |

CI runs the codec's and the stages' pinned checksums that way. No real arm64 machine has been tried.
