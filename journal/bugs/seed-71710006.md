# seed-71710006: an alert on a long mean is a tenth of a second early after a step back

**Found by** a sweep of the simulation. It fails on 0.5.0 too.

**How it shows.** A clock steps back 5 s at 23.7 s, and its samples are moved by 4.901 s within a second. An alert on `rolling mean 80s` stands at 88.3 s, and the samples kept give 88.4 s.

**Open.** It was not traced. The window still holds the step, so the running task's mean may differ by a sample from one that is worked out afresh. The seed is expected to fail.
