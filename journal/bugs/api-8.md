# api-8: a cut-off edge says 404 for what it has not heard of

**Found by** an independent test of what leaves the system. Commands stopped at the cut-off edge with "no rule 2 is in force".

**Cause.** Only alerts and snapshots turned 404 into 503.

**Fix.** The one place that writes refusals does so for all.

**Test.** `TestAMachineThatIsBehindSaysOfNothingThatItIsNotThere`. Its first version passed without the fix, since it asked headquarters, which refuses everything when behind.
