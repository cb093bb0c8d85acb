# return-1: an episode that was shown rings again, as an edge or its samples return

**Found by** runs of `peak-failure`, and of a farm with two edges away. The alerts were provisional, and were withdrawn, so no check objected.

| It showed | Cause | Fix |
|---|---|---|
| One more alert as a cut-off edge returned | Gateways reached it before its leader did. Its frontiers went on, its windows ran past the last samples that it had, and it gave notice of that | An alert that only the clock raised, over 4 s after its time, waits for the ledger as a silence at a parting does (`flow/parting.go`) |
| Eight alerts, 80 s old, with two edges away | A gateway brought back an episode's samples bit by bit. The mean of each part passed the limit before the confirmed alert did | A review takes back what it has raised, on a part of the input, for the episode of an alert that had all of it (`flow/given.go`) |

**By design.** While a gateway's backlog comes, its live samples or a part of the backlog can raise a provisional alert, which the rest moves. No alert of that episode had been shown, and to wait would make it late.

**Tests.** `TestAnEdgeThatReturnsRaisesNothingForTheTimeItWasAway` and `TestPartOfAnEpisodesInputRaisesNoSecondAlert`.
