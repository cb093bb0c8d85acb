# seed-87566049: twins with rounded times still give wrong answers

**Found by** the release's sweep of new seeds, at f0fe4587. All are of gateways that send to two edges, and round their times.

| Seed | How it shows | On 72f570da |
|---|---|---|
| 87566049 | Just after its gateway's reboot, a gated rule's alert stands at 54 s, where the samples kept give 55 s. No edge has a fault | Fails |
| 87566070 | A sample counts twice in a record | Fails |
| 87816076 | One time's samples are in the wrong order, before a blackout | Fails |
| 87566037 | A slow clock's sample is kept twice, as an edge is killed | Not known |
| 87566047 | A record lists as missing a sample that it has, at a step back of 0.5 s | Not known |
| 87816036 | `without` names 6 s that the farm has | Not known |

**Open.** None was traced, so they may have several causes, and some may lie within [rounded-slow](rounded-slow.md). The first two are expected failures.
