# witness-2: An edge that is parted from the others clears a true critical alert at headquarters

**Found by** an independent test of the core, which checked its record against the promises.

- **Steps.** Three edges, `read door | critical if it is on`, and a gateway that sends only changes. Three doors are open, with confirmed alerts. They shut, one edge is parted from the other two, and 4 s later they open again, well inside the 10 s that an end needs. The two edges with the quorum acknowledge that.
- **Expected.** All three alerts stay active everywhere.
- **Got.** Headquarters shows one as `confirmed` and ended, with no `cleared_by` ("the value recovered") and no `end_unsure`, and sends `alert_cleared`. The door stands open, and the farm's leader, whose link is up, shows it active.

  | Fault | Argument | What people get |
  |---|---|---|
  | Parted from its fellows, and reaches HQ | | Cleared at HQ until the edge returns |
  | The same, and it then dies | `dies` | HQ is not put right: still cleared at the end, 45 s after the death and after a new connection of the link |
  | Plain `cut-off`, from HQ too | `cut` | On its return the false end is committed and `alert_cleared` goes out, before a review takes it back |

- **How often.** 6 of 6, two each way. The control passed 1 of 1. The control kills the edge.
- **Cause.** Two faults.
  1. With no signs of life, `changesWhole` (`edge/series/feed.go`) moves the frontier by the clock and restates the last value, though the edge has no leader and hears nobody. That leaves no hole, so `outOfReach` (`edge/source/channel.go`) marks nothing, and `mayShowEnd` (`edge/flow/notice.go`) believes that it has all the input.
  2. `supersedes` (`hq/intake.go`) takes a messenger's end at the same `Rev`, and nothing asks the ledger to bear it out. `handBackPending` hands back only alerts with no id. `reconcileActive` does ask for the alert, but the farm's active copy has that same `Rev`, so it is dropped.
- **Elsewhere** (read). By the second fault, any end that a lone edge tells HQ and never commits stays there. The lone edge also goes by stale switches in `only while` and `for`.

**Open.** No fix is in force.
