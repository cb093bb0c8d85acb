# seed-87816000: a twin's right clock is listed as ambiguous after a blackout

**Found by** the release's sweep of new seeds, at f0fe4587.

**How it shows.** Twins with rounded times come back with their farm from a blackout of 150 s. Coverage lists 11 s of one turbine as `ambiguous`.

**Open.** It was not traced. The seed is an expected failure.
