# A reader goes on through an import

**The problem** was [import-reconnect](bugs/import-reconnect.md). A reader was made for one list of sensors, with their ids. Any change to that list retired it to a path of its own, which had none of the guards against a second fault.

| Option | Why not |
|---|---|
| Give a retired reader's spans to its successor's `Status` | It mends the false word of a loss, and leaves the turbine with no standby |
| Reconnect only if a node or register changes | It mends all 13 seeds, which only swap ids. But the commonest import adds a sensor |
| Reconnect one edge at a time | An edge that is alone needs two connections at once all the same |
| Splice the new connection into the old reader | Some servers stamp a value anew for each client, so the seam needs all of `compare` again |
| **Refit the reader, and let it hand over as an edge does that is no longer placed** | Chosen. The retired path is deleted, and the handover is the one that every failover uses |

Only the last was built. The reader moves what it holds to the sensors' new places. If it then reads just what the sheets ask, that is all.
Otherwise it is outdated: it ranks below every new reader, and lists the sensors that it lacks as `Unread`, so the new ones write those at once.
An edge may hear of an import long after another, so a `Status` also gives `Unread` by the places of the last four.

Seeds from 77,900,000 add and remove a sensor, since the earlier ones no longer reconnect.

| Build | 13 seeds that failed | New seeds |
|---|---|---|
| Refitting and handing over | 13 pass | 38 of 40 |
| And a relieved reader's spans stay in the `Status` | | Those two, and 60 of 60 more |

**What failed.** In those two, an edge was paused or hung through the whole handover. It then asked whether anybody had read what it had missed. Two connections had, one after the other, and the first was gone.
So that answer now comes from all of them together.

**A wrong guess** was that the late doubt of the old connection had made those gaps. A log of each takeover and loss showed otherwise.
