# core-7: late input that moves a cleared alert also ends later alerts that nobody cleared

**Found by** an independent test of the core, on real processes. A latched alarm code was cleared by nobody.

**Cause.** Once the cleared alert no longer stood, any last alert that was no graver was taken for it.

**Fix.** The clear goes only to the alert in its place: its neighbour in time, of its severity and, for a test of codes, of its value.

**Not done.** While a later code keeps the episode open, the moved alert stays active, and must be cleared again.

**Left.** A clear of an alert that doesn't stand goes to the episode that is then open. If the cleared alert comes back, that episode was never ended, and the alert that rang after the clear is withdrawn, though it was confirmed.
Seed 863 of the fuzz with lost samples shows that. To name the input that the cleared alert lacks, the task would have to keep holes for as long as any alert can be cleared. In seed 1371 of the fuzz with imports, such clears are of alerts from before an import, and leave open a later episode that a calm run ends.
Both are expected failures in `known/INDEX.txt`.

**Tests.** `TestAClearThatLateInputMovesLeavesALaterCodeLatched`.
