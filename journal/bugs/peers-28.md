# peers-28: a node id loses one of two spaces

**Found by** an independent test against stand-in controllers.

**It showed** as a node that the server refused.

**Cause.** Every cell's words were joined with one space.

**Fix.** A node id is kept as it is.

**Test.** `TestANodeIDKeepsItsSpaces` in `catalog`.
