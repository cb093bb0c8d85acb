# left-301: A skipped check could hide a standing alert's `value_mismatch`

**Found by** an independent test of what earlier fixes had left.

**Open.** No fix is in force.
