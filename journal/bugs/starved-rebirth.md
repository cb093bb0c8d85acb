# starved-rebirth: a Sparkplug switch has a needless gap while its edge is starved

**Found by** the audit, in seeds 9301 and 9302, on three shared cores.

**How it showed.** An edge ran for 300 ms of each second. Records listed a Sparkplug switch as unknown for under 1 ms in 9301, and for 31 ms in 9302. There, seven last revisions also listed 2 s of another switch as `not_arrived`.

**Cause, in 9301.** The farm dropped that edge for a moment, and doubted a birth that the edge had itself replaced with a later one.

**Fix.** Such a birth is no orphan (`TestABirthThatItsOwnProcessHasReplacedIsNoOrphan`).

**Cause of the gaps of seconds.** The farm doubts the births of an edge that it drops. If the connection outlasted that, the doubt stayed until the next birth, though `seq` showed that nothing was lost.
One freeze of 4 s did the same, and holds on the switch missed their alerts.

**Fix.** That next birth voids the doubts about its device's last, if it has the same `bdSeq` and no number was skipped (`mqtt/moved.go`). So it also closes the moment between a node's birth and its devices'.
Behind a bridge, the node must have sent something since the doubt, as in [cable-7](cable-7.md).
At first it voided only doubts that it found in the logs, and three of six audits still had gaps: a starved edge can't read those in time. With no bridge, it now voids any from 5 s before the edge saw that it was dropped.

**Tests.** `TestASwitchIsKnownThroughAnAbsenceThatItsConnectionOutlasts`, `TestABirthVoidsADoubtThatItsEdgeHasNotSeen`.

**Cost.** One look in the logs for each device with switches, when its edge returns.
