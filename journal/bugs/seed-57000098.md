# seed-57000098: a switch's alert seemed to end 5 s early

**Found by** a sweep of 500 new seeds.

**It showed** thus. A confirmed alert ended at 54.634 s, and the offline run said 59.602 s. Its batch gateway had rebooted in an outage, while the alert was clearing.

**Cause.** The checker's, as in [seed-41000428](seed-41000428.md): it guessed which restatements the farm had from before the reboot. Given the client's real ones, the offline run agrees with the farm.

**Test.** The seed, in `testdata/once_failed.txt`.
