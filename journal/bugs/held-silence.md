# held-silence: silences ring for gateways that the farm holds back

**Found by** the runs for [brink-1](brink-1.md), with each edge at a quarter of a core for three minutes.

**How it showed.** 133 provisional silences were raised for gateways that had samples to send, against 163 before that fix. The runs ended before they showed whether those are withdrawn.

**In the simulation** they are confirmed. A gateway that waits for each answer sends nothing while an overloaded farm owes it one, and `silent` goes by arrivals.

**Open.** Time in which an edge owes a gateway an answer should not count as listening for that gateway. The farm has that only for all of them at once, so it needs a span for each turbine in the ledger, which tasks go by, and the checks must learn it too.

**Test.** `TestKnownAGatewayThatTheFarmHoldsBackIsNotSilent`, an expected failure.
