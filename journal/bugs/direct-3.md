# direct-3: after a handover, an unchanged OPC UA value was listed as unknown

**Found by** `TestACounterReachesHeadquartersWhileEachEdgeFails` and `TestAServersRestartIsANamedGap` on an overloaded machine, before any release read turbines.
A door that two edges had watched throughout was unknown for 5.8 s. Twelve runs at a time on four cores then gave shorter gaps, an `order_unknown` and a repeated count, in 7 of 35 runs.

**Causes.** A server that stalls makes every connection seem dead, and the first one that it answers then took over.

| What showed | Why | Fix |
|---|---|---|
| Unknown until the next view | A standby vouched, and stopped writing, between two of the writer's looks at its status. The value went by its connection, and so ended with that | A status says when its edge last vouched, and the writer vouches after that |
| Unknown for under a second, long before a kill | The farm doubts a dead edge's connection up to where the next one vouched. That one had been too young to void it | A settled connection, or the writer's, comes before a young one. A young one vouches again when it can void |
| The same, when a former writer hung up | It dated a doubt at its last write, however old | That doubt is no earlier than its last message |
| Unknown for 3 s, when a third edge hung up | The other connections had stalled, so it declared its last values lost | It waits for a stalled connection as for a live one |
| `order_unknown` | Each takeover reported its value again, perhaps after another edge's later change | Only a connection's first value, and a view's first takeover, do that |
| A count twice | A new connection's first value had a stamp over 2 s after the change | It is left out if another connection has kept that time |

The run with 5.8 s had kept no log of its handovers. The first row is the only cause found that gives a gap of that length and end. The others were traced in real runs.

**Test.** `edge/ingest/direct/handover_test.go`.
