# ops-12: at an HQ of two machines, a lost one can't be replaced by `join`

**Found by** a later test of the operator's tools.

**It showed** when one of two disks was lost. Making a join code and joining were both refused.

**Cause.** Both change the register, which needs the quorum that the new machine would restore.

**Fix.** Not fixed. The manual now gives the way that works, and loses nothing: back up the survivor, restore it there, and join the new machine. A certificate that is issued with no quorum would not be in the register, and would revoke nobody.

**Test.** None.
