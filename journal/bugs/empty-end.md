# witness-1: an edge crashes as it stands in for an end with no sample

**Found by** the audit, `-seed 9100013 -story one -twins`, in one of its first ten runs. An edge had just failed, and another panicked in `keep.Rescuer.Shelter`. So one failure became two. No release had it.

**Cause.** What was left of a window's end was 50 ms long, between two field samples. The standby rightly answered with a piece that has none. It first puts the span's entries on a second disk, which it chose by the first of them.

**Fix.** With no entry, there is nothing to shelter.

**Test.** `TestAStandbySendsAnEndThatHasNoSample` gives the same panic without it.
