# core-7: late input that moves a cleared alert also ends later alerts that nobody cleared

**Found by** an independent test of the core, on real processes. A latched alarm code was cleared by nobody.

**Cause.** Once the cleared alert no longer stood, any last alert that was no graver was taken for it.

**Fix.** The clear goes only to the alert in its place: its neighbour in time, of its severity and, for a test of codes, of its value.

**Not done.** While a later code keeps the episode open, the moved alert stays active, and must be cleared again.

**Tests.** `TestAClearThatLateInputMovesLeavesALaterCodeLatched`.
