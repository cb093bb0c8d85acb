# left-614: After an outage on a slow link, an active critical alert waits behind thousands of older ones

**Found by** an independent test of what earlier fixes had left.

**Cause.** A rule's waiting alerts had one rank on the link, and went in order of time. On 20 kbit/s, the newest of 3,200 came last.

**Fix.** Of over 100 alerts, the active ones go first, by falling severity, and their rank counts none that follow them.

**Test.** `TestAnActiveAlertOvertakesABacklogOfItsOwnRule`.
