# seed-911053022: the start of a moved backlog is `source_silent` in one revision

**Found by** a sweep of new seeds. It also fails with the fix of [seed-911437009](seed-911437009.md).

**How it shows.** A field clock steps 4 s forward in an outage, and its backlog stalls for over seven minutes. The first record of an alert that is later withdrawn lists its window's first second as `source_silent`, and final, though the farm has those samples. The next revision is complete.

**Cause,** from printing the pieces and the ledger's waits. The backlog is moved in steps, as its offset grows. The first, of 2.8 s, leaves 1.2 s of the leap. The piece has no gap there, so only headquarters finds that silence, and knows no cause for it. The next step comes 1.3 s later.
That is the second cause of seed-911437009, for a rest of a leap that is short.

**Open.** No fix was built. The seed is an expected failure.

Seed 911066074, of the release's sweep, has the same message for 7.8 s of a leap of 17 s.
