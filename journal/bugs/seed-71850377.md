# seed-71850377: a revision has moved samples at neither of their times

**Found by** a sweep of the simulation. It fails alike on `42d2542b`.

**It showed** after a field clock stepped back 12 s, just before an outage of 70 s. The last second before the outage lay 12 s early in a partial record's first two revisions, as `unverified`.
The third had it at neither time, and listed the right one as `not_arrived`. The fourth had it, 20 s later.

**Cause**, as far as the revisions show. The farm moved those samples once the backlog came. The edition that took them from the old span reached headquarters before the one that put them in the new.
Only a record that was complete, or awaits nothing, waited for the end of its farm's check (`awaitLateSamples` in `hq/judge/checking.go`). Why the second edition came later was not traced.

**Fix.** Every later revision waits for that check. One that has waited goes on waiting while some span has not arrived, for 3 minutes in all.

**Test.** The seed, in `once_failed.txt`.
