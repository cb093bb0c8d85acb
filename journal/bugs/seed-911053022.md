# seed-911053022: the start of a moved backlog is `source_silent` in one revision

**Found by** a sweep of new seeds. It also fails with the fix of [seed-911437009](seed-911437009.md).

**How it shows.** A field clock steps 4 s forward in an outage, and its backlog stalls for over seven minutes. The first record of an alert that is later withdrawn lists its window's first second as `source_silent`, and final, though the farm has those samples. The next revision is complete.

**Open.** It was not traced. The seed is an expected failure.
