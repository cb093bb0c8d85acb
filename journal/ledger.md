# The ledger: Raft that survives forgetful disks

## The problem

Raft assumes that a member never forgets. Here disks are swapped by a technician who then starts the
machine under its old name and settings. If it votes, it can help a lagging member to erase a command
that was acknowledged (`TestForgetfulMemberHasNoVote`). And alerts wait for commits, so one slow disk
must not hold up the rest.

## Decisions

Only the chosen options were built; the others were ruled out by argument.

- **Identity belongs to the log.** A name maps to a random id kept in the log. No log, no id, no vote.
- **Old disks are caught by witnesses.** Every frame carries the count of its sender's fsyncs, and
  receivers store the highest. A member that starts below that is told so. Waiting for all members
  at each start would be airtight, but a farm with one dead edge could never restart. So it waits a second.
- **Founding needs every founder.** With a majority, two emptied machines of three would found an
  empty group while the one good disk was out of reach.
- **A pair can heal.** Two voters can't commit the removal of one. Once the other's name is back under a new id,
  the survivor answers for the old id. That is safe only for two, where each has every entry.
- **Memory first, disk after.** Entries count as stored for applying at once; only votes and
  acknowledgements wait for the fsync. In virtual time a member whose disk hangs still commits in under 10 ms.
- **At most once, without a table of commands.** Attempts are numbered, and lower numbers than the last applied
  are ignored. An empty probe then proves that an attempt is dead, and it can be sent again.
- **One log file, rewritten at each snapshot.** The same path recovers from a failed fsync, after which a
  file's content is unknown. Each frame says how much was durable before it, which tells damage from a torn tail.

## Measured

All members in one process, over loopback TLS and ext4, on a 32-core AMD EPYC that other work kept at a load
of 100 to 150. `go test ./internal/ledger -run xx -bench .`

| | |
|---|---|
| Commit from a follower, 1 / 3 / 10 members, p50 (p99), 1,000 each | 0.4 (1.5) / 1.4 (3.2) / 1.9 (5.6) ms |
| Leader of ten stops, to the next commit; 10 runs | median 498 ms, worst 554 ms |
| Idle, mean over ten members | 0.43% of a core; the goal of 0.3% is missed |

Idle use was 0.54 to 0.59% while links were reviewed on every tick and card. Doing that twice a second gave the figure above.

## What the fault tests found

| Found by | Bug | Fix |
|---|---|---|
| 10 of the first 400 seeds | The commit index was not fsynced, as Raft allows. After a blackout a new voter thought itself a learner and never stood, and the group stayed without a leader | Fsync it after each change of members |
| 2 of 240 seeds, once removals were among the faults | An old log that listed one voter waited for nobody, led alone, and applied different commands | A lone voter waits at a restart |
| `TestOldLogFromBeforeTheGroupGrew` | The first wait, 500 ms, was too short: followers notice a dead connection only at their next card | 1.5 s |

After these, seeds 10,000 to 12,999 passed. Planted faults show that the quick set can fail: no fsync,
no witnesses and no numbering were each caught.
