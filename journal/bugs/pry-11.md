# pry-11: an admin's 0 for a historian lost its switches

**Found by** an independent test of the latest fixes. No release had it.

**It showed** as alerts on switches, and gated ones, that were withdrawn and not raised again.

**Cause.** A fix of [caveat-7](caveat-7.md) moved kept samples for that 0. Its tests had no switches, and why these were lost was not traced.

**Fix.** That one is undone: see [pry-8](pry-8.md), which has the test.
