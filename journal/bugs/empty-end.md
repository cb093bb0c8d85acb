# empty-end: an edge crashes as it stands in for an end with no sample

**Found by** the audit, `-seed 9100013 -story one -twins`, in one of its first ten runs. An edge had just failed, and another panicked in `keep.Rescuer.Shelter`. So one failure became two. An independent check of clients' records found it too, in release 0.6.0: it takes only a field sensor that is slower than 1 Hz, or two close alerts on a turbine.

**Cause.** What was left of a window's end was 50 ms long, between two field samples. The standby rightly answered with a piece that has none. It first puts the span's entries on a second disk, which it chose by the first of them.

**Fix.** With no entry, there is nothing to shelter.

**Test.** `TestAStandbySendsAnEndThatHasNoSample` gives the same panic without it.
Seed 94000021 does so too. Its range is new, and draws slow sensors and close alerts. A first draw gave all sensors one rate, and met the bug in none of 24 seeds, since every window then ends on a sample. With one fast sensor it is 1 of 40.

**Its kind** is in [garbled-requests](garbled-requests.md).
