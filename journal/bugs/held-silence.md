# held-silence: silences ring for gateways that the farm holds back

**Found by** the runs for [brink-1](brink-1.md), with each edge at a quarter of a core for three minutes.

**How it showed.** 133 provisional silences were raised for gateways that had samples to send, against 163 before that fix. The runs ended before they showed whether those are withdrawn.

**Open.** There is no test. Time in which an edge takes nothing from a gateway should not count as listening.

By the code, a gateway goes unheard in three ways: its connections wait at the door, its line writes get 503 at the gate, or its entries lie in the queues between edges. Line writes no longer wait at the door.
A silence goes only by the logs and the ledger, and an edge does not know the turbines of a connection that it has not read. So a fix needs the ledger to record when an edge kept anybody out, as it does when the farm was deaf. That was not built.
