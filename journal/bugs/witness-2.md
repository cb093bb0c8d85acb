# witness-2: a parted edge cleared a true alert at headquarters

**Found by** an independent test of the core, on real processes.

**It showed** with a gateway that sends only changes. A door was shut for 4 s, in which an edge was parted from the others. That edge never heard it open again, and told headquarters that the fault had passed.

**Cause.** With no signs of life, a report-on-change value goes on by the clock. That leaves no hole, so the task believed that it had all its input.

**Fix.** Without a leader, the time in which such a group's gateway is not heard counts for tasks as being on edges that are away. Alerting goes on by the last value, and no end is shown.

**Cost.** Without a quorum, an alert on a gateway that sends nothing but changes ends only when the quorum returns.

**Left, by the code.** Headquarters keeps an end that only a parted edge has told it, until the ledger next revises that alert. So if such an end were false and that edge never returned, it would stay. No way to a false one is known, but for an end that falls within 2 s of the gateway's last word.

**Test.** `TestAPartedEdgeEndsNoAlertOnASwitchThatItDoesNotHear`.
