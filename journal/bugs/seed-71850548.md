# seed-71850548: a true alert is withdrawn when two wrong clocks shut its gate

**Found by** a sweep of the simulation. It fails alike on `42d2542b`.

**It showed** in a rule with `only while`. The temperature rose at 24.2 s, and the switch shut the gate at 29.5 s. The alert was confirmed, and withdrawn when the switch's change came.

**Cause.** The temperature's clock was 1.5 s fast, which is left alone. The switch's was 5 s slow, on a gateway with no periodic samples, which looks just like a delay.
So the farm has the change at 24.5 s and the rise at 25.7 s. Both times are as docs/gateways.md says, and by those the rule raises nothing.
But the withdrawn alert has no `timing`, and its reason doesn't say that the change which decided it is `unverified`.

**Fix.** A change that comes late from a source with no signs of life is reported to the ledger. Each rule that reads other samples beside it lists the span from its time to its arrival as `ambiguous`, as for [caveat-10](caveat-10.md).

**Not chosen.** Keeping the alert. If the change was only delayed, the alert is false, and the samples kept don't give it.

**No fix is possible** for the missed alert. A change is stamped 28 s, and comes at 33 s, from a gateway that sends nothing else. If its clock is 5 s slow, a fault at 30 s had an open gate, and its alert is true.
If the gateway held it for 5 s, the gate was shut, and that alert is invented. No later input tells the two apart. The coverage says what is true in both.

**Tests.** `TestASwitchsLateChangeIsAmbiguousInTheRuleThatItGates` plays both worlds. `TestKnownASlowGateHidesNoAlert` and the seed are expected failures.
The simulation for a while passed a missed alert if its rule listed that time. That was looser than before, and is gone.

**Cost.** A lone switch's backlog marks its gated rules too.
