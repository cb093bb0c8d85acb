# seed-66000086: a record is partial for an instant that was not checked

**Found by** a sweep of 500 new seeds on f8c219e7.

**It showed** as a revision, saved at 326 s, that lacks the last instant of its window as `not_checked`. The next is complete. It resembles [seed-71630110](seed-71630110.md).

**State.** Open, and not diagnosed.
