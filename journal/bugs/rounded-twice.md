# rounded-twice: a twin's rounded samples counted twice after a step back

**Found by** seed 87500103, with `-draw line,mqtt,sparkplug,clocks`, in three orders of nine. It is what was left of [rounded-slow](rounded-slow.md).

**It showed** as 14 doubled samples in the second after a step back of an hour, or in the gateway's very first second.

**Cause.** Dating was suspected, and had no part in it. A leg whose name the farm has not seen may be another that goes on after a restart, so its first times were never counted, and followed all that those had.
After a step back, every time is before a leg's first. Its copies were then found only if one message began as the other leg's samples ended.

**Fix.** Such a leg is counted like any other if it is the first in its second, or says again two values or more of another's, as far as both go (`mayBeSequel`). Samples that make just a whole second together are all kept.

**Not chosen.** To end a name's newness with its first periodic sample. A backlog that comes newest first ends in the second that the old name began.

Four more were found by reading, or by their tests:

| What it was | Cause | Fix |
|---|---|---|
| At 1 kHz, 1,481 samples were kept of 1,336 | The count gave up beyond 1,024 samples, and a feed forgot the repeats that it needs | Both bounds follow the rate |
| The rest of a second left no hole after a steady value | Only different values showed that a time is shared | Half a second's repeats show it too |
| A rule's start was listed as `predated` | A lagging leg's copies are logged for the count, and passed for late samples | An entry with only those is not late |
| In seed 87500100, a birth's sample stood before the others of its time | Those times were shared, but no whole seconds | Three values of one time in a message show that too (`birthsOutOfTurn`) |

Sweeps found four more. Printing the log's entries beside the samples taken showed each cause:

| Seed | What it was | Cause | Fix |
|---|---|---|---|
| 87837000 | Nine samples twice, after a disk filled | Two primaries logged one entry, and one had kept its arrival in order. With one id, the two passed for one message | A message is an id and an arrival (`cameWith`) |
| 87637102 | One twice, after an edge was killed | A leg resent out of turn, and cut otherwise, so its count was too high | It goes by a leg that has just the whole second (`isMuddled`) |
| 87500012 | One twice, after a step back | The second run had the first one's value there. One leg sent that alone, so only the other's was moved | It goes with its copy (`keepWithCopies`) |
| 87500100 | One twice, after a step back | Both legs' entries had one arrival, so one's second run led on to the other's first | Dating sets them 1 ns apart (`stamped.unpack`) |

Seed 87637102 then fails at a later second. Both legs resend its first sample at its end, within one message. That is the input of eleven samples with a value's return, so both are kept: the limit of [rounded-slow](rounded-slow.md).

See also [twin-old-copy](twin-old-copy.md) and [rounded-overtaken](rounded-overtaken.md).

**Tests.** `TestAnEntryWithTwoArrivalsCountsOnce`, `TestALegThatResendsOutOfTurnGoesByOneWithJustTheWholeSecond`,
`TestALoneRoundedSampleOfASecondRunGoesWithItsCopy`, `TestTwoLegsOfOneInstantAreDatedAsTwoMessages`,
`TestTheRateTellsCopiesFromReturnsInARoundedTime`, `TestTheFastestSensorsRoundedSamplesAreCounted`, `TestTheRestOfARoundedSecondIsGivenOrLiesInAHole`, `TestABirthKeepsItsPlaceAmongSamplesOfAnyOneTime` and `TestALaggingLegOfRoundedTimesPredatesNothingAndDelaysNoSilence`.
