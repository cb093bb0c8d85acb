# K56: with no quorum, some alerts and their records wait for it

**Found by** the audit, and shown on real processes by an independent check of clients' records.

| On the last edge of three | Shown after |
|---|---:|
| A limit, one sensor's silence, a gated limit and a switch | 0.1 to 0.4 s |
| A whole gateway's silence | 40 s: at the quorum's return |
| A limit, from a gateway that waits for its answer (K59) | 47 s: the same |

**State.** Open for the last two.

- A lone edge sees the same whether a gateway is silent, or is with an edge that is out of reach. It could show a provisional alert for each, but every parting would then page people for most of a farm's turbines. That was not taken.
- A gateway that waits sends no more until it is answered, and an answer would break promise 10. No fix is possible.

A switch's backlog (K57) no longer waits: seed 1000066, which failed in four orders of six, passes in all six. The audit's alerts that came 6 to 11 s after the quorum's return (K58) have not been measured again.

**Test.** `known/cases/k56_k57_k59_no_quorum.py`, an expected failure.
