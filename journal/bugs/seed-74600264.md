# seed-74600264: a record lacks a batch's last samples before a blackout, though a disk has them

**Found by** a sweep of 1,000 new seeds on 835b3df5.

Every gateway reboots as the farm loses power, and an edge is killed just after it returns. A record then lists 0.15 s as `source_silent`. The samples were never acknowledged, but one disk that took them survives. The seed passes on 6faf387b.

**Open,** and not traced. The seed is its expected failure.
