# shown-2: a snapshot shows as collecting while its farm has no quorum

**Found by** a browser test that failed now and then.

**Cause.** The status named a lost quorum only if the link was down too. A leader that is left alone can keep its link.

**Fix.** With the link up, it counts the farm's live edges.

**Test.** "a leader that is left without its quorum is not taken for a broken link alone", which now plays both.

**Cost.** None.
