# seed-71850548: a true alert is withdrawn when two wrong clocks shut its gate

**Found by** a sweep of the simulation. It fails alike on `42d2542b`.

**It showed** in a rule with `only while`. The temperature rose at 24.2 s, and the switch shut the gate at 29.5 s. The alert was confirmed, and withdrawn when the switch's change came.

**Cause.** The temperature's clock was 1.5 s fast, which is left alone. The switch's was 5 s slow, on a gateway with no periodic samples, which looks just like a delay.
So the farm has the change at 24.5 s and the rise at 25.7 s. Both times are as docs/gateways.md says, and by those the rule raises nothing.
But the withdrawn alert has no `timing`, and its reason doesn't say that the change which decided it is `unverified`.

**Fix.** A change that comes late from a source with no signs of life is reported to the ledger. Each rule that reads other samples beside it lists the span from its time to its arrival as `ambiguous`, as for [caveat-10](caveat-10.md).

**Not chosen.** Keeping the alert. If the change was only delayed, the alert is false, and the samples kept don't give it.

**Test.** `TestASwitchsLateChangeIsAmbiguousInTheRuleThatItGates`. The seed's check looked for misdated changes only up to an alert's true time. It now also looks up to the time that its sample was given, but only if the rule lists that.

**Cost.** A lone switch's backlog marks its gated rules too.
