# starved-rebirth: a Sparkplug switch has a needless gap while its edge is starved

**Found by** the audit, in seeds 9301 and 9302, on three shared cores.

**How it showed.** An edge ran for 300 ms of each second. Records listed a Sparkplug switch as unknown for under 1 ms in 9301, and for 31 ms in 9302. There, seven last revisions also listed 2 s of another switch as `not_arrived`.

**Cause, in 9301.** The farm dropped that edge for a moment, and doubted a birth that the edge had itself replaced with a later one.

**Fix.** Such a birth is no orphan (`TestABirthThatItsOwnProcessHasReplacedIsNoOrphan`).

**Open.** The two of seed 9302 have not been diagnosed, or run again since that fix.
