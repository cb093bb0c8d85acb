# seen-9: an OPC UA node id became two sensors

**Found by** a trial of the pages and checks, as an operator would use them.

**It showed** with the tag `ns=2;s=WTUR.W` and no count.

**Cause.** Semicolons part tags.

**Fix.** One after a node id's server or namespace doesn't. A node id that is followed by a plain name may hold the semicolon itself, so that needs a count.

**Test.** `TestANodeIDIsOneTag` in `catalog`.
