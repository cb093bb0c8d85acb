# seed-64066043: a silence that outlasts a lost quorum raises no alert

**Found by** the release's sweep of new seeds, at f0fe4587.

**How it shows.** All gateways are cut off for 70 s. For 30 s of that one edge is off and another is mute, and then the farm has no leader for 12 s more. A rule of 60 s of silence rings for no turbine.

**Open.** It was not traced, nor whether the count rightly began afresh. The seed is an expected failure.
