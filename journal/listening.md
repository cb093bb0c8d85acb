# Who was listening?

## The problem

`silent` goes by arrivals, so a farm must know when it could have heard a gateway. While its ledger moves, it could. For the rest there were six sources, each added for one failure:
the times of entries in the log, the same read again after a restart, peers' word of theirs, "company" in memory, the log's stops, and a list of long stalls.
Three questions each used a different few of them: does this time count as silence, was the farm down, and until when did a connection last?

| Bug | What the sources lacked |
|---|---|
| [third-2](bugs/third-2.md) | One edge that ran on, cut off from everything, counted as listening |
| [seed-43000251](bugs/seed-43000251.md) | Company was only in memory, and its edge was killed |
| [keep-7](bugs/keep-7.md) | Nothing said how long a process lived after the quorum had gone |
| [frozen-farm](bugs/frozen-farm.md) | Stalls were forgotten at a restart |
| [seed-32000585](bugs/seed-32000585.md) | A log's last entry was taken for the farm's last moment |

Beside that, "was I frozen?" was decided at 0.5 s in three places and at 1 s in a fourth, and "is the farm well?" under eight names in three packages, with no unit test.

## What counts

| | A time counts if | Why not, or why |
|---|---|---|
| A | Some edge heard a gateway, a peer or headquarters | Misses the failure of a whole network ([K24](bugs/K24.md)) |
| B | Also for as long as any such edge runs on | What there was. It gave three false confirmed silences on three turbines, and showed in 8 of 8 runs on real processes |
| C | Also for as long as most edges run on | **Chosen.** Most edges with a dead network is K24. One edge with a dead cable is third-2 |
| D | A minority counts only if a gateway stayed with it | Dropped on paper. Two edges that hear each other would miss a silence of every gateway, though nothing arrived |

D is still the rule for frontiers while there is no leader. A minority can't know then whether the others are down, or well and with all the gateways.

## Where it is kept

| | Idea | Why not, or why |
|---|---|---|
| A | Tell peers, and write nothing | A trial of this passed seed 43000251 in 10 of 10 orders, against none. A blackout still forgets it all |
| B | An entry in the sample log each second | It needs a kind of entry that has no turbine, which copies, audits, budgets and the census would each have to pass over |
| C | Each edge's times in the ledger, which works out the majority | The state grows, and an edge without a leader needs the same sum anyway |
| D | A diary that edges trade in their statuses, and write to a small file while the ledger stands still | **Chosen.** A report carries only the result, as before. A farm that is well writes nothing |

The last edge to report has been told all the others' diaries, so it can show a majority that no single edge knew of.
The ledger keeps the farm's size with each standstill. With the present size, retiring two edges of three would have made the third's time alone count.

A standstill had a list of the edges that were yet to report, which said what `Accounted` does. It is gone. The ledger's `Lives` stay: they are the diary of the time in which it moves.

## One judge

`edge/presence` takes what an edge sees at each beat, and gives one verdict. No timer was changed, except that a freeze of 0.5 s, not 1 s, now asks for new proof of being current.

- The source stages used to notice a freeze in their own loop. A published verdict could be stale on waking, so every reading of it looks at the clock too.
- The judge has its own goroutine. On the control loop, a long placement would have held its verdict back.
- Whether a peer is in reach stays in `edge/mesh`, which counts beats for each connection.
- MQTT's 2 s pause stays in `ingest/field`. It is one connection's, and a held-up network must trip it too.

## Dropped on paper

To pause a count through deaf time, in place of starting it afresh, would make `silent for 1h` less late after a restart.
But a sensor that reports each minute loses a report in a blackout, and `silent for 90s` would then ring.

## Wrong guesses

- That seed 43000251 had a blackout of the farm. It was headquarters'.
- That a returning edge's extra alert came from a slow catch-up. A slow disk at its return gave none. It takes gateways that reach it before its leader does ([return-1](bugs/return-1.md)).
