# story-2: a standby of a moment vouches for an old report-on-change value

**Found by** a full run of the tests, in `TestStandInRecordsNoOldValue/with_periodic_sensors`.

**It showed** once: a partial record restated a switch as 1, 90 s after it had gone to 0. In the story below, a record was even complete with that value, and an alert that the switch gates was confirmed.

**Causes.** There were two.

1. A standby that becomes primary needs no other edge for what came while it stood by. For a report-on-change group, it took 25 s of standing by to prove that it had been given a carry.
   If both holders die and the ledger drops them one after the other, the third edge is the standby for an instant, and no carry ever comes. From 25 s later, it went by whatever old value its log had.
2. While both holders are away, a feed goes on by the last values that it has, so that alerting does. Its stretches had no hole. An alert was provisional only if a review, whose pauses double, had lately read a hole into its look-back.

**Fix.** A standby vouches for a span only if the carry on which that rests was made while it stood by. A feed marks each stretch as out of reach while any value in it is from before the holders left.

**Cost.** Such an alert is provisional, and stays active, until a holder returns or the sensor reports.

**What failed.** The first story passed in 320 interrupted orders: it needs the ledger to drop the two edges in two steps, which is rare when they die in one instant. The cause came from reading why only spans after 120 s were wrong.
The simulation's check let the complete record pass, as one that a late sample might have revised.

**Test.** `TestStandbyOfAMomentVouchesForNoOldValue`, which failed without either fix.
