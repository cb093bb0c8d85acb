# seed-78000001: an interim revision calls a reboot's gap `not_arrived`, two minutes after a blackout

**Found by** the seeds with Sparkplug bridges: `go run ./internal/testbed/seeds -order 1 78000001`. Order 0 passes.

**How it shows.** A gateway reboots as its farm loses power. The second revision of two records lists the samples that went with it as `not_arrived`, open. The last revision is right, and no acknowledged sample is missing.

**Cause.** Not traced. The revision is saved 120 s after the farm's return, which is how long a snapshot waits for a sensor's dates. The check allows that wait from the reboot, which was 16 s sooner.

**Open.**
