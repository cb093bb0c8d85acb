# late-write: one late write into a silent group gives two alerts for one episode

**Found** while a test of line protocol was being replaced. Release 0.2.0 has it too.

**Cause.** The write's last 2 s were ahead of the frontier, and raised an alert there. A review raised the true one, at its start. The first was withdrawn only when the silence before the write had been given up, a minute later.

**Fix.** An alert that lies in an earlier one's episode waits only for holes from that one's causes on (`edge/flow/repeats.go`). Earlier input can only make the episode begin sooner.

**Two worlds.** Where the hole is among those causes, as under a rolling mean, either alert may yet prove the true one. Both are then provisional until it is filled or given up. `TestTwoAlertsThatMayBeOneEpisodeAreProvisionalUntilThatIsKnown` plays both.

**Tests.** `TestOneLateWriteIntoASilenceLeavesOneAlertAtOnce`, and `TestAnAlertIsNotTakenForARepeatOfOneThatAHoleMayOverturn`.
