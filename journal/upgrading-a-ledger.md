# Upgrading a farm's ledger

## The problem

Release 0.2.0 replaces the state that a farm's ledger replicates. A folder of 0.1.0 has a snapshot and a log of that release's commands.
Snapshot ids are in no command: they come out of applying the log. They have been shown, so they must not change.
Edges also stop at different points of the log, with different snapshots, and some entries may not be committed yet.

## Options

| Option | Verdict |
|---|---|
| Have 0.1.0 write a final snapshot | It has no such command, and a dead edge couldn't run it |
| Rewrite each edge's log at its start | An edge can't know which of its entries will stand, so edges could differ |
| Translate old commands into new ones | Whether an event raised an alert depended on episodes and waivers, which are gone |
| Begin an empty ledger, and get alerts back from HQ | Loses what was unsent |
| **Replay with 0.1.0's logic, and convert at the first new entry** | Chosen. It keeps 930 lines of old code |

## What makes it safe

The conversion reads only what an old snapshot holds, never a command's time or index. So an edge that replays an entry agrees with one that had it in a snapshot.
I checked the trimmed replay against 0.1.0 itself, on 30 of its simulation's seeds: 59,157 entries in 722 stretches gave the same states, before and after converting.
Those had no last values, which a stored farm on line protocol covers.

The first plan marked new entries with a field. But CBOR skips unknown fields, so an edge left on 0.1.0 would have applied them its own way,
saved that state, and brought it along when it was upgraded. A first byte that it refuses stops it instead.

A task starts where its waiver had come to. The samples from before are mostly gone, and judging those times again could only withdraw true alerts.
For a like reason, what 0.1.0 had sealed is never sealed again.

The last 40 s before the stop were only in 0.1.0's memory. No upgrade can bring them back, so the changelog says to stop when no window is open.
