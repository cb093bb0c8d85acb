# The archive: pieces through the log, into identical packs

## The problem

A year is about 1 TB of pieces and 5 M alerts. An acknowledgement lets a farm delete its copy, so data
and index must both be on two disks by then, within a few milliseconds. Lost or damaged parts must come back by themselves.

## Decisions

**Pieces go through the ledger.** Replicating them beside it would write each byte once instead of twice, but needs two
rounds of fsync, a second protocol, and a collector for orphans. It was not built. Through the log, one fsync covers
both, and every machine lays out the same packs. Repair, replacement, backup and restore are then one
function: find the bad ranges of a pack, and fetch them from somewhere.

**Packs, not Pebble values.** `experiments/pieces-in-pebble` writes 1 GB of 4 kB pieces for 63,000 groups, one run each,
leaving out the log:

| | Bytes written for each byte | Time | Pebble's size |
|---|---|---|---|
| Packs, places in Pebble | 1.03 | 7.1 s | 3 MB |
| Pebble values | 3.48 | 15.7 s | 1,013 MB |

The size decides it: a machine that is far behind copies the whole index before it answers. Pebble's own value
separation was not tried; its files would differ between machines.

**A Raft snapshot is only a position.** A machine that lacks that much streams the index from a peer, at that position
or later, and skips what it then has. It may have acknowledged those skipped batches, so it copies their packs
before going on. Otherwise they would be on one disk until the background repair reached them.

**The index has no log of its own.** The ledger replays into it. Pebble flushes when it likes, so the file system that it is given
syncs the packs before any table is created.

## Measured

All machines in one process, over loopback TLS and one ext4 disk, on a 32-core AMD EPYC that other work kept at a load of 100 to 190.
A batch is eight 4 kB pieces and a record. `go test ./internal/archive -run xx -bench .`

| | |
|---|---|
| One writer, one machine | p50 1.4 ms, p99 4.5 ms, worst 65 ms |
| One writer, three machines | p50 2.7 ms, p99 9.3 ms, worst 114 ms |
| 100 writers, three machines | 76 MB/s, p50 30 ms, p99 116 ms (39 to 43 MB/s before buffers were sized ahead, under a different load) |
| Replacing a machine with 5 M records of 120 bytes and 400 MB of pieces, one run | Answers after 8.6 s, has everything after 16 s; the slowest write meanwhile took 90 ms |

A terabyte was not tried.

## What the tests found

- After a restore the ledger's indexes start again, so new pieces sorted before old ones. The index now keeps a base.
- With a damaged table, Pebble's statistics job rereads it without a pause. In virtual time that stopped the clock;
  for real it would take a core. Reports of damage now sleep.
- A replacement said that nothing was missing for its first seconds, until the caretaker woke. Found in the
  run above. It now counts before it answers.
- Under the race detector Pebble panics on an empty lower bound that is not nil. The scrub now starts at the first key.

Seeds 1,000 to 2,499 and 10,000 to 11,999 passed. Two planted faults were caught by the quick set: packs not synced before a
flush, and packs deleted during a backup.

## Known limits

- The test disk never fails Pebble's manifest. That has [tests of its own](bugs/K47.md).
- One bad block costs a copy of the whole index.
- If every copy of the index is damaged, each in a different place, [only a backup helps](bugs/K5.md).
