# record-513: an old value passes for known where the only edge that read its change was lost

**Found by** an independent test, in one run of three: records had an old Modbus alarm code for 2 s with no mark, as four edges were starved and one was wiped. That run was not kept, so this cause is only one that fits.

**Cause.** An edge that had missed polls wrote no gap if another's status said that it had read that time. A starved edge can say so for seconds with nothing on disk. If it was then lost, the first edge's signs of life had the old value hold.
The same went for a server's pause, and for a sensor that one edge was refused.

**Fix.** A status also says how far what it has read is kept. The mark is put off until that covers it, and is written once that edge has not answered for 2 s.

**Test.** `TestAMissIsMarkedIfTheOnlyEdgeThatReadItsTimeNeverKeepsThat`. All six of its stories failed before.

**Cost.** An edge that fails within a second of another's miss can leave a gap that it would have filled. A record can be complete until then.
