# seed-74600947: coverage calls a time ambiguous that is not

**Found by** a sweep of 1,000 new seeds on 835b3df5. It fails on 0.5.0 too.

**How it shows.** A gateway's clock is 2 s slow. A rule reads two of its kinds, which can't be out of step. After a power cut, its coverage lists 30 s to 62 s as `ambiguous`.

**Cause.** The ledger took a kind with no reported delay to be on time. The farm had read one message slowly, which made it measure that message's kinds afresh, for 10 s. The power cut then ended the other kinds' delay, which was compared once more, with nothing.
The same followed if a kind's lag was just under 2 s and another's just over, or if one edge's report ended before another's. The first guess, that a lane had moved to the new edge, was wrong.

**Change.** Edges also report the newest lags of turbines that have a delay, steady or not, and the ledger keeps them for two minutes (`state/lags.go`). A kind is not out of step if it had the delay's lag when it was last seen before that delay's end.
One that has not been heard for 50 s counts as on time again, and the comparison reaches back over that. Entries with no `Lags` are applied as before.

Letting any ended delay count for 20 s would have been shorter. It would have hidden a clock that was put right within those seconds, and missed the lag just under 2 s.

**Test.** `TestADelayIsAmbiguousOnlyBesideAnotherLag` in `edge/state`, and the seed.
