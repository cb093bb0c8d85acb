# seed-71400045: three checks faulted answers that were right

**Found by** sweeps of the simulation. At 2b360f1b the first two failed in 8 orders of 8, and the third in 5.

| Seed | The check said | What had happened | The check now |
|---|---|---|---|
| 71400045 | A revision is `not_dated`, with no backlog | A Sparkplug node's clock stepped back 40 s into the window, and 8 s later it was cut off, so the doubt was true. Its acknowledgements come a second late, and the check took that of those very samples for proof that it had been live since | Takes no sample of a backlog for its proof |
| 71400050 | A cut is left open | The farm took a linked snapshot in the 0.3 s between the audit that passed and the last one. Headquarters had yet to list it | Allows the last audit one open cut for each linked snapshot taken since the one before began. That one still allows none |
| 78000901 | `alias_unconfirmed` has no cause | A bridge sent message 52 ahead of 51, and restarted. So 51 never came, and may have been a birth. The check knew no cause for that mark | Allows it for samples that had overtaken a message which then did not come for 5 s |

**Test.** `TestARecordIsInDoubtWhileANodeThatSteppedBackIsAway` fails with the first check as it was. The others have their seeds.
