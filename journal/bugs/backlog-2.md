# backlog-2: a busy farm collapsed from a few turbines' backlog, and blamed its gateways

**Found by** a run of three edges at 70% of their cores, once.

**It showed** as a lost leader, an edge that grew from 2 to 13 GiB, and no recovery in eight minutes. Partial records said `source_silent`. One listed samples that the farm had, and one lacked its triggering sample.

Eight runs of 0.3.0 on edges of one core did not repeat the collapse. They did show the false blame, a farm that stayed behind once an edge was killed, and `alerting: yes` throughout.
Health also blamed a gateway for up to 90 s after it had caught up.

**Causes** that were found, of which any may have been that one: nothing bounded all connections' backlogs together, nor the live samples that waited for a holder; reviews stood still while late spans kept coming;
and the farm took what it had not read for its sources' silence.

**Fix.** See [backlogs](../backlogs.md).

**Left.** A record that was written during the outage says `source_silent`, open, until its next revision. A dead gateway gives the same input, and the words of an open gap allow for both, so it is no known issue.

**Test.** `TestBeyondItsCapacityAnEdgeWorksOnAtThatAndSaysSo` in `internal/edge/ingest`, `backlog_test.go` in its `mqtt` and `influx`, and `unread_test.go` in `internal/edge/source`.
