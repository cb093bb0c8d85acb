# seed-978437100: near a long backlog's end, a gap changes to `not_arrived`

**Found by** a sweep of the simulation: seeds 978437100 and 978437007. The first was traced, and also fails before that day's fixes.

**How it shows.** Behind a Sparkplug bridge, with syncs of 200 ms, a backlog of 70 s that comes newest first takes over five minutes. A record lists a span that the gateway still has as `source_silent`.
At 390 s the farm holds the turbine's pieces for their dates again, and says `not_arrived`, though nothing of that span has come. That makes a needless revision. The last record is right.

**Cause.** A held piece says `not_arrived` of all that the source had not sent before the doubt (`PullOn` in `source/pull.go`), since samples may have come. It was not traced why the hold begins again.

The first seed also calls a switch unsure as `connection_lost`, for 1 ms after an import and a gateway's reboot. That was not traced.

**Open.** No fix was tried. The first seed is an expected failure.
