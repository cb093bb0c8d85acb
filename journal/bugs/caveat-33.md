# caveat-33: `wipe` always needs `--lose-data`, so that guards nothing

**Found by** an independent test of the manual's stated limits.

**Open.** No fix is in force.
