# left-204: A true silence can be withdrawn, and raised again with another id

**Found by** an independent test of what earlier fixes had left.

**It shows** when an edge is parted from the others just before a gateway stops. The rest raise a provisional silence, counted from the last sample that they heard. The edge returns with a later one.
The alert is then withdrawn, with its reason, and raised again that much later. The alert that stands is right, but people are told twice.

**Open.** It can't be mended while ids stay as they are. Until the edge returns, the others have the same input whether or not it heard more.

- To wait for it makes every silence late while an edge is down, against promise 7.
- To keep the first time leaves an alert that an offline run would not give, against promise 8.
- An id is worked out from its alert's time, which is how parted edges agree on one, and how an export is verified. So the alert at the right time can't keep it.

[silence-twice](silence-twice.md) has the part that could be mended.

**Test.** `TestKnownASilenceKeepsItsIdWhenAnEdgeReturns` is an expected failure.

**Independent reader: agreed, as two worlds.** The other edges have the same input in both, and no site could declare what a parted edge will hear. What they say is true in both: the alert is provisional, and its `without` names the span.
It was listed too narrowly. If the edge is away for over 60 s, the alert is confirmed with that `without`, and is still withdrawn when the edge returns, as promise 8 allows.
`TestASilenceSaysTheSameWhetherOrNotAnEdgeThatIsAwayHeardMore` plays both worlds. The expected failure stays.
