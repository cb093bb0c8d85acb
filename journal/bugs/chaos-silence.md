# chaos-silence: on an overloaded computer, the small `chaos` dated silences a second late

**Found by** runs of CI on a computer with five times more work than cores.

**How it showed.** The checker called a dead gateway's silences missed, and others invented that counted from about 1.3 s after its death.

**Cause.** The product. A batch gateway leaves an edge that has said nothing for 0.4 s, and sends its batches again at another. The first edge then read its own copies, and took them as heard at that time.
It did better only after a stall of 2 s or more ([K25](K25.md)).

**Shown** by stopping that gateway's edge from 50 ms before the death until 1.7 s after. Both runs failed in just that way. In one of them:

| Seconds after the death | |
|---|---|
| 0.31 | The gateway leaves the edge |
| 1.48 | Its log has every batch acknowledged, by another edge |
| 1.73 | The first edge has woken, and the silences count from here |

With a stop until 1.3 s the silences were as late, but the log's next line came after that, so the checker could not tell. Earlier tries had not stopped that edge for just so long.

**Fix.** A batch that is read after its gateway has hung up arrives at its own time, or with the batch before it if that is later. The edge asks the socket, so it need not have noticed a stall.
In two more such runs, the silences counted from 0.3 s, when the batches were sent again, and promise 8 held.

**The checker** had a fault too, found by reading. A gateway's last batch is cut short, so it could take the answer to the one before for the last. It now waits for the log to show the last.

**Not changed.** A field gateway's message is dated back only after a stall of 2 s or more.

**Tests.** `TestABatchThatIsReadAfterItsGatewayHasLeftIsNotHeardThen`, and two cases of `TestOnlyTheSilenceThatADeathBeganGoesByTheFarmsLag`.
