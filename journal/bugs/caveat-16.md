# caveat-16: an expired key that was replaced twice renewed

**Found by** an independent test of the manual's stated limits.

**How it showed.** A copy of an edge's credentials, 400 days old, got a new certificate, and headquarters took it for the farm.

**Cause.** The registrar kept nothing of renewals, and takes expired certificates so that a long outage locks nobody out.

**Fix.** A certificate counts its renewals. Headquarters stores the highest count that has asked for one, and refuses a lower one.

**Test.** `TestAKeyThatHasBeenReplacedDoesNotRenew`.

**Cost.** An edge's renewal needs a quorum at headquarters. A disk image from before the last but one renewal must join again before its certificate ends.

**Not chosen.** Going by the certificates' dates, since one may be signed under a wrong clock. Keeping the count with the accounts, which would cross every link at each renewal. Refusing a key as soon as its successor is signed: the answer may be lost.
