# office-10: the peers' median of directions near north points south

An independent test of headquarters' API found it. 356, 358, 2 and 4 gave 180.

**Cause.** It sorted plain numbers.

**Fix.** It sorts as a rule does, along the shortest arc. The median of states is one of them, and a direction's spectrum has no jump at north.

**Test.** `TestAMedianGoesByTheSensorsKind`.
