# wire-10: a cut-off edge reads by an old sheet, and its values replace the right ones

**Found by** an independent test of the clients and connectors.

**It showed** when an import moved a register meanwhile. Oil at 60 °C got a confirmed alert of 1,000 °C.

**Cause** and **Fix.** Those of [wire-1](wire-1.md). A slot that only the lone edge polled still goes by the sheet that it had.

**Test.** `TestOfTwoPollsThatOfTheLaterViewStands` in `edge/ingest/field`.
