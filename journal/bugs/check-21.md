# check-21: the first fix of core-2 blinded rules with two merges

**Found by** an independent test of that fix. After any turbine's gate shut, `take average | group by farm | take highest | alert if outside 10 to 95` missed 120 °C for a minute.
The same test found that a spread of highests still rang for one quiet sensor (check-25), and that a group with one dead sensor was still blind after its gate had closed (check-24).

**Cause.** A doubt had a size and no side, so one with no bound held back both limits. The reference and the oracle had been given the same logic, and agreed.
For check-24, a member that had been missing all along was waited for with those that the gate had taken.

**Fix.** `Condition.Drift` follows a member's leaving through the merges, for a sensor and for a whole turbine, and says which way the value can move. A limit waits only on that side.

**Tests.** The last four scripts of the stages' `missing.txt`, which give their expected alerts in words of their own.
