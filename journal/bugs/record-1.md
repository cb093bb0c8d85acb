# record-1: a late sensor's backlog erased saved samples

**Found by** an independent test of storage.

**It showed** when one of a kind's two sensors came after the log had dropped that time. Revision 2 had 351 of the other's 601 samples and 250 of its own, and blamed the source.

**Cause.** A higher edition replaced a span whole. The farm said nothing of a loss that was of only some sensors. And it took the backlog for one that only filled a hole, so it didn't send what headquarters had as filled.

**Fix.** Before headquarters stores a piece, it adds the real samples that it has of that span and that the piece lacks. Only a note that samples were re-dated lets any go. So the rule doesn't depend on the farm knowing of its loss. A loss of some sensors crosses as a note, and gives their reason. A field entry near a loss counts as replacing. Each piece of a later edition costs a look at the index, and a decoding if it overlaps.

**Not taken.** Choosing pieces for each sensor when reading would change every saved sheet's meaning. Refusing the whole piece would leave the record partial with all its samples at hand.

Farms of 0.2.0 didn't note re-dating, so their editions replaced whole spans. Headquarters now takes no pieces from them.

**Tests.** `TestALaterEditionKeepsWhatTheFarmHasLost`, `TestALossOfSomeSensorsIsNotCalledSilence` and `TestAnEditionWithFewerSamplesTakesNoneAway`. The simulation holds every revision against the one before.
