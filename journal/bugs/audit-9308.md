# audit-9308: a Modbus answer has no sample near its time

**Found by** the audit, in one run of seed 9308, on an overloaded computer. The audit itself stalled for 1.1 s.

**How it showed.** Three partial records had no sample in 0.4 s in which an edge had taken an answer.

**Open.** It has not been diagnosed. A sample is dated by its request, so a slow answer may explain it with nothing lost.
