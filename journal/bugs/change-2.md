# change-2: a change that was lost with its disks left the old value good

**Found by** an independent test of storage.

**It showed** as a complete record with a door shut that had been reported open, and a confirmed alert that the door should have gated.

**Cause.** A carry was refused only while edges were away. It ignored losses and new disks, so a stand-in's old value was logged as the one in force. A sign of life from the damaged log itself also excused that log's loss.

**Fix.** A time is in doubt unless a log with no loss there shows that it was at work on the kind. Doubt lasts until the next carry. With no such carry, the read adds a notice that every value is lost, and the next carry keeps it. It costs blind rules until those sensors report again.

**A wrong first try** doubted every value after an upgrade from 0.1.0, whose logs are all new. That release's ledger had the changes, so its converted carry vouches for the time until the upgrade.

**Test.** `TestAChangeIsLostWithItsDisks`, in the simulation.
