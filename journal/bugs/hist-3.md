# hist-3: a change in a fast clock's backlog loses its offset

**Found by** an independent check of clients' records. A door's opening was dated 10 s late, a rule that it gated missed its alert, and the record was complete.

**Cause.** Periodic samples spoke for a change only while they were well ahead of their arrival. In a backlog they are as late as the change.

**Fix.** They also do while their times run on with no jump, since a clock that is put right goes back. The mend of [hist-2](hist-2.md) covers a backlog that goes to another edge.

**Test.** `TestAChangeInABacklogKeepsItsGatewaysOffset`.
