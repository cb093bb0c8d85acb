# seed-72000006: a leader that is cut off sends what its successor has had acknowledged

**How it showed.** A leader is cut off from its farm, and keeps its link. Its successor connects to another machine of headquarters. The old one then sent three pieces of 3.9 s, a second after their acknowledgement. It has nothing to do with gateways.

**Cause.** The machine with the old connection learnt of the new one only at its next write of the farm's record, which is every 5 s. Here that took 2.2 s.

**Fix.** It also looks at its own copy of that record twice a second, and writes at once if that differs. On the commit where the seed failed, the old connection then ended after 0.2 s, and the seed passed.
A link whose round trip is under that half second still leaves a moment for it.

**Test.** `TestAFarmsConnectionEndsAsSoonAsAnotherMachineHasANewer`. Later commits had already moved the seed off its bug.
