# seed-93000743: Samples near a clock's step are misdated, or their two runs aren't declared

**Found by** an independent test of the engine and its checks.

**How it showed.** A clock steps back 12 s in an outage, and the backlog comes in no order. Three partial first records have about a second of two runs of one sensor, and don't declare that.

**That was the check's mistake.** A trace showed one sample for each of those times. A few had changed places with the samples that had their stamps on the step's other side, and all of those were `unverified`.
The same messages in the other order give the same input, and there the record is whole and right ([clock-8](clock-8.md)). The check took a sample within 0.3 s of a later one for a second run, so one long exchange passed, and two short ones did not.
It now passes a span only if the record has one sample for each time, and marks each exchanged one (`hasOnlyExchanges`).

**A real fault,** in another order of the seed's goroutines: three kinds kept no offset, and stayed 12 s early for good, as `unverified`. The gateway had been on time for only 3 s between a reboot and the outage.
A look that began before the reboot took that for no first run, and undid the right answer of an earlier one.

**Fix.** A chain that has come on time counts as a first run, as a live one does. Its lag doesn't bound the offset of what follows a weak link (`edge/dating/live.go`).

**Tests.** `TestASecondRunCountsIfTheFirstCameOnTimeOnlyBriefly` and `TestARecordCallsTimesThatWereStampedTwiceUnverifiedInBothWorlds`.
