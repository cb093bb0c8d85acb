# hist-4: an edit of a rule's message and an import, with the link down, clear its active alerts

**Found by** an independent check of clients' records. A latched alert was gone for good.

**Cause.** A farm gets only the latest version. It kept episodes if that had the words or the arithmetic of the one that it ran, and the two steps had each changed one.

**Fix.** Headquarters, which sees every step, notes in each version the one that last changed the condition. The farm keeps episodes between versions of one origin.
To keep them for any version since the origin would be wrong after a restore, when a farm may run one that headquarters has lost.

**Cost.** A rule has one more field.

**Tests.** `TestVersionsThatAFarmSkipsEndAnAlertOnlyIfOneWouldHave` and `TestARuleSaysWhichVersionLastChangedItsCondition`.
