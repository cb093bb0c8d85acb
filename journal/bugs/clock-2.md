# clock-2: on a fast clock, a short delay swaps two changes

**Found by** independent tests of recorded requests, and of the connectors.

**How it showed.** A door opened and shut on a clock that was 3 or 5 s fast. The opening was delayed by about that much, lost its offset, and landed after the shutting. The alert never ended.

**Cause.** One timely change counted as a clock put right, and dating again mended a reversal only if it was over 2 s.

**Fix.** A change keeps its offset while its gateway's periodic samples, in that message or the last 2 s, are still that fast. Any reversal of two changes is mended.

**Not chosen:** keeping the offset whenever the ledger has it for some periodic sensor. A rebooted gateway reports its values before its first periodic samples, and those would all be misdated.

**Two worlds.** A lone change that is delayed by the error is the same input as one of a clock put right. It keeps its stamp, and is `estimated` if the error was under a minute.

**Tests.** `TestADelayedChangeKeepsItsGatewaysOffset`, `TestNoOffsetLeavesTwoChangesReversed` and `TestATimeThatTheInputCannotSettleIsMarked`.
