# seed-41000428: a switch's alert ends early across a reboot

**Found by** a sweep of new seeds.

**It shows** thus. With `-draw batch,clocks,backlogs,sources,switches`, an alert ends at 60.5 s where the offline run says 70.5 s. Its batch gateway reboots for 2.1 s in the 10 s before. It fails at ed4d375 too.

**Cause.** The checker was wrong. It restated the switch each second after its change, last at 57.441 s. The client restates at the end of a batch, and did at 57.503 s.
The pause to 60.452 s is 3.011 s or 2.949 s, either side of the 3 s after which a value is stale and the clearing timer starts again.

**Fix.** The simulation logs each restatement with its batch, and the offline run takes those that were kept.

**Test.** The seed, in `TestSeedsOfBatchSwitches`.
