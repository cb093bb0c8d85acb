# conn-8: a clock that is set twice gets its old, huge offset back

**Found by** an independent test of the clients and connectors.

**How it showed.** A clock was a year fast, was put right, and was then 3 s fast. Its samples were dated a year ago, and never judged.

**Cause.** Samples that showed less than a known error were taken for a backlog of that clock, however old that would make them.

**Fix.** Only for up to an hour less. Within that, samples that keep pace with the farm's clock get the offset that they prove, after 2 s.

Those 2 s of samples are then dated again ([check-16](check-16.md)).

**Tests.** `TestAClockThatIsSetAgainGetsTheOffsetThatIsProved`.
