# office-2: a revoked token read and made changes at an edge with a full disk

**Found by** an independent test of the API, access and webhooks.

**It showed** with the link up. The edge gave live values, and a shelf that it answered with 503 was made. It takes a few hundred entries to show, since the leader sends that many unacknowledged.

**Cause.** The edge's copy of the accounts stood still, and nothing checked the account again.

**Fix.** A change first passes a barrier, and its account is then checked again. An edge that can't show that it is current compares a sum of its accounts and sessions with the others'. If one that is further on differs, it refuses everybody until it has got that far. A retired edge refuses too.

**Test.** `TestARevokedTokenChangesNothingAtAnEdgeThatIsBehind` and `TestAnEdgeWithAFullDiskAnswersNoRevokedToken`, in the simulation.

**Not chosen.** Refusing whenever the disk is full would hide the alerts of a farm whose disks are all full.

A first test wanted every request refused after a change of the accounts. That was wrong: in most orders the leader goes on sending to the full edge, which then has the change.

**Cost.** A round trip among the edges for each change by a person.
