# record-515: a cleared alert became active again, and two messages shared an id

**Found by** an independent check of clients' requests, with starved edges. A webhook got `alert_cleared`, `alert_raised` and `alert_cleared`, and the two ends had one id. A receiver that drops repeats kept that alert active for good.
An earlier check had seen a cleared alert become active again, its `shelved` change, and a pager get a resolution with no trigger.

**Causes.**

- One edge told headquarters of an end that the ledger lacked. Another then sent the committed start, or any later revision, and headquarters took the higher Rev whole. While it was active again, a new shelf covered it.
- A message's id went by the alert's Rev, which does not rise for a pending end, or when headquarters ends an alert that its farm has lost. Two turns of one alert in a message could also add up to its next.
- A page that was answered while it waited in the queue was dropped, but its acknowledgement and resolution went, in case an attempt had arrived.

**Fix.**

- Headquarters keeps a pending end, and hands it back, until a ledger that has had it takes it back (`keepPendingEnd`). The ledger notes when it does that (`Reopened`), and a farm marks an end that its ledger lacks (`EndPending`).
  For a farm that notes neither, the end stays only over a Rev that is too near to have committed and undone it.
- A row counts the times that it was raised again with no higher Rev (`Retold`), and a message that has an alert twice says so in its id. Other ids are as they were, so a restore keeps them.
- An incident that is answered while its first message is still an event has never been tried, and goes with all its events (`dropUntried`).

**Not chosen.** Keeping every pending end until the ledger has sent one. If late input had already undone it, the hand-back would have ended an active alert at the farm, until its task had judged it again.

**Left, as the manual says.** A page that was tried, and seemed to fail, is still followed by its end, since it may have arrived. A cleared alert's `shelved` still changes if a shelf of its time crosses the link later.

**Tests.** `TestOnlyALedgerThatHasHadAnEndTakesItBack`, `TestAnEndThatTheLedgerLacksIsHandedBackAndKeepsItsShelf`, `TestNoTwoMessagesShareAnId`, `TestAPagerHearsNoMoreOfAPageThatWasNeverTried` and `TestAnAlertSaysWhenItsEndWasTakenBack`.
