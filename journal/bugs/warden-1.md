# warden-1: a revoked admin's open request made a new admin's token

**Found by** an independent test of headquarters' guards and outputs.

**How it showed.** The headers of `POST /tokens` were sent, the token was revoked, and the body came 20 s later. Headquarters made the token. An attachment could wait for 15 minutes.

**Cause.** Only an edge checked the account again as it committed. Of long answers only the feed was checked again, and not while it restated the alerts.

**Fix.** Every batch that a request stores at headquarters is checked first, and carries the conditions that the configuration's version and the caller's session are as they were for that check. If those fail, it is checked again.
So no change follows a revocation in the archive's order, whichever machine took that. The account is also checked once a body has come, and before each part of an import of trends, which bypasses the archive.
Every read is checked again each second, in one place, which replaces the feed's own check.

**Tests.** `TestNoChangeFollowsTheEndOfItsMakersAccess`, `TestARevocationBreaksADownloadOff`.

**Cost.** A change that meets an edit of the configuration is proposed twice. A download now breaks off, as a feed does, at a machine that falls behind its group.

**Not chosen.** A barrier and then a check, as at an edge. It costs a round trip for each batch, and leaves a gap before the commit.
