# regrown-set: a restore grew a set that had since shrunk again

**Found by** an independent test of the latest fixes. A set went from 2 sensors to 4 and back after the backup. After the restore it had 4, so its records were partial.

**Cause.** The fix of [spanner-5](spanner-5.md) went by the farm's kinds, and could not see which were in use. A smaller set has another id.

**First fix.** A farm said which ids it used, and the models moved to those. That failed if a farm that had missed the second import connected first.

**Fix.** A smaller count [keeps the id](../keeping-ids.md), and retires members. A set gets a place for every sensor that any farm has had, and the count of the farm whose sealed configuration is the latest, unless somebody has imported another since.
If that farm had given the set a new id, it keeps the backup's count. While any farm runs 0.5.0, a count still only grows.

**Tests.** `TestGoingBackGrowsNoSetThatHadShrunkAgain`, with farms in either order, and `TestAFarmsLostCountUndoesNoLaterImport`.
