# tally-3: with a gateway that misses some readings, a storm keeps the farm busy for 15 minutes

**Found by** an independent test of the core. One reading in 40 was missing on 90 turbines. After one storm the edges used ten times their usual processor time, and alerts and records were late.

**Cause.** Each of some 32,000 missing readings was an open gap, and was pulled again by itself, at first every second.

**Fix.** A reading that does come is listed as late, and pulled for that. So short silences between samples now share 50 pulls a second. Those that get none are pulled once more, to close them.

Joining near gaps in one pull was passed over, since the samples between them would cross again.

**Cost.** Among hundreds, such a gap stays `open` for up to 17 minutes, from 15.

**Test.** `TestTenTimesTheMissedReadingsArePulledNoMoreOften`.
