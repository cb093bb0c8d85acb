# core-2: a farm's highest rings when one gateway pauses, if an earlier step merged each turbine's sensors

**Found by** an independent test of the core. `group by turbine | rolling mean 2s | group by farm | take highest | alert if below 60` rang, confirmed, 2.9 s into the warmest turbine's pause.

**Cause.** Only the function of a rule's first merge decided whether a member's leaving was doubted.

**Fix.** Any later highest, lowest, peak or spread counts too. Behind a mean, only a whole turbine that goes is a jump. Counting every sensor would have let one flaky probe blind the rule for good.
The reference evaluator and the checker's oracle were changed with it.

**Cost.** For a minute after a turbine leaves, such a rule doesn't fire on that side. Its coverage says so.

That first fix was too wide: see [check-21](check-21.md).

**Test.** "A turbine that leaves is no fall in a farm's highest mean", in the stages' `missing.txt`.
