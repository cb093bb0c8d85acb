# seed-41000428: a switch's alert ends early across a reboot

**Found by** a sweep of new seeds.

**It shows** thus. With `-draw batch,clocks,backlogs,sources,switches`, an alert ends at 60.5 s where the offline run says 70.5 s. Its batch gateway reboots for 2.1 s in the 10 s before. It fails at ed4d375 too.

**State.** Open. It is not diagnosed, and no fix has been tried.

**Test.** The seed, an expected failure.
