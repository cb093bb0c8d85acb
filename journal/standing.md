# Where the manual says more than the promises

The manual describes three things that the twelve promises, in their strictest reading, don't mention. Each was checked against them, by reading. None breaks one.

**An alert is provisional for 10 to 15 s after a possible clock step.** It is shown, and its snapshot is taken, on time, so promise 7 holds. Promise 8 says when an alert must be provisional, and that it is later decided. It sets no time for that.
To confirm sooner would break it, since the samples may yet move.

**An alert that was raised without some lost input is judged like any other.** The new run has all that the old one had, or the alert is taken as given (`hasAllThatRaised`). So the two can differ only by new samples.
Those lie in a span that `without` names, or are ones whose absence nothing could have shown. Promise 8 allows a withdrawal for both, and to keep the alert would be to invent one ([peer-7](bugs/peer-7.md)).

**With no quorum, a silence waits for up to 3 minutes.** Promise 7 limits what is added by a machine that the alert doesn't depend on. This alert depends on the edges that are away: a gateway that is sending to one of them looks the same as one that has stopped.
The wait applies only where that can be so. It costs time and no right answer, and leaves 2 minutes for the record that promise 3 wants (`TestSilenceThatBeginsWithThePartingHasItsRecordInTime`).
