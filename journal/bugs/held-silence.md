# held-silence: silences ring for gateways that the farm holds back

**Found by** the runs for [brink-1](brink-1.md), with each edge at a quarter of a core for three minutes.

**How it showed.** 133 provisional silences were raised for gateways that had samples to send, against 163 before that fix. The runs ended before they showed whether those are withdrawn.

**Open.** Not traced, and there is no test. Time in which an edge takes nothing from a gateway should not count as listening.
