# Counting copies

Copies used to be inferred: a new disk fetched the lanes that it held that day. Independent tests lost samples that way, because placement says nothing of what a stand-in, an earlier deal or a lone first edge had left on a disk.

| Option | Cost | Why not |
|---|---|---|
| Keep each lane's past holders in the ledger | Grows with every view | Edges place work without the ledger when it has no leader, and a damaged block is in no placement |
| Move old entries whenever lanes move | A whole log, up to 16 GB an edge, for each added turbine | Most of it already has two disks |
| Compare digests of spans | Least traffic | Two logs hold different sets by design, so digests would nearly always differ |
| **Ask by id** (chosen) | About 65 bytes an entry, at 2 MB/s: by calculation, two minutes for a log of 4 million entries | |

The holder pushes, since only it knows what it has. Edges compare their progress by a call each second, and not in the ledger: only a finished census is committed, and only if it is news.

**Pace.** Three logs in memory with 400,000 small entries each, on a shared machine, took 4 to 5.6 s of processor time to count. At the first pace of 4 MB/s that was a quarter of a core on each edge, just after a failover, so asking goes at half that pace.

**Budgets.** Logs fill at different rates, so each drops entries that its partner still has. Copying those back would evict newer ones, for ever. So the receiver says which entries are too old for its budget, and those are left. A log that is short of disk gives no such answer, and the next edge is asked.

**What a count rests on** is the view's epoch and the logs' count of mishaps, such as damage. A pass begins again for a new view, but ends before it does for a mishap, so that a failing disk can't keep the oldest entries from their turn.

**Not covered.** Damage that neither a read nor the scrub has reached counts as a copy. The scrub takes a little over an hour for 16 GB.
