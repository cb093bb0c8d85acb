# Markers that do the work

## The problem

In 0.1.0 the uplink pulled time ranges from whoever held them. Related streams never saw a marker, and neither did any rule without steps.
With every marker discarded, 47 of the simulation's 48 tests passed. With a durable log underneath, that would have become log pulling for good.

## What was chosen

Only source stages hear of a cut. Each sends an opening marker, its window so far, and then live data with a marker behind each stretch, down a channel to a recorder.
The recorder keeps what comes between markers, and can import neither the log nor the ledger's state. The uplink takes pieces from recorders alone.
A step seals when a closing marker has come on each channel that it descends from, and a marker carries all that it needs for that.

## The manifest

HQ has to hold what it stored against what the markers said. The trouble is that pieces are cut by the link's scheduler, and markers by the data.

| Option | Why not, or why |
|---|---|
| One digest for each window, in its closing marker | Windows overlap and share pieces, so HQ would decode each again at the end, on the critical path. A storm has 6,000 windows |
| Make the source stage cut the pieces | A light picture that overlaps a heavy one needs part of a piece that is still waiting, so the span is marked twice |
| The recorder checks a marker's digest, and makes a new one for each piece | Only hop by hop. A fault in the recorder's own joining would be blessed |
| A digest that adds up | **Chosen.** It is a sum of one hash for each sample. A piece's digest is its markers' digests, less that of the samples which stay behind. So it never comes from the piece's own samples, for any span |

HQ decodes each piece once anyway, to summarise it, so the check is one more pass of about a nanosecond a sample.

## Is the recorder an outbox?

| Option | Why not, or why |
|---|---|
| The recorder writes pieces to its own files, on two edges | A third and fourth copy of samples that two logs already have, with a second budget, a second repair and a second set of disk faults |
| It writes to one disk, and the logs are the backup | After a restart everything is marked again anyway, so the files help only while nothing fails |
| It is in memory, and the logs keep what cuts want | **Chosen.** A failover needs markers to be sent again in any case. A backlog that has waited over 3 minutes uses the same path when the link reaches it |

The cost of the last is that a long backlog is marked twice: once when its alert fires, and once when it is sent. Even then no sample gets into a piece except between two markers.

## Markers behind every stretch

A live window could have only two markers. But pieces leave while it is still happening, at 8 s and 1.5 s before its end, and each needs a digest.
Telling source stages of the scheduler's stops would tie the two together. A marker behind each 100 ms stretch is a function call on one machine, and only for groups in a cut.
