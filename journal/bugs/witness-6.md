# witness-6: A farm that has stopped judging shows as `alerting: yes`, with no problem

**Found by** an independent test of the core, which checked its record against the promises.

- **Steps.** Two edges, and gateways on line protocol that resend until they are answered. The follower's disk fills. Both turbines overheat.
- **Expected.** The alerts, or a farm that does not show as alerting.
- **Got.** Nothing is acknowledged, and no alert comes. `GET /fleet` at HQ says `alerting: yes`, and the farm has no `problems`, for as long as was watched (80 s). Only the one edge's row names its disk, and the rule's coverage says "watching 0 of 2".
- **How often.** 3 of 3, one of them with `three`. The control passed 1 of 1. The control kills that edge.
- **Cause.** `diagnose` (`web/diagnosis.go`) counts an edge towards the quorum if the view has it live and it answers. A stalled edge does both, since the ledger can't commit its going. The resent old samples count as sensors heard. `aloneProblems` (`edge/alone.go`) says nothing while a peer is in reach.

**Open.** No fix is in force.
