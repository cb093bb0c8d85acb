# seed-63000023: a blackout joined the faults of a rule that also tests silence

**Found by** the simulation. Earlier releases have it too.

**It showed** under `critical if above 70 | warn if silent for 60s`, in the backlog of a blackout of 150 s. From 60 s into it no episode ended, so each sensor's later faults raised no alert.

**Cause.** A time in which the farm was deaf raised no silence, but it still counted as one against the end of an episode, which wanted its key to have been heard.
[away-silence](away-silence.md) had an exception for one case alone: an episode that began after a span that absent edges may have heard.

**Fix.** Every span in which the farm was deaf counts as heard, for an episode whose last alert is not a silence. That replaces the exception.
Both waits are always followed, and the episode only chooses between them, so a task that is resumed finds the same end.

**Not changed.** While a listening farm hears nothing, the silence is true and its episode goes on. Faults in that gateway's backlog ring only if they are more severe than the episode.

**Tests.** `TestABlackoutJoinsNoFaultsOfARuleThatAlsoTestsSilence`, `TestDeafnessJoinsNoFaultsOfABacklog`.
