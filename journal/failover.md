# Failover

## The problem

With any one edge dead, paused or cut off, alerts must resume within 2 s, none may be missed or repeated, and snapshots must be complete.

## Options

| For | Option | Verdict |
|---|---|---|
| Samples | The primary numbers entries and forwards them to its standby | Needs epochs on the log and a rule for entries that only the old primary had. Not built |
| | **The gateway's edge sends each part to both holders** | Chosen. The same two copies cross the network. The source decides the content, so the holders need no order between them |
| Tasks | A hot standby that runs every stage too | Twice the CPU, for ever, to save a replay of tens of milliseconds. Not built |
| | Checkpoints of stage state | A second format for every stage, and a snapshot's derived window would need one too. Not built |
| | **Replay from the last committed waiver** | Chosen. A task keeps nothing that it can't rebuild from raw history and the ledger's episodes |
| Channels | Credit-based flow control, with resumable queues | A slow task would hold back the others on its channel, and its queue would need a budget of its own. Not built |
| | **Push once, and fetch what was missed** | Chosen. The same call serves a slow task, a replay, a new standby and the uplink |

An alert's id is a hash of what fired and when. Stages are deterministic, so a replay, or a woken primary, finds the same id, and the ledger's compare-and-set
on the episode drops the repeat. Fencing is then needed only for what is not deterministic: a fenced edge's waivers, seals and unshown events are ignored.

Nobody sends subscriptions. Every edge works out the whole routing from the ledger, and a disagreement only costs a fetch.

A returning edge is first "joining": it gets its future shards' batches and copies their history, and only then takes work. Without that, each restart
would move tasks twice and make them wait for history that the new primary didn't have yet.

## Silence is the hard part

A task across turbines must go on without a dead turbine, and must not go on without a turbine whose edge is failing over: a farm's total power would drop
by a tenth and raise an alert. So only a shard's primary may declare a source silent, only while it is in touch with a settled farm, and it counts ticks,
not time, so that its own pause is not taken for silence. A task never skips a span because it was slow to come.

Likewise nothing is called lost while a live edge has not answered, or while the farm has no quorum. A cut-off edge would otherwise skip data that exists,
and its waiver would later free it.

## What failed

**Joining took a minute.** The first repair asked for each group in turn, and walked all ten edges for each span that nobody had: about 50,000 calls on a farm
that had just started. Edges stayed "joining" for 60 to 70 s. Now an edge sends each peer one list of all that it lacks, and copies what is offered.
A full-size farm is ready 1.4 s after its processes start.

**Evictions fed themselves.** On a machine with a load average of 300, a farm went through 35 views in 80 s, with three or four edges "down" at once and no
acknowledgements for 79 s. Each return started a refill, which added load. No answer was wrong and all 200 alerts were complete, but the picture p99 was 70 s.
Three changes: an edge whose own heartbeats are late gives its peers longer (up to 1.5 s); time spent handling a peer's frame doesn't count against that peer;
and the leader waits 0.7 s more before evicting several edges at once.

journal/simulation.md has the bugs that the seeded simulation found.
