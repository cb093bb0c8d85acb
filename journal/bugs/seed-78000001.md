# seed-78000001: an interim revision calls a reboot's gap `not_arrived`, two minutes after a blackout

**Found by** the seeds with Sparkplug bridges: `go run ./internal/testbed/seeds -order 1 78000001`, at 119bc725. Order 0 passes, and so did order 1 a few commits later.

**How it shows.** A gateway reboots as its farm loses power. The second revision of two records lists the samples that went with it as `not_arrived`, open. The last revision is right, and no acknowledged sample is missing.

**Cause.** The farm returned at 71 s. It held that turbine's snapshots for their dates from 75 s to 82 s, and could do so again until two minutes later (`series.Watch.hold`).
Some of the gateway's sensors were still in doubt, and at 182 s the ledger had a new hold, until 195 s. The open gap was pulled again just then, and was answered as `not_arrived`.

**The check is wrong.** That is the manual's wait of two minutes at most, and its reason. `mayAwaitDates` counts the wait from the end of the reboot, at 56 s, which no edge was running to see.
It now counts from the end of the farm's absence, if the mishap ended during that. The wait's length is the same.

**A reader's verdict: ended.** At 119bc725, order 1 fails without that change, and passes with it.
