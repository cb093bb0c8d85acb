# jitter: times that vary by 30% of a step make records partial, and hide losses

**Found by** a lead from an independent test of field gateways, and reproduced in a story.

**It showed** as `source_silent` for 153 ms of a 10 Hz sensor that had lost nothing. The same story, with losses, showed the reverse: a sensor's loss of 200 ms was not listed.

**Cause.** The farm tells jitter from loss by the steps before. Headquarters has only summaries, so it took any spacing over 1.5 steps for a loss.
And it excused a pause of up to 2 s beside any spacing under half a step, as samples that were held up. Such jitter makes both in every window.

**Fix.** A piece now notes each short silence of some sensors, and not only those at its ends (`edge/source/sparse.go`). Headquarters excuses no pause that is noted, and takes one of up to 1.75 steps that is not for jitter (`snapshot/assemble/excuse.go`).
Pieces of earlier releases are judged as before. The farm also no longer goes by steps from before an earlier loss, which made a second loss out of jitter.

**Slow sensors.** The farm looked back 4.5 s, which is few of their steps. Of a million samples with an even jitter of 30%, it found a false loss after none at 2, 4 and 10 Hz, 67 at 1 Hz and 576 at 0.5 Hz.
It now looks back 16 steps, up to 3 minutes. Beyond a step of 11 s it has fewer, since every read of the log goes back that far.

An independent test of gateways found the same on real processes, with 30 sensors and 49 gaps. Its script now passes. It also saw gaps where times are too coarse for the rate, as with milliseconds at 750 Hz, which are now a loss only once a sensor is a whole unit behind its pace.

**Tests.** `TestJitterOfThirtyPercentIsNoLoss` and `TestOneSensorsLossAmidJitterIsListed` in the simulation, and `TestALossAmidJitterMakesNoSecondOne`. `TestJitterOfASlowSensorIsNoLoss`, `TestTimesInMillisecondsShowOnlyRealLosses` and `TestRoundedTimesAreNoSilenceUnlessTheFarmNotesOne`.
