# K35, K36: reasons that name two causes

**Found by** runs of a real partition (K35) and the audit's `no-quorum` story (K36).

| Reason | What nobody can tell |
|---|---|
| An open `source_silent` | A silent gateway from one that is cut off or behind. The words name all three, and the simulation checks each earlier revision against what had been acknowledged. The partition was not run again |
| `farm_unreachable`, with no quorum and the link up | With no leader a farm connects only to bring a new alert, so until then headquarters hears the same nothing as with the link down. The words name both |
| `edges_away`, for edges that never return | A dead edge from one that is switched off. `copies_lost` would be a guess until someone replaces or retires them |

**State.** Unchanged. The first and last have no fix. The second could be told apart if a farm with no leader connected just to say so, which was not tried.
