# The snapshot algorithm

## The problem

An alert fires at the end of a one-way graph, about a moment that has already passed. Most of what it must save (vibration, pitch, power) is not
upstream or downstream of it at all. Three things then go wrong at scale: 6,000 detectors fire at once; a stage is 45 s behind while memory keeps 40 s;
and one alert needs 20,000 streams from 60 machines, some of them dead.

## Options

None of the losers was built. The numbers are arithmetic.

| Option | Why not |
|---|---|
| Chandy-Lamport as published | It needs a strongly connected graph: a marker from the detector reaches no source. It records the state when the marker arrives, not at the alert's time. One silent machine stops it ending. A storm is 6,000 markers on each channel |
| Spezialetti-Kearns merging | It merges storms, but which run an alert ends in is known only afterwards, and an id must never change |
| Aligned barriers, as in Flink | An input waits for the others. A 45 s stall would then delay alerts by 45 s, where 1 s is allowed |
| A timestamp cut, pulled from each machine's log | Simple, and never blocks. But nothing shows that a stage had consumed all its input, so "complete" would be a guess for derived streams |
| **A time names the cut, sources turn it into markers, stages seal** | Chosen |

## What was chosen

The ledger commits the alert and makes a cut: a list of (turbines, kinds, span). Sources record those spans at once. When a source's data passes the alert's
time, and again 30 s later, it sends a marker behind that data. A stage that has the marker on all its inputs seals its window with a checksum. It never holds an input back.

Four choices made it small.

**Time is the only position.** Each batch covers a span and each sensor's times rise, so a time names a place in every stream. Resuming a gateway, filling
a standby, replaying a task, capturing a window and knowing what headquarters lacks are then one operation: subtract one set of spans from another.
The first sketch had a log sequence number for each shard, with epochs to say whose numbering counted after a failover. All of that went away.
So a marker carries a time and not 1,000 sequence numbers. Sequence numbers still travel with the samples, and headquarters checks them.

**The graph has two levels.** A task is all the stages of one rule for one turbine (or for the farm), and it reads raw shards directly. No derived stream
crosses between machines, so there is nothing derived to replicate or resend. The price is that a rule across turbines brings raw samples to one edge:
at worst 216,000 a second (bolt loads), against stages that take over 100 million.

**Derived samples don't cross the link.** A seal is 8 bytes. Headquarters recomputes the stage from the causes that it holds, and compares. That makes
"no missing cause" true by construction: a derived sample exists in a snapshot only because it was just computed from that snapshot.

**Merging is by time alone, in the ledger.** The id is given in the commit that records the alert, so it can't change. The cut grows, and windows of the same
streams are joined only if that delays no picture by more than 50 ms (400 ms for a heavy one). A storm's 12,060 parts become about 180.

## Wrong guesses

- "A rolling mean of 10 s needs 10 s of causes." A report-on-change input needs the value in force before that, so every step reaches 3.1 s further.
- "An alert's scope can be worked out for each alert." For a whole-farm storm that is 6,030 alerts times 5,130 groups. Both the farm and headquarters
  work on blocks of turbines and kinds, and expand each distinct block once.
- The first merge rule let an alert that came a minute late join its old snapshot, which might already be complete. Closing it 25 s after its first member then split storms: see [simulation.md](simulation.md#false-reasons-and-split-storms).
